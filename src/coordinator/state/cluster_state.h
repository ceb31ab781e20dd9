// The coordinator's copy of the metadata, and the transactions that change it.
#pragma once

#include <functional>
#include <map>
#include <set>

#include "coordinator/state/delta_index.h"
#include "coordinator/state/segment_directory.h"
#include "coordinator/state/time_slicer.h"
#include "metadata/metadata_store.h"
#include "protocol/cluster_config.h"

namespace snapknn::coordinator {

// Tokens and changes are kept for the promised 10 minutes, plus a margin for clock rates.
constexpr Duration kRetentionPeriod = 11min;
// A transaction may commit long after it read Head.uptime_ns, and its rows must not age by more in between.
constexpr Duration kMaxUptimeStep = 10s;

// The values under one key prefix, by the number that follows the prefix.
template <typename Message>
struct Table {
  std::string_view prefix;
  std::map<uint64_t, Message> rows = {};
  uint64_t segment_bytes = 0;  // The total size of the segments that the rows refer to.
  uint64_t segment_count = 0;
};

// Returns the key of a checkpoint or of a delta run.
constexpr uint64_t GetShardKey(uint32_t shard, uint64_t round) { return uint64_t{shard} << 48 | round; }

class ClusterState {
 public:
  // Throws Error(kStorage) for a malformed value, or if the keys differ from the head's checksum.
  Task<> LoadValues(std::vector<metadata::KeyValue> values, TimeSlicer& slicer);

  const pb::StoredSnapshot& GetPublishedSnapshot() const {
    return snapshots.rows.at(head.published_snapshot());
  }
  // Returns the oldest cutoff that is not yet published, or null.
  const pb::StoredSnapshot* FindPendingSnapshot() const;
  // Returns the older of the two newest published snapshots.
  const pb::StoredSnapshot& GetOldestReadableSnapshot() const;
  pb::Publication GetPublication() const;
  // Returns whether the published snapshot has both users and items.
  bool ServesLists() const;
  // Returns the placement if its row is among `values`.
  std::optional<pb::Placement> FindPlacement(const std::vector<metadata::KeyValue>& values) const;
  // Returns the stored interval if KNN.ADMIN SET has stored one, and otherwise that of `config`. Returns
  // zero while a schedule would remove the items of a replay.
  std::chrono::milliseconds GetSnapshotInterval(const ClusterConfig& config) const;
  // Returns the time below which no further cutoff may lie.
  int64_t GetMinCutoffTimeMs() const;
  bool IsOnUnixTime(const ClusterConfig& config) const;
  // Returns whether a cutoff at Unix time would remove items that have the expire times of a replay.
  bool IsUnixTimeRefused() const;
  // Returns a position at or after that of the newest DELUSERS.
  uint64_t GetLastDeletionPosition() const;

  // Returns the size of one copy of all checkpoints and deltas.
  uint64_t GetShardSegmentBytes() const {
    return rounds.segment_bytes + delta_runs.segment_bytes + checkpoints.segment_bytes;
  }

  // Throws Error(kInvalid) if the cluster has no such shard.
  void RequireShard(uint32_t shard) const;
  // Throws Error(kTryAgain) if `snapshot` is not published yet.
  void RequirePublished(uint64_t snapshot) const;

  // Returns whether `revision` is part of this metadata's history. If not, the metadata was rolled back.
  bool ContainsRevision(const pb::Revision& revision) const;

  bool IsGcGenerationOpen(uint64_t generation) const { return generation + 1 >= head.gc_generation(); }

  // Returns the end of the rows that were written more than `period` ago.
  template <typename Message>
  uint64_t FindExpiredEnd(const Table<Message>& table, Duration period = kRetentionPeriod) const {
    uint64_t end_key = 0;
    for (const auto& [key, row] : table.rows) {
      if (Duration(head.uptime_ns() - row.uptime_ns()) < period) break;
      end_key = key + 1;
    }
    return end_key;
  }

  pb::Head head;
  // docs/internals/formats.md gives each table's key and the lifetime of its rows.
  Table<pb::TermHistory> term_history{"lineage/"};
  Table<pb::Placement> placement{"placement/"};
  Table<pb::LogRecord> log{"log/"};
  Table<pb::LogRecord> tokens{"tokens/"};
  Table<pb::TokenRun> token_runs{"token_run/"};
  Table<pb::SourcePage> sources{"source/"};
  Table<pb::LoadRun> load_runs{"load_run/"};
  Table<pb::RoundRecord> rounds{"round/"};  // A round without deltas has no row.
  Table<pb::DeltaRun> delta_runs{"delta_run/"};
  Table<pb::Checkpoint> checkpoints{"checkpoint/"};
  Table<pb::StoredSnapshot> snapshots{"snapshot/"};
  Table<pb::ChangeRecord> changes{"changes/"};

