// `snapknn node`.
#pragma once

#include <CLI/App.hpp>

namespace snapknn {

void AddNodeCommand(CLI::App& app);

}  // namespace snapknn
