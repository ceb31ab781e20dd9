// The commands that inspect and administer a running cluster: status, lookup, verify, drain and replan.
#pragma once

#include <CLI/App.hpp>

namespace snapknn::cli {

void AddOperatorCommands(CLI::App& app);

}  // namespace snapknn::cli
