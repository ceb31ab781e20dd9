// Stands in for the nodes and the metadata store of a full-size cluster, so that a benchmark can run a real
// coordinator on one machine. The nodes keep the IDs of their segments, and no data.
#pragma once

#include <ctime>

#include "base/system_runtime.h"
#include "coordinator/coordinator.h"
#include "engine/shard/size_estimates.h"
#include "segments/inventory.h"

namespace snapknn::coordinator {

inline Duration ReadThreadCpuTime() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return time.tv_sec * 1s + time.tv_nsec * 1ns;
}

class MockCluster : public net::Transport, public metadata::MetadataStore, public FileSystem {
 public:
  static constexpr uint64_t kSegmentBytes = 8 << 20;
  // The steady load writes 300 GB of deltas per day, in three rounds per snapshot.
  static constexpr uint64_t kDeltaBytesPerRound = 35'000'000;

  struct Counts {
    uint64_t manifest_count = 0;
    uint64_t max_manifest_entry_count = 0;
    Duration max_manifest_latency{};
    uint64_t compaction_count = 0;
    uint64_t written_bytes = 0;  // One copy.
    uint64_t inventory_bytes = 0;
    Duration cpu_time{};  // The mock's long work on the event loop, which is not the coordinator's.
  };

  MockCluster(Runtime& runtime, const ClusterConfig& config, pb::Placement initial_placement)
      : placement(std::move(initial_placement)), disks(config.node_count), runtime_(runtime) {
    pb::Head full_head;
    *full_head.mutable_totals() = GetGauges();
    shard_bytes = engine::EstimateCheckpointBytes(config, full_head) / placement.schema().shard_count();
  }

