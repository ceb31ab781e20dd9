// The name under which a data directory's node was last a member. It is the default of --name, so that a new
// peer address does not make the node another one.
#pragma once

#include "base/async.h"
#include "base/file_system.h"

namespace snapknn::node {

// Returns an empty string if the file is missing or unreadable. This function blocks.
std::string ReadNodeName(FileSystem& files);

// Retries until the file is durable.
Task<> StoreNodeName(Runtime& runtime, FileSystem& files, std::string name);

}  // namespace snapknn::node
