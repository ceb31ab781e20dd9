#include "node/write/pipelined_write.h"

#include <absl/container/flat_hash_map.h>

#include <bit>

#include "base/hash.h"

namespace snapknn::node {

std::vector<bool> FindDependentWrites(std::span<const std::pair<uint64_t, const PipelinedWrite*>> writes) {
  // A collision matters only in a batch with a refused write, where it refuses one more.
  constexpr size_t kBitsPerKey = 256;
  constexpr size_t kMaxBitCount = 1 << 21;
  size_t key_count = 1;
  for (const auto& [connection_id, write] : writes) key_count += write == nullptr ? 0 : write->keys.size();
  std::vector<bool> is_key_seen(std::min(std::bit_ceil(kBitsPerKey * key_count), kMaxBitCount));
  absl::flat_hash_map<uint64_t, bool> has_all_keys_by_connection;
  std::vector<bool> is_dependent(writes.size());
  for (size_t index = 0; index < writes.size(); ++index) {
    const auto [connection_id, write] = writes[index];
    if (write == nullptr) continue;
    const auto [has_all_keys, is_first] = has_all_keys_by_connection.try_emplace(connection_id, false);
    has_all_keys->second |= write->has_all_keys;
    const auto get_bit = [&](uint32_t key) {
      return is_key_seen[MixBits(connection_id << 32 | key) & (is_key_seen.size() - 1)];
    };
    is_dependent[index] = !is_first && (has_all_keys->second || std::ranges::any_of(write->keys, get_bit));
    for (const uint32_t key : write->keys) get_bit(key) = true;
  }
  return is_dependent;
}

}  // namespace snapknn::node
