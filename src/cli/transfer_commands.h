// The commands that move data between files and a cluster: import, export, backup and restore.
#pragma once

#include <CLI/App.hpp>

namespace snapknn::cli {

void AddTransferCommands(CLI::App& app);

}  // namespace snapknn::cli
