#include "removal_designs.h"

#include <set>

#include "item_directory.h"

namespace snapknn::alternatives {
namespace {

using engine::Posting;
using engine::StepContext;

void VisitPrimaryShards(rpc::NodeId node, const StepContext& context, auto visit) {
  const size_t node_count = context.topology.GetLiveNodes().size();
  for (uint32_t shard = node; shard < context.topology.GetShardCount(); shard += node_count) visit(shard);
}

// Holds the engine's reverse table for each shard.
class ReverseTables {
 public:
  explicit ReverseTables(const Cluster& cluster) : cluster_(cluster), tables_(cluster.lists.size()) {}

  void AddEntries(const ByShard<Posting>& entries) {
    for (size_t shard = 0; shard < entries.size(); ++shard) {
      for (const auto& [slot, item_id] : entries[shard]) tables_[shard].AddEntry(slot, item_id);
    }
  }

  std::vector<Posting> FindPostings(uint32_t shard, const engine::IdFilter& removed) {
    const auto& lists = cluster_.lists[shard];
    const auto scan_lists = [&](engine::ReverseTable::ListVisitor visit) {
      for (uint32_t slot = 0; slot < lists.size(); ++slot) {
        // The engine also prefetches the list that is four slots ahead.
        const std::vector<uint64_t>& next_list = lists[std::min<size_t>(slot + 4, lists.size() - 1)];
        for (size_t rank = 0; rank < next_list.size(); rank += 8) __builtin_prefetch(&next_list[rank]);
        visit(slot, lists[slot]);
      }
    };
    std::optional<std::vector<Posting>> found =
        tables_[shard].FindPostings(removed, lists.size(), scan_lists);
    std::vector<Posting> postings = found ? std::exchange(*found, {}) : std::vector<Posting>();
    if (std::vector<uint16_t> indices; !found) {
      scan_lists([&](uint32_t slot, std::span<const uint64_t> ids) {
        removed.FindMembers(ids, indices);
        for (const uint16_t index : indices) postings.push_back({slot, ids[index]});
      });
    }
    // The caller removes these entries from the lists. A pair may repeat, or belong to no entry.
    std::set<std::pair<uint32_t, uint64_t>> entries;
    for (const auto& [slot, id] : postings) {
      if (std::ranges::count(lists[slot], id) > 0 && entries.emplace(slot, id).second)
        tables_[shard].RemoveEntry(slot, id);
    }
    return postings;
  }

 private:
  const Cluster& cluster_;
  std::vector<engine::ReverseTable> tables_;
};

// This is the engine's design. Every shard looks up every removed ID.
class BroadcastDesign : public RemovalDesign {
 public:
  explicit BroadcastDesign(Cluster& cluster) : cluster_(cluster), tables_(cluster) {}

  void AddEntries(const ByShard<Posting>& entries) override { tables_.AddEntries(entries); }

  ByShard<Posting> FindEntries(const ByShard<uint64_t>& removed_ids, int64_t /*cutoff_time_ms*/) override {
    ByShard<Posting> entries(removed_ids.size());
    const auto send_ids = [&](rpc::NodeId node, StepContext& context) {
      engine::ItemRows rows;
      VisitPrimaryShards(node, context, [&](uint32_t shard) { rows.CopyRows({removed_ids[shard]}); });
      context.outbox.BroadcastRows<engine::RemovedItems>(rows.GetSpan());
    };
    const auto find_postings = [&](rpc::NodeId node, StepContext& context) {
      const engine::IdFilter removed(context.inbox.TakeRows<engine::RemovedItems>().ids);
      VisitPrimaryShards(node, context,
                         [&](uint32_t shard) { entries[shard] = tables_.FindPostings(shard, removed); });
    };
    cluster_.exchange.ExchangeRows(send_ids, find_postings);
    return entries;
  }

 private:
  Cluster& cluster_;
  ReverseTables tables_;
};

// Each new entry is reported to its item's primary, which sends a removal only to the reported addresses. An
// address is a shard, which then uses its reverse table. With `has_slots` it is slot * shard count + shard,
// and no reverse table is built.
template <bool has_slots>
class TargetedDesign : public RemovalDesign {
 public:
  explicit TargetedDesign(Cluster& cluster)
      : cluster_(cluster), shard_count_(cluster.items.size()), directories_(shard_count_), tables_(cluster) {}

  void AddEntries(const ByShard<Posting>& entries) override {
    if (!has_slots) tables_.AddEntries(entries);
    const auto send_reports = [&](rpc::NodeId node, StepContext& context) {
      engine::PrimarySender<AddressedItems> sender(context);
      VisitPrimaryShards(node, context, [&](uint32_t shard) {
        for (const auto& [slot, item_id] : entries[shard])
          sender.GetRows(item_id).AddRow(item_id, {}, (has_slots ? slot * shard_count_ : 0) + shard);
      });
      sender.SendRows();
    };
    const auto store_reports = [&](rpc::NodeId, StepContext& context) {
      for (const auto& batch : context.inbox.TakeBatches<AddressedItems>()) {
        for (size_t row = 0; row < batch.GetSize(); ++row) {
          const uint32_t shard = context.topology.GetShard(batch.ids[row]);
          directories_[shard].AddValue(*cluster_.items[shard].FindLiveRow(batch.ids[row]),
                                       batch.attributes[row]);
        }
      }
    };
    cluster_.exchange.ExchangeRows(send_reports, store_reports);
  }

