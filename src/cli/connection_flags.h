// The flags of every command that connects to a cluster.
#pragma once

#include <CLI/App.hpp>
#include <memory>

#include "tools/client/client.h"

namespace snapknn::cli {

// Adds a required flag that takes the endpoints of one cluster, or its directory.
CLI::Option* AddEndpointFlag(CLI::App& app, const char* flag, std::vector<std::string>& endpoints,
                             const char* description);
CLI::Option* AddPasswordFileFlag(CLI::App& app, const char* flag, std::string& password,
                                 const char* description);

// Adds --tls-ca-file, --password-file, --request-timeout and --retry-timeout, which store into `options`.
// Without --password-file, the password is $SNAPKNN_PASSWORD.
void AddSessionFlags(CLI::App& app, client::ClientOptions& options);

// Adds --endpoint, --model and the session flags. Returns --endpoint, which is required unless the caller
// changes that.
CLI::Option* AddConnectionFlags(CLI::App& app, client::ClientOptions& options);

void AddSignedIdsFlag(CLI::App& app, bool& has_signed_ids);

// Adds a command that checks its endpoints and calls `run` with a client. Sets `flags` to a new object, whose
// member `connection` receives the connection flags. Commands cannot share one, because CLI11 also applies
// the environment to the commands that are not run.
template <typename Flags>
CLI::App* AddClientCommand(CLI::App& app, const char* name, const char* description,
                           std::shared_ptr<Flags>& flags, void (*run)(client::Client&, const Flags&)) {
  flags = std::make_shared<Flags>();
  CLI::App* const command = app.add_subcommand(name, description);
  AddConnectionFlags(*command, flags->connection);
  return command->callback([flags, run] {
    client::Client client(flags->connection);
    client.CheckEndpoints();
    run(client, *flags);
  });
}

}  // namespace snapknn::cli
