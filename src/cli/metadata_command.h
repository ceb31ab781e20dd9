// `snapknn metadata`.
#pragma once

#include <CLI/App.hpp>

namespace snapknn {

void AddMetadataCommand(CLI::App& app);

}  // namespace snapknn
