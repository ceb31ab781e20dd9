// What the compute part of a step works with.
#pragma once

#include <map>
#include <memory>
#include <mutex>

#include "engine/exchange.h"
#include "engine/item_shard.h"
#include "engine/user_shard.h"
#include "partition/region_map.h"

namespace snapknn::engine {

// A node's copy of a shard. Only the primary has the items.
struct Shard {
  uint32_t index;
  std::unique_ptr<UserShard> users;
  std::unique_ptr<ItemShard> items;
  ItemChanges item_changes;  // Of the round in progress.
};

using RegionMaps = std::map<uint64_t, partition::RegionMap>;  // By plan ID.

struct StepContext {
  const rpc::Topology& topology;
  const RegionMaps& region_maps;
  Space space;
  ListPolicy policy;
  std::span<Shard* const> primaries;
  ParallelRunner& runner;
  std::stop_token stop;
  Inbox& inbox;
  Outbox& outbox;
  pb::StepReply& reply;
  std::mutex reply_mutex = {};

  index::JoinOptions GetJoinOptions(uint32_t limit) const { return {limit, runner, stop}; }

  // Thread-safe.
  void AddCounters(const pb::Counters& counters) {
    const std::lock_guard lock(reply_mutex);
    snapknn::AddCounters(*reply.mutable_counters(), counters);
  }

  // Thread-safe. Returns `result` after counting its pairs.
  index::JoinResult CountPairs(index::JoinResult result) {
    pb::Counters counters;
    counters.mutable_record()->set_scanned_pair_count(result.scanned_pair_count);
    AddCounters(counters);
    return result;
  }

  // Calls `visit` for each primary shard, in parallel.
  void VisitPrimaries(absl::FunctionRef<void(Shard&)> visit) const {
    runner.RunTasks(primaries.size(), [&](size_t index) { visit(*primaries[index]); });
  }

  template <typename Attribute>
  Rows<Attribute> TakeRows(pb::Parcel::Kind kind) {
    Rows<Attribute> rows;
    for (const pb::Parcel& parcel : inbox.TakeParcels(kind)) rows.AddParcel(parcel);
    return rows;
  }
};

// Rows that have arrived at the primaries of their IDs.
template <typename Attribute>
class ShardedRows {
 public:
  ShardedRows(StepContext& context, pb::Parcel::Kind kind) : rows_(context.TakeRows<Attribute>(kind)) {
    if (!rows_.IsEmpty()) row_indices_.resize(context.topology.GetShardCount());
    for (uint32_t row = 0; row < rows_.GetSize(); ++row) {
      CountIterationAndYield();
      row_indices_[context.topology.GetShard(rows_.ids[row])].push_back(row);
    }
  }

  const Rows<Attribute>& GetRows() const { return rows_; }
  std::span<const uint32_t> GetRowIndices(const Shard& shard) const {
    return rows_.IsEmpty() ? std::span<const uint32_t>() : row_indices_[shard.index];
  }

 private:
  Rows<Attribute> rows_;
  std::vector<std::vector<uint32_t>> row_indices_;
};

// Collects rows for the primaries of their IDs.
template <typename Attribute>
class PrimarySender {
 public:
  PrimarySender(StepContext& context, pb::Parcel::Kind kind)
      : context_(context), kind_(kind), rows_(context.topology.GetPlacement().members_size()) {}

  // The reference is valid until the next call.
  Rows<Attribute>& GetRows(uint64_t id) {
    const rpc::NodeId node = context_.topology.GetPrimary(context_.topology.GetShard(id));
    if (rows_[node].GetSize() >= kParcelRowCount) SendParcel(node);
    return rows_[node];
  }

  void SendRows() {
    for (rpc::NodeId node = 0; node < rows_.size(); ++node) {
      if (!rows_[node].IsEmpty()) SendParcel(node);
    }
  }

 private:
  // Rows leave in parcels of about this many, so that a burst exists only once, in the messages.
  static constexpr size_t kParcelRowCount = 4096;

  void SendParcel(rpc::NodeId node) {
    context_.outbox.SendParcel(rows_[node].ToParcel(kind_), node);
    rows_[node].ClearRows();
  }

  StepContext& context_;
  pb::Parcel::Kind kind_;
  std::vector<Rows<Attribute>> rows_;
};

}  // namespace snapknn::engine
