#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <exception>

#include "cli/commands.h"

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
