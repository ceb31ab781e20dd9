// The bench command.
#pragma once

#include <CLI/App.hpp>

namespace snapknn {

void AddBenchCommand(CLI::App& app);

}  // namespace snapknn
