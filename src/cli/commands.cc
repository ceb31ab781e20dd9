#include "cli/commands.h"

namespace snapknn {

void AddCommands(CLI::App& app) { app.require_subcommand(1); }

}  // namespace snapknn
