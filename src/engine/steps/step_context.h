// What the compute part of a step works with.
#pragma once

#include "engine/rows/exchange.h"
#include "engine/shard/shard.h"
#include "partition/region_map.h"
#include "protocol/records.h"

namespace snapknn::engine {

// The key is the ID of the plan.
using RegionMaps = std::map<uint64_t, partition::RegionMap>;

struct StepContext {
  index::JoinOptions GetJoinOptions(uint32_t limit) const { return {limit, runner, stop}; }

  // Returns the memory that one task may use for results that follow the hits.
  size_t GetTaskBytes() const { return buffers.GetBudgetBytes() / 2 / runner.GetThreadCount(); }
  // Returns how many rows of `row_bytes` one task may hold. The count is from 1 to `max_count`.
  size_t GetTaskRowCount(size_t row_bytes, size_t max_count = 8192) const {
    return std::clamp<size_t>(GetTaskBytes() / row_bytes, 1, max_count);
  }

  // Returns about the memory that the search of an index needs for one query with `limit`.
  size_t GetQueryBytes(size_t limit) const {
    constexpr size_t kHitBytes = 96;
    return kHitBytes * limit + 3 * sizeof(float) * space.dimension;
  }
  // Returns how many leading `queries` one search on all threads may take. It is at least one of them.
  size_t CountSearchableQueries(std::span<const index::ItemQuery> queries) const {
    constexpr size_t kMaxQueriesPerThread = 65'536;
    const size_t max_count = std::min(queries.size(), kMaxQueriesPerThread * runner.GetThreadCount());
    size_t count = 0;
    for (size_t byte_count = 0; count < max_count && byte_count / 2 <= buffers.GetBudgetBytes(); ++count)
      byte_count += GetQueryBytes(queries[count].limit);
    return count;
  }

  // This method is thread-safe.
  void AddCounters(const pb::Counters& counters) {
    const std::lock_guard lock(reply_mutex);
    snapknn::AddCounters(*reply.mutable_counters(), counters);
  }

  // Returns `result` after counting its pairs. This method is thread-safe.
  template <typename Result>
  Result CountPairs(Result result) {
    pb::Counters counters;
    counters.mutable_record()->set_scanned_pair_count(result.scanned_pair_count);
    AddCounters(counters);
    return result;
  }

  // Calls `visit` for each primary shard, in parallel.
  void VisitPrimaries(absl::FunctionRef<void(Shard&)> visit) const {
    runner.RunTasks(primaries.size(), [&](size_t index) { visit(*primaries[index]); });
  }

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
  BufferStore buffers = {};
  std::mutex reply_mutex = {};
};

// Collects rows for the primaries of their IDs. The caller must end with SendRows.
template <typename Type>
class PrimarySender {
 public:
  explicit PrimarySender(StepContext& context)
      : context_(context), rows_(context.topology.GetPlacement().members_size()) {}

  // Returns the rows for the primary of `id`. The reference is valid until the next call.
  Rows<typename Type::Attribute>& GetRows(uint64_t id) {
    const rpc::NodeId node = context_.topology.GetPrimary(context_.topology.GetShard(id));
    if (rows_[node].GetSize() >= kBatchRowCount || rows_[node].vectors.size() >= kBatchValueCount)
      SendBatch(node);
    return rows_[node];
  }

  void SendRows() {
    for (rpc::NodeId node = 0; node < rows_.size(); ++node) SendBatch(node);
  }

 private:
  // Rows leave in batches of a few hundred kilobytes, so that a burst exists only once, in the messages.
  static constexpr size_t kBatchRowCount = 12'288;
  static constexpr size_t kBatchValueCount = 65'536;

  void SendBatch(rpc::NodeId node) {
    if (rows_[node].IsEmpty()) return;
    context_.outbox.template SendRows<Type>(rows_[node].GetSpan(), node);
    rows_[node].ClearRows();
  }

  StepContext& context_;
  std::vector<Rows<typename Type::Attribute>> rows_;
};

}  // namespace snapknn::engine
