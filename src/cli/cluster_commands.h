// `snapknn cluster up|down` and `snapknn certificates`.
#pragma once

#include <CLI/App.hpp>

namespace snapknn::cli {

void AddClusterCommands(CLI::App& app);

}  // namespace snapknn::cli
