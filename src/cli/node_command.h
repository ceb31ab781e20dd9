// `snapknn node`.
#pragma once

#include <CLI/App.hpp>

namespace snapknn::cli {

void AddNodeCommand(CLI::App& app);

}  // namespace snapknn::cli