  // This sequence is ahead of `head` between the commit of a transaction and its effect on this state.
  uint64_t committed_sequence = 0;

  // The members below are derived from the tables. `topology` is null until the cluster is created.
  std::shared_ptr<const rpc::Topology> topology;
  DeltaIndex delta_index;
  SegmentDirectory segments;
  // Nodes that may hold other segments than `segments` says.
  std::set<rpc::NodeId> stale_inventories;

 private:
  friend class Transaction;

  void LoadValue(const metadata::KeyValue& pair);
  template <typename Message>
  static size_t CountSegments(const Message& message);
  template <typename Message>
  void PutRow(Table<Message>& table, uint64_t key, Message message);
  template <typename Message>
  void DeleteRows(Table<Message>& table, uint64_t first_key, uint64_t end_key);
};

// Collects changes. They reach the ClusterState only after the store has committed them. A transaction is
// the only way to change a table, so its users need only a const ClusterState.
class Transaction {
 public:
  static constexpr size_t kMaxRowCount = 64;
  // This bounds the bytes of a transaction, and the event loop's time to apply it.
  static constexpr size_t kMaxSegmentCount = 1024;

  explicit Transaction(ClusterState& state) : head(state.head), state_(state) {}

  template <typename Message>
  void PutRow(const Table<Message>& table, uint64_t key, Message message) {
    // This release cannot keep a newer release's fields up to date, and that release would trust them.
    message.DiscardUnknownFields();
    segment_count_ += ClusterState::CountSegments(message);
    changes_.puts.push_back({FormatKey(table.prefix, key), message.SerializeAsString()});
    if (!table.rows.contains(key)) ToggleKey(changes_.puts.back().key);
    RunAfterCommit([&state = state_, &table, key, message = std::move(message)]() mutable {
      state.PutRow(const_cast<Table<Message>&>(table), key, std::move(message));
    });
  }

  template <typename Message>
  void DeleteRows(const Table<Message>& table, uint64_t first_key, uint64_t end_key) {
    const auto first = table.rows.lower_bound(first_key);
    const auto end = table.rows.lower_bound(end_key);
    if (first == end) return;
    for (auto row = first; row != end; ++row) {
      ToggleKey(FormatKey(table.prefix, row->first));
      segment_count_ += ClusterState::CountSegments(row->second);
    }
    changes_.deleted_ranges.emplace_back(FormatKey(table.prefix, first_key),
                                         FormatKey(table.prefix, end_key));
    RunAfterCommit([&state = state_, &table, first_key, end_key] {
      state.DeleteRows(const_cast<Table<Message>&>(table), first_key, end_key);
    });
  }

  // Registers the copies of a segment that a row of this transaction refers to, and returns the reference.
  // Throws Error(kBusy) if garbage collection may already have deleted it, or if CopyRule refuses it.
  const pb::Segment& AdoptSegment(const pb::StoredSegment& stored);

  // Adds the time in which calls were served since the term's previous transaction to head.uptime_ns.
  void AdvanceUptime(Duration elapsed);

  // Effects run in order with the changes of the rows.
  void RunAfterCommit(std::function<void()> effect) { effects_.push_back(std::move(effect)); }
  // A transaction may combine several callers. `effect` sees the rows and the segment copies of all of them.
  void RunAfterAllChanges(std::function<void()> effect) { final_effects_.push_back(std::move(effect)); }
  size_t GetOperationCount() const { return changes_.puts.size() + changes_.deleted_ranges.size(); }
  // Returns whether further rows should wait for another transaction.
  bool IsFull() const { return GetOperationCount() >= kMaxRowCount || segment_count_ >= kMaxSegmentCount; }

  // Call this once the store has committed the changes.
  void ApplyToState();

  pb::Head head;

 private:
  friend class ClusterState;
  friend class MetadataSession;

  static std::string FormatKey(std::string_view prefix, uint64_t key);
  void ToggleKey(std::string_view key);

  ClusterState& state_;
  metadata::MetadataTransaction changes_;
  size_t segment_count_ = 0;  // In the rows that are put or deleted.
  std::vector<std::function<void()>> effects_;
  std::vector<std::function<void()>> final_effects_;
  std::vector<pb::StoredSegment> adopted_segments_;
};

}  // namespace snapknn::coordinator
