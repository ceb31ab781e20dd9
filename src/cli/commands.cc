#include "cli/commands.h"

#include "cli/transfer_commands.h"

namespace snapknn {

void AddCommands(CLI::App& app) {
  app.require_subcommand(1);
  AddTransferCommands(app);
}

}  // namespace snapknn
