#include "tools/transfer/restore.h"

#include <absl/time/clock.h>

#include <algorithm>

#include "base/error.h"
#include "tools/transfer/progress_bar.h"

namespace snapknn::transfer {
namespace {

std::string FormatSettings(uint32_t dimension, uint32_t k, const std::string& metric, uint64_t window_ms) {
  return fmt::format("--dimension {} --k {} --metric {}{}", dimension, k, metric,
                     window_ms > 0 ? fmt::format(" --window {}ms", window_ms) : "");
}

void CheckSettings(const Manifest& manifest, const pb::ClusterStatus& cluster) {
  const std::string expected =
      FormatSettings(manifest.dimension, manifest.k, manifest.metric, manifest.window_ms);
  const std::string actual =
      FormatSettings(cluster.dimension(), cluster.k(), cluster.metric(), cluster.window_ms());
  if (actual == expected) return;
  throw Error(ErrorCode::kInvalid, "the backup has {}, but the cluster has {}{}", expected, actual,
              manifest.dimension == cluster.dimension() ? "; --allow-other-settings accepts that" : "");
}

void CheckClusterIsEmpty(const pb::ClusterStatus& cluster) {
  const pb::SnapshotRecord& record = cluster.snapshot();
  const uint64_t pending_count = cluster.last_position() - record.cutoff_position();
  if (record.user_count() == 0 && record.item_count() == 0 && pending_count == 0) return;
  throw Error(ErrorCode::kInvalid,
              "the cluster is not empty: snapshot {} has {} items and {} users, and {} positions follow it",
              record.snapshot(), record.item_count(), record.user_count(), pending_count);
}

// Verifies the checksums of the files.
ImportInput OpenBackup(const std::filesystem::path& directory, const Manifest& manifest) {
  ProgressBar progress_bar("Verifying", 5);
  const auto verify_file = [&](const char* name) {
    const std::filesystem::path path = directory / name;
    const auto entry = manifest.file_checksums.find(name);
    if (entry == manifest.file_checksums.end()) {
      throw Error(ErrorCode::kInvalid, "{} is an export without --vectors, not a backup", directory.string());
    }
    if (const std::string checksum = ComputeFileChecksum(path); checksum != entry->second) {
      throw Error(ErrorCode::kInvalid, "{} is damaged: its checksum is {}, but the manifest has {}",
                  path.string(), checksum, entry->second);
    }
    progress_bar.AddProgress(1);
    return std::vector{path};
  };
  return {.items = {verify_file(kItemVectorsFile), verify_file(kItemIdsFile), verify_file(kExpireTimesFile)},
          .users = {verify_file(kUserVectorsFile), verify_file(kUserIdsFile)}};
}

}  // namespace

pb::AdminRequest::Advance ComputeAdvance(const Manifest& manifest, int64_t now_ms) {
  constexpr int64_t kClockErrorMs = 60'000;
  const uint64_t elapsed_ms = std::max<int64_t>(now_ms - manifest.export_time_ms, 0) + kClockErrorMs;
  pb::AdminRequest::Advance advance;
  advance.set_snapshot(manifest.last_snapshot + elapsed_ms);
  advance.set_position(manifest.last_position + elapsed_ms * 1000);
  advance.set_cutoff_time_ms(manifest.cutoff_time_ms);
  return advance;
}

void RunRestore(const RestoreOptions& options) {
  const Manifest manifest = ReadManifest(options.directory);
  client::Client client(options.send.client);
  const pb::ClusterStatus cluster = client.GetStatus();
  if (!options.allow_other_settings) CheckSettings(manifest, cluster);
  if (!exists(options.send.progress_file)) CheckClusterIsEmpty(cluster);  // Before the slow steps.

  const ImportPlan plan =
      CheckInput(OpenBackup(options.directory, manifest), options.send.batch_bytes, cluster);
  ImportProgress progress(options.send.progress_file, cluster.cluster_id(), plan);
  if (!progress.IsResumed()) CheckClusterIsEmpty(client.GetStatus());
  if (options.is_dry_run) {
    fmt::print("The backup of snapshot {} is intact. Nothing was sent (--dry-run).\n", manifest.snapshot);
    return;
  }

  progress.StartRecording();
  pb::AdminRequest request;
  *request.mutable_advance() = ComputeAdvance(manifest, absl::ToUnixMillis(absl::Now()));
  client.RunAdminAction(request);
  SendBatches(plan, options.send, progress);
  // A backup without rows still needs a snapshot with an advanced number.
  const uint64_t position = plan.batches.empty() ? client.SendWrite({}) : progress.GetLastPosition();
  WaitUntilVisible(options.send.client, position, manifest.cutoff_time_ms);
  progress.RemoveFile();
}

}  // namespace snapknn::transfer
