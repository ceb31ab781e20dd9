// Parses the keys of GET and MGET. docs/manual/redis-cluster.md has their syntax.
#pragma once

#include "server/resp/command_arguments.h"

namespace snapknn::server {

// `keys` is not empty. Throws Error(kInvalid) for a malformed key, or if the keys differ in their options.
node::LookupRequest ParseLookupKeys(Arguments keys, uint32_t k);

}  // namespace snapknn::server
