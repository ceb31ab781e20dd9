// `snapknn history`.
#pragma once

#include <CLI/App.hpp>

namespace snapknn::cli {

void AddHistoryCommand(CLI::App& app);

}  // namespace snapknn::cli
