// The commands that inspect and administer a running cluster: status, verify, drain, undrain, replan,
// upgrade and set.
#pragma once

#include <CLI/App.hpp>

namespace snapknn::cli {

void AddOperatorCommands(CLI::App& app);

}  // namespace snapknn::cli
