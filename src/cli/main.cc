#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <exception>

#include "cli/commands.h"

// jemalloc's settings (journal/performance.md). Huge pages save page faults and TLB misses, and few arenas
// bound the memory that they add. Freed memory is kept for the next round, then released off the event loop.
extern "C" const char* const malloc_conf =
    "thp:always,narenas:2,oversize_threshold:0,dirty_decay_ms:60000,background_thread:true,"
    "max_background_threads:1";

int main(int argument_count, char** arguments) {
  CLI::App app("Keeps every user's k nearest items exactly up to date.", "snapknn");
  app.set_version_flag("--version", SNAPKNN_VERSION);
  snapknn::cli::AddCommands(app);
  try {
    app.parse(argument_count, arguments);
    return 0;
  } catch (const CLI::ParseError& error) {
    return app.exit(error);
  } catch (const std::exception& error) {
    fmt::print(stderr, "error: {}\n", error.what());
    return 1;
  }
}
