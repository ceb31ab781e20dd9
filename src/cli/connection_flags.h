// The flags of every command that connects to a cluster.
#pragma once

#include <CLI/App.hpp>

#include "tools/client/client_options.h"

namespace snapknn::cli {

// Adds --endpoint, --tls-ca-file, --password-file, --request-timeout and --retry-timeout, which store into
// `options`. Without --password-file, the password is $SNAPKNN_PASSWORD. Returns --endpoint, which is
// required unless the caller changes that.
CLI::Option* AddConnectionFlags(CLI::App& app, client::ClientOptions& options);

}  // namespace snapknn::cli
