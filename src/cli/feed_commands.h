// The commands that read and edit feeds: lookup, search, changes, exclude and offset.
#pragma once

#include <CLI/App.hpp>

namespace snapknn::cli {

void AddFeedCommands(CLI::App& app);

}  // namespace snapknn::cli