  ByShard<Posting> FindEntries(const ByShard<uint64_t>& removed_ids, int64_t /*cutoff_time_ms*/) override {
    ByShard<Posting> entries(shard_count_);
    ByShard<uint64_t> received_ids(shard_count_);
    const auto find_postings = [&](rpc::NodeId node, StepContext& context) {
      for (const auto& batch : context.inbox.TakeBatches<AddressedItems>()) {
        for (size_t row = 0; row < batch.GetSize(); ++row) {
          const Address address = batch.attributes[row];
          if (has_slots) {
            entries[address % shard_count_].push_back({address / shard_count_, batch.ids[row]});
          } else {
            received_ids[address].push_back(batch.ids[row]);
          }
        }
      }
      VisitPrimaryShards(node, context, [&](uint32_t shard) {
        if (!received_ids[shard].empty())
          entries[shard] = tables_.FindPostings(shard, engine::IdFilter(std::move(received_ids[shard])));
      });
    };
    cluster_.exchange.ExchangeRows(
        [&](rpc::NodeId node, StepContext& context) { SendRemovals(node, context, removed_ids); },
        find_postings);
    return entries;
  }

 private:
  using Address = std::conditional_t<has_slots, uint32_t, uint16_t>;
  using AddressedItems = engine::BatchType<engine::RemovedItems::kKind, Address>;

  void SendRemovals(rpc::NodeId node, StepContext& context, const ByShard<uint64_t>& removed_ids) {
    std::vector<engine::Rows<Address>> rows_by_node(context.topology.GetLiveNodes().size());
    std::vector<Address> addresses;
    VisitPrimaryShards(node, context, [&](uint32_t shard) {
      for (const uint64_t id : removed_ids[shard]) {
        directories_[shard].TakeValues(*cluster_.items[shard].FindLiveRow(id), addresses);
        // A shard occurs once for each of its lists. That is rare, and the reverse table accepts repeated
        // IDs.
        for (const Address address : addresses)
          rows_by_node[context.topology.GetPrimary(address % shard_count_)].AddRow(id, {}, address);
      }
    });
    for (const rpc::NodeId destination : context.topology.GetLiveNodes())
      context.outbox.SendRows<AddressedItems>(rows_by_node[destination].GetSpan(), destination);
  }

  Cluster& cluster_;
  const uint32_t shard_count_;
  std::vector<ItemDirectory<Address>> directories_;
  ReverseTables tables_;
};

// Each list has a column of expire times, and each user has the minimum of that column. Nothing is sent when
// items expire. The design cannot remove an item before its expire time.
class ExpireTimeDesign : public RemovalDesign {
 public:
  explicit ExpireTimeDesign(const Cluster& cluster) : cluster_(cluster) {
    for (const auto& lists : cluster.lists) {
      expire_times_.emplace_back(lists.size());
      min_times_.emplace_back(lists.size(), INT64_MAX);
    }
  }

  // In the engine, each hit would have to carry the expire time.
  void AddEntries(const ByShard<Posting>& entries) override {
    for (size_t shard = 0; shard < entries.size(); ++shard) {
      for (const auto& [slot, item_id] : entries[shard]) {
        std::vector<int64_t>& times = expire_times_[shard][slot];
        engine::GrowVector(times, times.size() + 1, GetExpireTime(item_id));
        min_times_[shard][slot] = std::min(min_times_[shard][slot], times.back());
      }
    }
  }

  ByShard<Posting> FindEntries(const ByShard<uint64_t>& /*removed_ids*/, int64_t cutoff_time_ms) override {
    ByShard<Posting> entries(min_times_.size());
    for (size_t shard = 0; shard < entries.size(); ++shard) {
      const std::span min_times = min_times_[shard];
      for (uint32_t slot = 0; slot < min_times.size(); ++slot) {
        if (min_times[slot] > cutoff_time_ms) continue;
        std::vector<int64_t>& times = expire_times_[shard][slot];
        for (size_t rank = 0; rank < times.size(); ++rank) {
          if (times[rank] <= cutoff_time_ms)
            entries[shard].push_back({slot, cluster_.lists[shard][slot][rank]});
        }
        std::erase_if(times, [&](int64_t time_ms) { return time_ms <= cutoff_time_ms; });
        min_times[slot] = times.empty() ? INT64_MAX : std::ranges::min(times);
      }
    }
    return entries;
  }

 private:
  const Cluster& cluster_;
  ByShard<std::vector<int64_t>> expire_times_;  // These times have the order of Cluster::lists.
  ByShard<int64_t> min_times_;
};

}  // namespace

std::unique_ptr<RemovalDesign> CreateDesign(std::string_view name, Cluster& cluster) {
  if (name == "broadcast") return std::make_unique<BroadcastDesign>(cluster);
  if (name == "shards") return std::make_unique<TargetedDesign<false>>(cluster);
  if (name == "slots") return std::make_unique<TargetedDesign<true>>(cluster);
  SNAPKNN_CHECK(name == "expire-times");
  return std::make_unique<ExpireTimeDesign>(cluster);
}

}  // namespace snapknn::alternatives
