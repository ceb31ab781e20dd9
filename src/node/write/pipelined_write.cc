#include "node/write/pipelined_write.h"

#include <absl/container/flat_hash_map.h>

#include "base/hash.h"

namespace snapknn::node {

std::vector<bool> FindDependentWrites(std::span<const std::pair<uint64_t, const PipelinedWrite*>> writes) {
  struct Connection {
    size_t first_index;
    size_t last_index;
    bool has_all_keys = false;
  };
  absl::flat_hash_map<uint64_t, Connection> connections;
  for (size_t index = 0; index < writes.size(); ++index)
    connections.try_emplace(writes[index].first, Connection{index}).first->second.last_index = index;
  absl::flat_hash_set<uint64_t> earlier_keys;
  std::vector<bool> is_dependent(writes.size());
  for (size_t index = 0; index < writes.size(); ++index) {
    const auto [connection_id, write] = writes[index];
    if (write == nullptr) continue;
    Connection& connection = connections.at(connection_id);
    const uint64_t salt = MixBits(connection_id);
    is_dependent[index] =
        index > connection.first_index &&
        (connection.has_all_keys || write->has_all_keys ||
         std::ranges::any_of(write->keys, [&](uint64_t key) { return earlier_keys.contains(key ^ salt); }));
    connection.has_all_keys |=
        write->has_all_keys || earlier_keys.size() + write->keys.size() > kMaxPipelineKeyCount;
    if (index == connection.last_index || connection.has_all_keys) continue;
    for (const uint64_t key : write->keys) earlier_keys.insert(key ^ salt);
  }
  return is_dependent;
}

}  // namespace snapknn::node
