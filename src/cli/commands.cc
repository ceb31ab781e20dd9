#include "cli/commands.h"

#include "cli/bench_command.h"
#include "cli/cluster_commands.h"
#include "cli/metadata_command.h"
#include "cli/node_command.h"
#include "cli/operator_commands.h"
#include "cli/transfer_commands.h"

namespace snapknn {

void AddCommands(CLI::App& app) {
  app.require_subcommand(1);
  AddClusterCommands(app);
  AddNodeCommand(app);
  AddMetadataCommand(app);
  AddTransferCommands(app);
  AddOperatorCommands(app);
  AddBenchCommand(app);
}

}  // namespace snapknn
