// The bench command.
#pragma once

#include <CLI/App.hpp>

namespace snapknn::cli {

void AddBenchCommand(CLI::App& app);

}  // namespace snapknn::cli
