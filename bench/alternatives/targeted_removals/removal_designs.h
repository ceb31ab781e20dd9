// Four ways to find the list entries of removed items. journal/design/targeted-removals.md describes them.
#pragma once

#include <deque>

#include "engine/shard/item_shard.h"
#include "engine/shard/reverse_table.h"
#include "local_exchange.h"

namespace snapknn::alternatives {

// The index is the shard.
template <typename Element>
using ByShard = std::vector<std::vector<Element>>;

// Holds the state that every design needs. Its upkeep is not measured.
struct Cluster {
  LocalExchange exchange;
  std::deque<engine::ItemShard> items;   // The index is the shard.
  ByShard<std::vector<uint64_t>> lists;  // A shard has the item IDs of each slot's list.
};

// Items expire in the order of their IDs.
inline int64_t GetExpireTime(uint64_t item_id) { return static_cast<int64_t>(item_id); }

class RemovalDesign {
 public:
  virtual ~RemovalDesign() = default;

  // Records the entries that the users' shards have just added to their lists.
  virtual void AddEntries(const ByShard<engine::Posting>& entries) = 0;
  // Returns, by the user's shard, a superset of the entries of `removed_ids`. These are the items that have
  // expired at `cutoff_time_ms`, by the item's shard.
  virtual ByShard<engine::Posting> FindEntries(const ByShard<uint64_t>& removed_ids,
                                               int64_t cutoff_time_ms) = 0;
};

// `name` is broadcast, shards, slots or expire-times.
std::unique_ptr<RemovalDesign> CreateDesign(std::string_view name, Cluster& cluster);

}  // namespace snapknn::alternatives
