// The subcommands of the snapknn binary. Each one reports a failure by throwing.
#pragma once

#include <CLI/App.hpp>

namespace snapknn::cli {

void AddCommands(CLI::App& app);

}  // namespace snapknn::cli
