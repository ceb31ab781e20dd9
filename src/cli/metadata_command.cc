#include "cli/metadata_command.h"

#include <CLI/CLI.hpp>
#include <memory>

#include "cli/config_flags.h"
#include "cli/server_flags.h"
#include "metadata/supervisor/supervisor.h"
#include "tools/launcher/process.h"

namespace snapknn::cli {

void AddMetadataCommand(CLI::App& app) {
  CLI::App* command = app.add_subcommand("metadata", "Run one supervised etcd member");
  const auto config = std::make_shared<metadata::SupervisorConfig>();
  command->add_option("--data-directory", config->data_directory, "Created if it is missing")
      ->type_name("DIR")
      ->required();
  command->add_option("--members", config->members, "Every member's supervisor address, separated by commas")
      ->type_name("HOST:PORT")
      ->delimiter(',')
      ->required();
  AddAddressFlag(*command, "--listen", config->client_address,
                 "etcd's listener for the nodes and the other members");
  AddAddressFlag(*command, "--peer-listen", config->peer_address, "etcd's listener for the other members");
  AddAddressFlag(*command, "--supervisor-listen", config->supervisor_address,
                 "The listener for the other supervisors");
  command->add_option("--advertise-host", config->advertise_host, "How others reach this machine")
      ->type_name("HOST");
  command->add_option("--tls-directory", config->tls_directory, "Require mutual TLS on all three listeners")
      ->type_name("DIR");
  command->add_flag("--insecure", config->is_insecure, "Allow listeners beyond loopback without TLS");
  AddDurationFlag(*command, "--election-timeout", config->election_timeout,
                  "Silence of etcd's leader after which another is elected");
  AddDurationFlag(*command, "--history-retention", config->history_retention,
                  "How long etcd keeps overwritten values");
  command
      ->add_option("--snapshot-entry-count", config->snapshot_entry_count,
                   "Log entries between etcd's snapshots")
      ->capture_default_str();
  AddSettingsSources(*command);
  command->callback([config] {
    launcher::RaiseOpenFileLimit();  // Each forwarded connection takes two descriptors.
    metadata::RunSupervisor(*config);
  });
}

}  // namespace snapknn::cli
