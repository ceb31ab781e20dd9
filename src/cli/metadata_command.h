// `snapknn metadata`.
#pragma once

#include <CLI/App.hpp>

namespace snapknn::cli {

void AddMetadataCommand(CLI::App& app);

}  // namespace snapknn::cli
