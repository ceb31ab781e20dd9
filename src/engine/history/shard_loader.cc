#include "engine/history/shard_loader.h"

#include <algorithm>

#include "engine/history/delta_run.h"
#include "engine/history/pending_segment.h"
#include "protocol/records.h"

namespace snapknn::engine {
namespace {

constexpr size_t kMaxConcurrentDeltaCount = 32;
// Smaller batches would only add round trips.
constexpr size_t kMinBatchBytes = 1 << 20;

Task<> ReadSections(const ShardLoader& loader, const Shard& shard, std::span<LoadedDelta> deltas) {
  co_await RunConcurrently(loader.runtime, 2 * deltas.size(), [&](size_t task) -> Task<> {
    LoadedDelta& delta = deltas[task / 2];
    const auto read_section = [&](uint64_t section) {
      return loader.client.ReadSegment(delta.entry->location(), section, loader.stop, loader.priority);
    };
    if (task % 2 == 0 && shard.users) delta.user_section = co_await read_section(GetUserSection(shard.index));
    if (task % 2 == 1 && shard.HasPrimaryState())
      delta.primary_section = co_await read_section(GetPrimarySection(shard.index));
  });
}

void ApplyPrimarySections(const ShardLoader& loader, std::span<LoadedDelta> batch, Shard& shard,
                          ParallelRunner& runner) {
  std::vector<pb::PrimaryDelta> messages(batch.size());
  std::vector<ItemChanges> item_changes(batch.size());
  runner.RunTasks(batch.size(), [&](size_t index) {
    auto message = ParseMessage<pb::PrimaryDelta>(std::exchange(batch[index].primary_section, {}));
    item_changes[index] = ItemChanges::DecodeDelta(message);
    messages[index].mutable_exclusion_edits()->Swap(message.mutable_exclusion_edits());
  });
  for (size_t index = 0; index < batch.size(); ++index) {
    shard.items->ApplyChanges(std::exchange(item_changes[index], {}), runner);
    shard.exclusions->ApplyDelta(messages[index]);
    shard.exclusions->CommitRound();
    if (batch[index].round <= loader.published_round) {
      shard.items->MarkPublished();
      shard.exclusions->MarkPublished();
    }
    shard.items->ReclaimVersions();
    shard.exclusions->ReclaimVersions();
  }
}

}  // namespace

void ApplyUserSections(std::span<LoadedDelta> batch, uint64_t oldest_round, uint64_t published_round,
                       UserShard& users) {
  for (LoadedDelta& delta : batch) {
    // The shard must merge the versions since the snapshot that precedes the delta, as it did in that round.
    // MarkPublished would keep them, so it comes last.
    const bool is_published = delta.round <= published_round;
    users.BeginRound(delta.round, is_published ? oldest_round : published_round);
    users.ApplyDelta(std::exchange(delta.user_section, {}));
    users.ReclaimVersions(oldest_round);
    if (is_published) users.MarkPublished();
  }
}

Task<> ShardLoader::LoadShard(const pb::RecoveryManifest& manifest, Shard& shard, int* applied_count) const {
  ParallelRunner serial_runner;
  ParallelRunner& runner = pool == Pool::kCompute ? runtime.GetParallelRunner() : serial_runner;
  // If both a read and a job fail, the job's Error must be thrown, because the shard is then unusable.
  std::optional<Error> job_error;
  const std::optional<Error> error =
      co_await CatchError(ReadDeltas(manifest, shard, [&](std::span<LoadedDelta> batch) -> Task<> {
        job_error = co_await CatchError(RunJob(runtime, pool, [&] {
          runner.RunTasks(2, [&](size_t task) {
            if (task == 0 && shard.HasPrimaryState()) ApplyPrimarySections(*this, batch, shard, runner);
            if (task == 1 && shard.users)
              ApplyUserSections(batch, oldest_round, published_round, *shard.users);
          });
        }));
        if (job_error) throw Error(*job_error);
        for (size_t index = 0; applied_count != nullptr && index < batch.size(); ++index)
          *applied_count += index == 0 || batch[index].entry != batch[index - 1].entry;
      }));
  if (error) throw Error(job_error.value_or(*error));
}

Task<> ShardLoader::ReadDeltas(const pb::RecoveryManifest& manifest, const Shard& shard,
                               BatchHandler handle_batch) const {
  auto entry = manifest.entries().begin();
  std::vector<LoadedDelta> read_batch;
  std::vector<LoadedDelta> applied_batch;
  bool is_applying = false;
  // Each batch waits for a thread, so a batch keeps growing while the previous one is applied.
  const auto read_next_batch = [&]() -> Task<> {
    size_t byte_count = 0;
    const auto has_next_delta = [&] {
      return entry != manifest.entries().end() &&
             (read_batch.empty() ||
              byte_count + entry->location().segment().size() <= std::max(batch_bytes, kMinBatchBytes));
    };
    while (has_next_delta() && (read_batch.empty() || is_applying)) {
      const size_t first_index = read_batch.size();
      for (; has_next_delta() && read_batch.size() - first_index < kMaxConcurrentDeltaCount; ++entry) {
        byte_count += entry->location().segment().size();
        read_batch.push_back({&*entry, entry->round()});
      }
      co_await ReadSections(*this, shard, std::span(read_batch).subspan(first_index));
    }
  };
  const auto apply_batch = [&]() -> Task<> {
    if (!is_applying) co_return;
    if (std::ranges::any_of(applied_batch,
                            [](const LoadedDelta& delta) { return delta.entry->has_after_round(); }))
      co_await RunJob(runtime, pool, [&] { UnpackDeltaRuns(applied_batch); });
    for (const LoadedDelta& delta : applied_batch) {
      if (read_byte_count != nullptr)
        *read_byte_count += delta.user_section.size() + delta.primary_section.size();
    }
    co_await handle_batch(applied_batch);
    is_applying = false;
  };
  while (entry != manifest.entries().end() || !read_batch.empty()) {
    if (stop.stop_requested())
      throw Error(ErrorCode::kTryAgain, "the load of shard {} was cancelled", shard.index);
    applied_batch = std::exchange(read_batch, {});
    is_applying = !applied_batch.empty();
    co_await RunConcurrently(runtime, 2,
                             [&](size_t task) { return task == 0 ? read_next_batch() : apply_batch(); });
  }
}

}  // namespace snapknn::engine
