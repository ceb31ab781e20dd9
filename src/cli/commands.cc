#include "cli/commands.h"

#include "cli/bench_command.h"
#include "cli/cluster_commands.h"
#include "cli/decimal_flags.h"
#include "cli/history_command.h"
#include "cli/metadata_command.h"
#include "cli/node_command.h"
#include "cli/operator_commands.h"
#include "cli/transfer_commands.h"

namespace snapknn::cli {

void AddCommands(CLI::App& app) {
  // With a required subcommand, CLI11 would neither name a misspelled one nor list the valid ones.
  app.require_subcommand(0, 1);
  app.callback([&app] {
    if (app.get_subcommands().empty()) throw CLI::CallForHelp();
  });
  AddClusterCommands(app);
  AddNodeCommand(app);
  AddMetadataCommand(app);
  AddTransferCommands(app);
  AddOperatorCommands(app);
  AddHistoryCommand(app);
  AddBenchCommand(app);
  RequireDecimalNumbers(app);
}

}  // namespace snapknn::cli
