#include "coordinator/state/cluster_state.h"

#include <absl/functional/function_ref.h>
#include <absl/strings/numbers.h>

#include <algorithm>

#include "base/probe.h"
#include "metadata/checksums.h"
#include "protocol/records.h"
#include "protocol/time_limits.h"
#include "segments/copy_rule.h"

namespace snapknn::coordinator {
namespace {

using metadata::HashKey;

using SegmentVisitor = absl::FunctionRef<void(const pb::Segment&)>;

void VisitSegments(const google::protobuf::MessageLite&, SegmentVisitor) {}

void VisitSegments(const pb::Placement& placement, SegmentVisitor visit) {
  for (const pb::Plan* plan : {&placement.plan(), &placement.next_plan()}) {
    if (plan->has_region_map()) visit(plan->region_map());
  }
}

void VisitSegments(const pb::LogRecord& record, SegmentVisitor visit) {
  for (const pb::LogEntry& entry : record.entries()) {
    if (entry.has_segment()) visit(entry.segment());
  }
}

void VisitSegments(const pb::RoundRecord& record, SegmentVisitor visit) {
  for (const pb::RoundRecord::Deltas& deltas : record.deltas()) visit(deltas.segment());
}

void VisitSegments(const pb::DeltaRun& run, SegmentVisitor visit) {
  std::ranges::for_each(run.segments(), visit);
}

void VisitSegments(const pb::Checkpoint& checkpoint, SegmentVisitor visit) {
  std::ranges::for_each(checkpoint.segments(), visit);
}

void VisitSegments(const pb::TokenRun& run, SegmentVisitor visit) { visit(run.segment()); }

void VisitSegments(const pb::ChangeRecord& record, SegmentVisitor visit) {
  VisitSegments(record.segments(), visit);
}

// Versions 1 and 2 lack window_start_ms and time_source. Only version 2 has is_time_explicit, but both have
// the due time, which the clocks gave just before the cutoff.
void UpgradeSnapshot(const pb::Head& head, pb::StoredSnapshot& stored) {
  constexpr int64_t kMaxCutoffDelayMs = 1000;
  pb::SnapshotRecord& record = *stored.mutable_record();
  if (record.window_start_ms() != 0 || record.time_source() != kUnixTime) return;
  const int64_t time_ms = record.cutoff_time_ms();
  record.set_window_start_ms(time_ms);
  if (stored.is_time_explicit() || time_ms < stored.due_time_ms()) {
    // `restore` passed the backup's time as TIME, whether or not the original was a replay.
    const bool is_restored = time_ms == head.min_cutoff_time_ms() && time_ms >= kMinUnixTimeMs;
    record.set_time_source(is_restored ? kUnknownTime : kReplayTime);
  } else if (time_ms > stored.due_time_ms() + kMaxCutoffDelayMs) {
    record.set_time_source(kUnknownTime);
  }
}

// Keeps only the first of each run of consecutive changed shards in one segment, which suffices for
// ChangeLog::LocateChanges. The stored record stays whole, but the full lists would take most of a record's
// memory.
void ShortenShardLists(pb::ChangeRecord& record) {
  std::map<uint32_t, pb::RoundRecord::Deltas*> segments_by_shard;
  for (pb::RoundRecord::Deltas& segment : *record.mutable_segments()->mutable_deltas()) {
    for (const uint32_t shard : std::exchange(*segment.mutable_shards(), {}))
      segments_by_shard[shard] = &segment;
  }
  for (const pb::RoundRecord::Deltas* previous = nullptr; const auto& [shard, segment] : segments_by_shard) {
    if (std::exchange(previous, segment) != segment) segment->add_shards(shard);
  }
}

}  // namespace

template <typename Message>
size_t ClusterState::CountSegments(const Message& message) {
  size_t count = 0;
  VisitSegments(message, [&](const pb::Segment&) { ++count; });
  return count;
}

template <typename Message>
void ClusterState::PutRow(Table<Message>& table, uint64_t key, Message message) {
  VisitSegments(message, [&](const pb::Segment& segment) {
    segments.AddReference(segment);
    table.segment_bytes += segment.size();
    ++table.segment_count;
  });
  DeleteRows(table, key, key + 1);
  if constexpr (std::is_same_v<Message, pb::RoundRecord>) delta_index.AddRound(key, message);
  if constexpr (std::is_same_v<Message, pb::Placement>) topology = std::make_shared<rpc::Topology>(message);
  if constexpr (std::is_same_v<Message, pb::ChangeRecord>) ShortenShardLists(message);
  table.rows.emplace(key, std::move(message));
}

template <typename Message>
void ClusterState::DeleteRows(Table<Message>& table, uint64_t first_key, uint64_t end_key) {
  for (auto row = table.rows.lower_bound(first_key); row != table.rows.end() && row->first < end_key;) {
    VisitSegments(row->second, [&](const pb::Segment& segment) {
      segments.RemoveReference(segment);
      table.segment_bytes -= segment.size();
      --table.segment_count;
    });
    if constexpr (std::is_same_v<Message, pb::RoundRecord>) delta_index.RemoveRound(row->first, row->second);
    row = table.rows.erase(row);
  }
}

#define SNAPKNN_INSTANTIATE_TABLE(Message)                                        \
  template size_t ClusterState::CountSegments(const pb::Message&);                \
  template void ClusterState::PutRow(Table<pb::Message>&, uint64_t, pb::Message); \
  template void ClusterState::DeleteRows(Table<pb::Message>&, uint64_t, uint64_t)
SNAPKNN_INSTANTIATE_TABLE(TermHistory);
SNAPKNN_INSTANTIATE_TABLE(Placement);
SNAPKNN_INSTANTIATE_TABLE(LogRecord);
SNAPKNN_INSTANTIATE_TABLE(RoundRecord);
SNAPKNN_INSTANTIATE_TABLE(DeltaRun);
SNAPKNN_INSTANTIATE_TABLE(Checkpoint);
SNAPKNN_INSTANTIATE_TABLE(StoredSnapshot);
SNAPKNN_INSTANTIATE_TABLE(TokenRun);
SNAPKNN_INSTANTIATE_TABLE(SourcePage);
SNAPKNN_INSTANTIATE_TABLE(ChangeRecord);
SNAPKNN_INSTANTIATE_TABLE(LoadRun);

void ClusterState::LoadValue(const metadata::KeyValue& pair) {
  const auto load_row = [&]<typename Message>(Table<Message>& table) {
    uint64_t number = 0;
    if (!pair.key.starts_with(table.prefix) ||
        !absl::SimpleHexAtoi(pair.key.substr(table.prefix.size()), &number)) {
      return false;
    }
    PutRow(table, number, ParseMessage<Message>(pair.value));
    return true;
  };
  if (!(load_row(term_history) || load_row(placement) || load_row(log) || load_row(tokens) ||
        load_row(rounds) || load_row(delta_runs) || load_row(checkpoints) || load_row(snapshots) ||
        load_row(token_runs) || load_row(sources) || load_row(changes) || load_row(load_runs))) {
    throw Error(ErrorCode::kStorage, "the metadata holds the unknown key '{}'", pair.key);
  }
}

Task<> ClusterState::LoadValues(std::vector<metadata::KeyValue> values, TimeSlicer& slicer) {
  constexpr size_t kBytesPerSlice = 16 << 10;
  uint64_t key_checksum = 0;
  for (const metadata::KeyValue& pair : values) key_checksum ^= HashKey(pair.key);
  if (key_checksum != head.key_checksum()) {
    throw Error(ErrorCode::kStorage,
                "a metadata member returned {} keys with a wrong checksum: its database is corrupt",
                values.size());
  }
  size_t byte_count = 0;
  for (metadata::KeyValue& pair : values) {
    byte_count += pair.key.size() + pair.value.size();
    LoadValue(std::exchange(pair, {}));
    if (byte_count < kBytesPerSlice) continue;
    byte_count = 0;
    co_await slicer.WaitForSlice();
  }
  for (auto& [snapshot, stored] : snapshots.rows) UpgradeSnapshot(head, stored);
}

const pb::StoredSnapshot* ClusterState::FindPendingSnapshot() const {
  const auto row = snapshots.rows.upper_bound(head.published_snapshot());
  return row == snapshots.rows.end() ? nullptr : &row->second;
}

std::optional<pb::Placement> ClusterState::FindPlacement(
    const std::vector<metadata::KeyValue>& values) const {
  const auto pair =
      std::ranges::find(values, Transaction::FormatKey(placement.prefix, 0), &metadata::KeyValue::key);
  return pair == values.end() ? std::nullopt : std::optional(ParseMessage<pb::Placement>(pair->value));
}

const pb::StoredSnapshot& ClusterState::GetOldestReadableSnapshot() const {
  const auto newest = snapshots.rows.find(head.published_snapshot());
  return (newest == snapshots.rows.begin() ? newest : std::prev(newest))->second;
}

bool ClusterState::ServesLists() const {
  const pb::SnapshotRecord& record = GetPublishedSnapshot().record();
  return record.user_count() > 0 && record.item_count() > 0;
}

std::chrono::milliseconds ClusterState::GetSnapshotInterval(const ClusterConfig& config) const {
  if (IsUnixTimeRefused()) return 0ms;
  return head.has_snapshot_interval_ms() ? std::chrono::milliseconds(head.snapshot_interval_ms())
                                         : config.snapshot_interval;
}

int64_t ClusterState::GetMinCutoffTimeMs() const {
  return std::max(snapshots.rows.rbegin()->second.record().cutoff_time_ms(), head.min_cutoff_time_ms());
}

bool ClusterState::IsOnUnixTime(const ClusterConfig& config) const {
  return snapknn::IsOnUnixTime(GetSnapshotInterval(config).count(), GetMinCutoffTimeMs());
}

bool ClusterState::IsUnixTimeRefused() const {
  return head.has_replay_expire_times() && GetMinCutoffTimeMs() < kMinUnixTimeMs;
}

uint64_t ClusterState::GetLastDeletionPosition() const {
  return head.has_last_deletion_position() ? head.last_deletion_position() : head.last_position();
}

void ClusterState::RequireShard(uint32_t shard) const {
  if (shard >= topology->GetShardCount())
    throw Error(ErrorCode::kInvalid, "SHARD is {}, but there are {} shards", shard,
                topology->GetShardCount());
}

void ClusterState::RequirePublished(uint64_t snapshot) const {
  if (snapshot > head.published_snapshot()) {
    throw Error(ErrorCode::kTryAgain, "snapshot {} is not published; the newest snapshot is {}", snapshot,
                head.published_snapshot());
  }
}

pb::Publication ClusterState::GetPublication() const {
  pb::Publication publication;
  *publication.mutable_revision() = head.revision();
  *publication.mutable_round() = head.round();
  publication.set_cluster_version(head.format_version());
  if (head.has_reads()) *publication.mutable_reads() = head.reads();
  publication.set_gc_generation(head.gc_generation());
  publication.set_has_partial_write(head.record_progress().row_count() > 0);
  const auto newest = snapshots.rows.find(head.published_snapshot());
  for (auto row = newest == snapshots.rows.begin() ? newest : std::prev(newest); row != std::next(newest);
       ++row) {
    pb::ReadableSnapshot* snapshot = publication.add_snapshots();
    snapshot->set_snapshot(row->first);
    snapshot->set_cutoff_time_ms(row->second.record().cutoff_time_ms());
    *snapshot->mutable_round() = row->second.round();
  }
  return publication;
}

bool ClusterState::ContainsRevision(const pb::Revision& revision) const {
  const auto& starts = term_history.rows.at(0).term_starts();
  if (revision.sequence() < starts[0].sequence()) return true;
  const auto next_term = std::ranges::upper_bound(starts, revision.sequence(), {}, &pb::Revision::sequence);
  return revision.sequence() <= committed_sequence &&
         std::prev(next_term)->term_nonce() == revision.term_nonce();
}

std::string Transaction::FormatKey(std::string_view prefix, uint64_t key) {
  return fmt::format("{}{:016x}", prefix, key);
}

void Transaction::ToggleKey(std::string_view key) {
  head.set_key_checksum(head.key_checksum() ^ HashKey(key));
}

const pb::Segment& Transaction::AdoptSegment(const pb::StoredSegment& stored) {
  if (!state_.IsGcGenerationOpen(stored.segment().id().gc_generation())) {
    CountProbe("stale_segment_refused");
    throw Error(ErrorCode::kBusy, "the data was written in GC generation {}, but the generation is now {}",
                stored.segment().id().gc_generation(), head.gc_generation());
  }
  if (const segments::CopyRule rule(*state_.topology); !rule.CanCommit(stored)) {
    throw Error(ErrorCode::kBusy, "the data needs {}, but a node that synced it has left",
                rule.DescribeCommitRequirement());
  }
  adopted_segments_.push_back(stored);
  return stored.segment();
}

void Transaction::AdvanceUptime(Duration elapsed) {
  head.set_uptime_ns(head.uptime_ns() + std::min(elapsed, kMaxUptimeStep).count());
}

void Transaction::ApplyToState() {
  state_.head = head;
  for (const std::function<void()>& effect : effects_) effect();
  for (const pb::StoredSegment& stored : adopted_segments_) {
    for (const pb::Holder& holder : stored.holders()) {
      // A holder that has restarted since may have lost its disk.
      if (state_.topology->GetMember(holder.node()).incarnation() == holder.incarnation()) {
        state_.segments.AddCopy(segments::SegmentId::FromMessage(stored.segment().id()), holder.node());
      } else {
        state_.stale_inventories.insert(holder.node());
      }
    }
  }
  for (const std::function<void()>& effect : final_effects_) effect();
}

}  // namespace snapknn::coordinator
