#include "engine/shard_loader.h"

#include <algorithm>

#include "engine/delta_run.h"
#include "engine/pending_segment.h"
#include "protocol/records.h"

namespace snapknn::engine {
namespace {

constexpr size_t kMaxBatchDeltaCount = 32;
// Smaller batches would only add round trips.
constexpr size_t kMinBatchBytes = 1 << 20;

void ApplyUserSections(const ShardLoader& loader, std::span<LoadedDelta> batch, UserShard& users) {
  for (LoadedDelta& delta : batch) {
    users.BeginRound(delta.round, loader.published_round);
    users.ApplyDelta(std::exchange(delta.user_section, {}));
    if (delta.round <= loader.published_round) users.MarkPublished();
    users.ReclaimVersions(loader.oldest_round);
  }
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

Task<> ShardLoader::LoadShard(const pb::RecoveryManifest& manifest, Shard& shard, int* applied_count) const {
  ParallelRunner serial_runner;
  ParallelRunner& runner = pool == Pool::kCompute ? runtime.GetParallelRunner() : serial_runner;
  // If both a read and a job fail, the job's Error must be thrown, because the shard is then unusable.
  std::optional<Error> job_error;
  const std::optional<Error> error =
      co_await CatchError(ReadDeltas(manifest, shard, [&](std::span<LoadedDelta> batch) -> Task<> {
        job_error = co_await CatchError(RunJob(runtime, pool, [&] {
          runner.RunTasks(2, [&](size_t task) {
            if (task == 0 && shard.IsPrimary()) ApplyPrimarySections(*this, batch, shard, runner);
            if (task == 1 && shard.users) ApplyUserSections(*this, batch, *shard.users);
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
  std::vector<LoadedDelta> read_batch;
  for (auto entry = manifest.entries().begin(); entry != manifest.entries().end() || !read_batch.empty();) {
    if (stop.stop_requested())
      throw Error(ErrorCode::kTryAgain, "the load of shard {} was cancelled", shard.index);
    std::vector<LoadedDelta> applied_batch = std::exchange(read_batch, {});
    for (const LoadedDelta& delta : applied_batch) {
      if (read_byte_count != nullptr)
        *read_byte_count += delta.user_section.size() + delta.primary_section.size();
    }
    for (size_t byte_count = 0; entry != manifest.entries().end() && read_batch.size() < kMaxBatchDeltaCount;
         ++entry) {
      byte_count += entry->location().segment().size();
      if (byte_count > std::max(batch_bytes, kMinBatchBytes) && !read_batch.empty()) break;
      read_batch.push_back({&*entry, entry->round()});
    }
    // Each delta has two reads. The last task applies the previous batch meanwhile.
    co_await RunConcurrently(
        runtime, 2 * read_batch.size() + !applied_batch.empty(), [&](size_t task) -> Task<> {
          if (task == 2 * read_batch.size()) co_return co_await handle_batch(applied_batch);
          LoadedDelta& delta = read_batch[task / 2];
          const pb::SegmentLocation& location = delta.entry->location();
          if (task % 2 == 0 && shard.users)
            delta.user_section =
                co_await client.ReadSegment(location, GetUserSection(shard.index), stop, priority);
          if (task % 2 == 1 && shard.IsPrimary())
            delta.primary_section =
                co_await client.ReadSegment(location, GetPrimarySection(shard.index), stop, priority);
        });
    if (std::ranges::any_of(read_batch,
                            [](const LoadedDelta& delta) { return delta.entry->has_after_round(); }))
      co_await RunJob(runtime, pool, [&] { UnpackDeltaRuns(read_batch); });
  }
}

}  // namespace snapknn::engine
