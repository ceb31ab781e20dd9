// Flags that `snapknn node` and `snapknn metadata` share.
#pragma once

#include <CLI/App.hpp>

#include "net/address.h"

namespace snapknn::cli {

// Adds a flag that stores into `address`, whose current value is the default.
void AddAddressFlag(CLI::App& app, const std::string& name, net::Address& address,
                    const std::string& description);

// Lets every flag added so far also come from $SNAPKNN_<FLAG_NAME> or, below that, from the TOML file
// --config.
void AddSettingsSources(CLI::App& app);

}  // namespace snapknn::cli