  static pb::SnapshotRecord GetGauges() {
    pb::SnapshotRecord gauges;
    gauges.set_user_count(300'000'000);
    gauges.set_item_count(2'000'000'000);
    return gauges;
  }

  // Stores a segment on `writer` and on two of its eight successors.
  pb::StoredSegment WriteSegment(rpc::NodeId writer, uint64_t gc_generation, uint64_t size) {
    const segments::SegmentId id{gc_generation, runtime_.GetRandom()};
    pb::StoredSegment stored;
    *stored.mutable_segment()->mutable_id() = id.ToMessage();
    stored.mutable_segment()->set_size(size);
    for (const uint64_t offset : {uint64_t{0}, 1 + id.nonce % 8, 1 + (id.nonce + 1) % 8}) {
      pb::Holder& holder = *stored.add_holders();
      holder.set_node((writer + offset) % disks.size());
      holder.set_incarnation(placement.members(static_cast<int>(holder.node())).incarnation());
      disks[holder.node()].insert(id);
    }
    counts.written_bytes += size;
    return stored;
  }

  std::vector<pb::StoredSegment> WriteSegments(uint32_t shard, uint64_t gc_generation, uint64_t byte_count) {
    std::vector<pb::StoredSegment> segments;
    for (uint64_t offset = 0; offset < byte_count; offset += kSegmentBytes) {
      segments.push_back(WriteSegment(placement.primaries(static_cast<int>(shard)), gc_generation,
                                      std::min(kSegmentBytes, byte_count - offset)));
    }
    return segments;
  }

  uint64_t GetDeltaBytes() const { return kDeltaBytesPerRound / placement.schema().shard_count(); }

  std::vector<uint32_t> ListPrimaryShards(rpc::NodeId node) const {
    std::vector<uint32_t> shards;
    for (int shard = 0; shard < placement.primaries_size(); ++shard) {
      if (placement.primaries(shard) == node) shards.push_back(shard);
    }
    return shards;
  }

  // net::Transport
  CallId StartCall(const net::Destination& destination, net::Channel, uint8_t method, SharedBytes request,
                   Callback<std::string> callback) override {
    const CallId call = ++last_call_;
    callbacks_[call] = std::move(callback);
    SpawnTask(runtime_, [=, this]() -> Task<> {
      co_await SleepFor(runtime_, 10us);
      Result<std::string> reply = co_await CatchError(
          ServeCall(std::stoul(destination.name), static_cast<rpc::Method>(method), *request));
      if (auto entry = callbacks_.extract(call)) entry.mapped()(std::move(reply));
    });
    return call;
  }
  void CancelCall(CallId call) override { callbacks_.erase(call); }
  void SetHandler(Handler) override {}
  void CloseIdleConnections(const net::Destination&) override {}
  uint64_t GetSentByteCount() const override { return 0; }

  // metadata::MetadataStore
  Task<std::string> ReadHead() override { co_return head; }
  Task<std::string> ReadCurrentHead() override { return ReadHead(); }
  Task<std::optional<metadata::CommitReceipt>> TryCommit(metadata::MetadataTransaction transaction) override {
    co_await SleepFor(runtime_, 10us);
    if (transaction.expected_head != head) co_return std::nullopt;
    head = std::move(transaction.new_head);
    for (const auto& [first, end] : transaction.deleted_ranges)
      values.erase(values.lower_bound(first), values.lower_bound(end));
    for (metadata::KeyValue& pair : transaction.puts) values[pair.key] = std::move(pair.value);
    co_return metadata::CommitReceipt();
  }
  Task<std::vector<metadata::KeyValue>> ReadAll() override {
    co_await SleepFor(runtime_, 10us);
    const Duration start_time = ReadThreadCpuTime();
    std::vector<metadata::KeyValue> pairs;
    for (const auto& [key, value] : values) pairs.push_back({key, value});
    counts.cpu_time += ReadThreadCpuTime() - start_time;
    co_return pairs;
  }

  // FileSystem, for the coordinator's revision file.
  void WriteFile(const std::string&, std::string_view) override {}
  std::string ReadFile(const std::string&, uint64_t, uint64_t) override { return ""; }
  void RemoveFile(const std::string&) override {}
  std::vector<std::string> ListFiles() override { return {}; }

  pb::Placement placement;
  std::vector<absl::btree_set<segments::SegmentId>> disks;
  std::string head;
  std::map<std::string, std::string> values;
  uint64_t shard_bytes = 0;
  std::shared_ptr<Coordinator> coordinator;
  bool are_shards_loaded = true;  // If not, each node fetches the manifests of its copies in a new epoch.
  Counts counts;

 private:
  Task<std::string> ServeCall(rpc::NodeId node, rpc::Method method, const std::string& request) {
    const Duration start_time = ReadThreadCpuTime();
    std::string reply = AnswerCall(node, method, request);
    counts.cpu_time += ReadThreadCpuTime() - start_time;
    if (std::exchange(has_new_epoch_, false) && !are_shards_loaded) co_await FetchManifests(node);
    co_return reply;
  }

  std::string AnswerCall(rpc::NodeId node, rpc::Method method, const std::string& bytes) {
    if (method == rpc::Method::kRunStep)
      return RunStep(node, ParseMessage<pb::StepRequest>(bytes)).SerializeAsString();
    if (method == rpc::Method::kTimeSpeedTests) {
      pb::TimeSpeedTestsReply reply;
      const int test_count = ParseMessage<pb::TimeSpeedTestsRequest>(bytes).destinations_size();
      while (reply.tests_size() < test_count) reply.add_tests()->set_duration_us(20'000);
      return reply.SerializeAsString();
    }
    pb::RewrittenSegments rewritten;
    const auto add_segments = [&](const std::vector<pb::StoredSegment>& segments, uint64_t round) {
      for (const pb::StoredSegment& stored : segments) {
        pb::RewrittenSegments::Entry& entry = *rewritten.add_entries();
        *entry.mutable_stored() = stored;
        entry.set_round(round);
      }
    };
    if (method == rpc::Method::kListSegments) {
      const std::vector ids(disks[node].begin(), disks[node].end());
      std::string reply =
          segments::CreateInventory(ParseMessage<pb::InventoryRequest>(bytes), ids, {}).SerializeAsString();
      counts.inventory_bytes += bytes.size() + reply.size();
      return reply;
    }
    if (method == rpc::Method::kCopySegment) {
      disks[node].insert(
          segments::SegmentId::FromMessage(ParseMessage<pb::SegmentLocation>(bytes).segment().id()));
    } else if (method == rpc::Method::kCompactShard) {
      const auto request = ParseMessage<pb::CompactShardRequest>(bytes);
      ++counts.compaction_count;
      add_segments(WriteSegments(request.shard(), request.gc_generation(), shard_bytes),
                   request.base().last_round());
    } else if (method == rpc::Method::kWriteDeltaRun) {
      const auto request = ParseMessage<pb::DeltaRunRequest>(bytes);
      uint64_t byte_count = 0;
      for (const pb::RecoveryManifest::Entry& entry : request.deltas().entries())
        byte_count += entry.has_after_round() ? entry.location().segment().size() : GetDeltaBytes();
      add_segments(WriteSegments(request.shard(), request.gc_generation(), byte_count),
                   request.deltas().last_round());
    }
    return rewritten.SerializeAsString();
  }

  pb::StepReply RunStep(rpc::NodeId node, const pb::StepRequest& request) {
    const uint64_t gc_generation = request.publication().gc_generation();
    pb::StepReply reply;
    if (request.has_configure()) {
      if (node == 0) placement = request.configure().placement();
      has_new_epoch_ = true;
    } else if (request.has_resolve() && node == 0) {
      *reply.mutable_counters()->mutable_record() = GetGauges();
    } else if (request.has_finish()) {
      const std::vector<uint32_t> shards = ListPrimaryShards(node);
      pb::StepReply::Deltas& deltas = *reply.add_deltas();
      deltas.mutable_shards()->Assign(shards.begin(), shards.end());
      *deltas.mutable_stored() = WriteSegment(node, gc_generation, shards.size() * GetDeltaBytes());
      reply.mutable_counters()->set_delta_bytes(deltas.stored().segment().size());
    } else if (request.has_commit() && !request.commit().checkpoint_shards().empty()) {
      checkpoint_shards_[node] = request.commit();
    } else if (request.has_store_checkpoints()) {
      for (const uint32_t shard : checkpoint_shards_[node].checkpoint_shards()) {
        for (const pb::StoredSegment& stored : WriteSegments(shard, gc_generation, shard_bytes)) {
          pb::StepReply::Deltas& deltas = *reply.add_deltas();
          deltas.add_shards(shard);
          *deltas.mutable_stored() = stored;
        }
      }
    }
    return reply;
  }

  // A node has two copies per primary shard, and loads 16 at a time.
  Task<> FetchManifests(rpc::NodeId node) {
    // The requests of different machines do not arrive within one iteration of the event loop.
    co_await SleepFor(runtime_, 250us * node);
    const std::vector<uint32_t> shards = ListPrimaryShards(node);
    const auto fetch_manifest = [&, callee = coordinator](size_t index) -> Task<> {
      pb::ManifestRequest request;
      request.set_shard(shards[index / 2]);
      std::optional<pb::RecoveryManifest> manifest;
      while (!manifest) {
        const Duration start_time = runtime_.GetMonotonicTime();
        Result<pb::RecoveryManifest> reply = co_await CatchError(callee->GetManifest(request));
        counts.max_manifest_latency =
            std::max(counts.max_manifest_latency, runtime_.GetMonotonicTime() - start_time);
        if (reply.IsOk()) manifest = std::move(reply.GetValue());
      }
      SNAPKNN_CHECK(!manifest->SerializeAsString().empty());
      ++counts.manifest_count;
      counts.max_manifest_entry_count =
          std::max<uint64_t>(counts.max_manifest_entry_count, manifest->entries_size());
    };
    co_await RunConcurrently(runtime_, 2 * shards.size(), fetch_manifest, 16);
  }

  Runtime& runtime_;
  bool has_new_epoch_ = false;  // The call that was just answered has started one.
  CallId last_call_ = 0;
  std::map<CallId, Callback<std::string>> callbacks_;
  std::map<rpc::NodeId, pb::StepRequest::Commit> checkpoint_shards_;
};

}  // namespace snapknn::coordinator
