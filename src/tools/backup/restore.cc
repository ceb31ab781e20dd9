#include "tools/backup/restore.h"

#include <xxhash.h>

#include <algorithm>
#include <ctime>

#include "base/error.h"
#include "protocol/cluster_config.h"
#include "protocol/time_limits.h"
#include "tools/backup/feed_state.h"
#include "tools/client/snapshot_lease.h"
#include "tools/formats/field_text.h"
#include "tools/import/capacity_check.h"
#include "tools/import/load_run.h"
#include "tools/import/progress_bar.h"
#include "tools/import/snapshot_wait.h"

namespace snapknn::transfer {
namespace {

void CheckSettings(const Manifest& manifest, const pb::ClusterStatus& cluster, bool has_new_vectors) {
  const auto format_settings = [&](uint32_t dimension, uint32_t k, const std::string& metric,
                                   uint64_t window_ms) {
    return (has_new_vectors ? "" : fmt::format("--dimension {} ", dimension)) +
           fmt::format("--k {} --metric {}", k, metric) +
           (window_ms > 0 ? fmt::format(" --window {}ms", window_ms) : "");
  };
  std::string expected = format_settings(manifest.dimension, manifest.k, manifest.metric, manifest.window_ms);
  std::string actual =
      format_settings(cluster.dimension(), cluster.k(), cluster.metric(), cluster.window_ms());
  if (manifest.format_version > 1 && manifest.exclusion_limit != cluster.exclusion_limit()) {
    expected += fmt::format(" --exclusion-limit {}", manifest.exclusion_limit);
    actual += fmt::format(" --exclusion-limit {}", cluster.exclusion_limit());
  }
  if (actual == expected) return;
  throw Error(ErrorCode::kInvalid, "the backup has {}, but the cluster has {}{}", expected, actual,
              has_new_vectors || manifest.dimension == cluster.dimension()
                  ? "; create the cluster with the backup's settings, or accept the others with "
                    "--allow-other-settings"
                  : "; --users and --items take new vectors");
}

// Returns the model that the requests name. The backup's own vectors keep their model, if they have one.
std::string SelectModel(const RestoreOptions& options, const Manifest& manifest,
                        const pb::ClusterStatus& cluster, bool has_new_vectors) {
  if (has_new_vectors || manifest.model.empty() ||
      (cluster.model().empty() && options.allow_other_settings)) {
    client::RequireModel(options.import.send.client, cluster);
  } else if (const auto error = FindModelError("the backup's model", manifest.model, cluster.model())) {
    throw Error(ErrorCode::kInvalid, "{}; {}", error->what(),
                cluster.model().empty() ? "--allow-other-settings accepts that"
                                        : "--users and --items take new vectors");
  }
  return cluster.model();
}

void CheckClusterIsEmpty(const pb::ClusterStatus& cluster) {
  const pb::SnapshotRecord& record = cluster.snapshot();
  const uint64_t pending_count = cluster.last_position() - record.cutoff_position();
  if (record.user_count() == 0 && record.item_count() == 0 && pending_count == 0) return;
  throw Error(ErrorCode::kInvalid,
              "the cluster is not empty: snapshot {} has {} items and {} users, and {} positions follow it",
              record.snapshot(), record.item_count(), record.user_count(), pending_count);
}

// A cutoff time never decreases, so a cluster whose clock has passed that of a replay cannot continue it.
void CheckReplayClock(const Manifest& manifest, const pb::ClusterStatus& cluster, const ImportPlan& plan) {
  if (manifest.time_source == kUnixTime) return;
  const bool has_schedule = cluster.snapshot_interval_ms() > 0;
  constexpr int64_t kMaxClockErrorMs = 60'000;
  const int64_t now_ms =
      cluster.cluster_time_ms() > 0 ? cluster.cluster_time_ms() : std::time(nullptr) * 1000;
  if (has_schedule && manifest.cutoff_time_ms > now_ms + kMaxClockErrorMs &&
      !DescribeInvalidCutoffTime(manifest.cutoff_time_ms, now_ms)) {
    throw Error(
        ErrorCode::kInvalid,
        "the backup has the future cutoff time {}, so the cluster's schedule would expire new items early. "
        "Create the cluster with --snapshot-interval 0, or accept that with --allow-other-settings",
        manifest.cutoff_time_ms);
  }
  const int64_t cutoff_time_ms = cluster.snapshot().cutoff_time_ms();
  const bool is_replay = manifest.time_source == kReplayTime || manifest.cutoff_time_ms < kMinUnixTimeMs;
  const bool expires_items = plan.expired_row_count > 0;
  if (has_schedule ? !(is_replay && expires_items)
                   : cutoff_time_ms <= manifest.cutoff_time_ms || !(is_replay || expires_items))
    return;
  throw Error(
      ErrorCode::kInvalid,
      "the backup {} of a replay at time {}, but the cluster has {}, by which {} of its items have expired. "
      "Create the cluster with --snapshot-interval 0 and take no snapshot, or accept that with "
      "--allow-other-settings",
      is_replay ? "is" : "may be", manifest.cutoff_time_ms,
      has_schedule ? "a schedule on Unix time" : fmt::format("the cutoff time {}", cutoff_time_ms),
      plan.expired_row_count);
}

// Another client may take a snapshot or start a schedule while the rows are sent.
void CheckRestoredTime(const Manifest& manifest, const pb::SnapshotRecord& record) {
  const bool is_replay = manifest.time_source == kReplayTime;
  const bool may_be_expired_replay =
      manifest.time_source == kUnknownTime && record.item_count() < manifest.item_count;
  if (!(is_replay || may_be_expired_replay) || record.cutoff_time_ms() <= manifest.cutoff_time_ms) return;
  throw Error(
      ErrorCode::kInvalid,
      "the backup {} of a replay at time {}, but a snapshot during the restore has advanced the cutoff "
      "time to {}. Restore into a new cluster, or accept that with --allow-other-settings",
      is_replay ? "is" : "may be", manifest.cutoff_time_ms, record.cutoff_time_ms());
}

void CheckOffsetsAreUnused(const client::ClientOptions& connection, const client::SourceOffsets& offsets) {
  if (offsets.empty()) return;
  const client::SnapshotLease lease(connection);
  for (const auto& [name, offset] : lease.GetOffsets()) {
    if (!offsets.contains(name)) continue;
    throw Error(ErrorCode::kInvalid, "the cluster is not empty: the source {} has offset {}",
                formats::QuoteText(name), offset);
  }
}

void VerifyChecksums(const std::filesystem::path& directory, const Manifest& manifest, bool has_new_vectors) {
  std::vector names = {kItemIdsFile, kExpireTimesFile, kUserIdsFile};
  if (!has_new_vectors) names.insert(names.begin(), {kItemVectorsFile, kUserVectorsFile});
  if (manifest.format_version > 1)
    names.insert(names.end(), {kExcludedUserIdsFile, kExcludedItemIdsFile, kOffsetsFile});
  if (manifest.format_version > 3) names.insert(names.end(), {kItemLabelsFile, kUserFiltersFile});
  ProgressBar progress_bar("Verifying", names.size());
  for (const char* name : names) {
    const auto entry = manifest.file_checksums.find(name);
    if (entry == manifest.file_checksums.end()) {
      throw Error(ErrorCode::kInvalid, "{} is an export without --vectors, not a backup", directory.string());
    }
    if (const std::string checksum = ComputeFileChecksum(directory / name); checksum != entry->second) {
      throw Error(ErrorCode::kInvalid, "{} is damaged: its checksum is {}, but the manifest has {}",
                  (directory / name).string(), checksum, entry->second);
    }
    progress_bar.AddProgress(1);
  }
}

ImportInput ListRowFiles(const std::filesystem::path& directory, const Manifest& manifest) {
  ImportInput input{
      .items = {{directory / kItemVectorsFile}, {directory / kItemIdsFile}, {directory / kExpireTimesFile}},
      .users = {{directory / kUserVectorsFile}, {directory / kUserIdsFile}},
      .table = {.has_signed_ids = true},
      .is_restore = true};
  if (manifest.format_version > 3) {
    input.items.labels = {directory / kItemLabelsFile};
    input.users.labels = {directory / kUserFiltersFile};
  }
  return input;
}

void CheckMatch(const RestoreOptions& options, RowKind kind, const BackupColumns::Match& match) {
  if (match.unknown_row_count > 0)
    fmt::print(stderr, "note: {} {}s are skipped, because the backup lacks their IDs\n",
               match.unknown_row_count, GetKindName(kind));
  if (match.missing_id_count == 0) return;
  const std::string text = fmt::format(
      "{0} {1}s of the backup have no vector in --{1}s; the first has ID {2}", match.missing_id_count,
      GetKindName(kind),
      options.import.input.table.has_signed_ids ? std::to_string(static_cast<int64_t>(match.first_missing_id))
                                                : std::to_string(match.first_missing_id));
  if (!options.drops_missing_rows)
    throw Error(ErrorCode::kInvalid, "{}. Add their vectors, or leave them out with --drop-missing", text);
  fmt::print(stderr, "warning: {}. They are left out\n", text);
}

// An array in the order of the backup cannot be told from one in the order of the IDs.
void CheckSourcesHaveIds(const ImportPlan& plan, const std::filesystem::path& directory) {
  for (const RowSource& source : plan.sources) {
    if (source.has_ids) continue;
    throw Error(ErrorCode::kInvalid,
                "{0} has no IDs. Pass --{1}-ids, such as {2} if it has the order of the backup, or "
                "--row-indices-as-ids if row i is the vector of the {1} with ID i",
                source.name, GetKindName(source.kind),
                (directory / (source.kind == RowKind::kItem ? kItemIdsFile : kUserIdsFile)).string());
  }
}

// Returns the plan that sends the rows of the options' files with the other columns of `backup_files`.
ImportPlan PlanNewVectors(const RestoreOptions& options, const Manifest& manifest,
                          const ImportInput& backup_files, const pb::ClusterStatus& cluster) {
  uint64_t content_hash = 0;
  for (const auto& [name, checksum] : manifest.file_checksums)
    content_hash = XXH3_64bits_withSeed(checksum.data(), checksum.size(), content_hash);
  ImportOptions import = options.import;
  import.input.joined_backup = std::make_shared<JoinedBackup>(
      JoinedBackup{{RowKind::kItem, backup_files.items}, {RowKind::kUser, backup_files.users}, content_hash});
  ImportPlan plan = CheckInput(import, cluster);
  if (!options.uses_row_indices) CheckSourcesHaveIds(plan, options.directory);
  CheckMatch(options, RowKind::kItem, plan.item_match);
  CheckMatch(options, RowKind::kUser, plan.user_match);
  return plan;
}

// Returns the request for a snapshot at `cutoff_time_ms` that has the time source of the backup's snapshot.
pb::SnapshotRequest CreateSnapshotRequest(const Manifest& manifest, int64_t cutoff_time_ms) {
  pb::SnapshotRequest request;
  if (manifest.time_source == kUnknownTime)
    return request;  // KEEPTIME repeats the time that ADVANCE has set.
  request.set_cutoff_time_ms(cutoff_time_ms);
  request.set_is_unix_time(manifest.time_source == kUnixTime);
  return request;
}

// Without a schedule, the restored snapshot has the backup's cutoff time, and readers may have seen a later
// one. A backup with cutoff time 0 is not on Unix time yet, because the items of a replay may follow its
// users.
void PublishAtUnixTime(const Manifest& manifest, client::Client& client,
                       const client::ClientOptions& options) {
  if (manifest.time_source != kUnixTime || manifest.cutoff_time_ms < kMinUnixTimeMs) return;
  if (client.GetStatus().snapshot_interval_ms() > 0) return;
  PrintPublication(RunWithReports(options, [&] { return client.TakeSnapshot({}); }));
}

}  // namespace

pb::AdminRequest::Advance ComputeAdvance(const Manifest& manifest, int64_t now_ms) {
  // The numbers of every cluster stay below these multiples of the Unix time, whichever backup it came from.
  // Only KNN.ADMIN ADVANCE can take them higher.
  const uint64_t elapsed_ms = std::max<int64_t>(now_ms - manifest.export_time_ms, 1);
  pb::AdminRequest::Advance advance;
  advance.set_snapshot(std::max<uint64_t>(now_ms, manifest.last_snapshot + elapsed_ms));
  advance.set_position(std::max<uint64_t>(now_ms * 1000, manifest.last_position + elapsed_ms * 1000));
  // A backup of version 1 may have a cutoff time in the wrong unit, which a cluster refuses.
  advance.set_cutoff_time_ms(
      DescribeInvalidCutoffTime(manifest.cutoff_time_ms, now_ms) ? now_ms : manifest.cutoff_time_ms);
  return advance;
}

void RunRestore(const RestoreOptions& options) {
  Manifest manifest = ReadManifest(options.directory);
  SendOptions send = options.import.send;
  const bool has_new_vectors =
      !options.import.input.items.vectors.empty() || !options.import.input.users.vectors.empty();
  client::Client client(send.client);
  client.CheckEndpoints();
  const pb::ClusterStatus cluster = client.GetStatus();
  if (!options.allow_other_settings) CheckSettings(manifest, cluster, has_new_vectors);
  send.client.model = SelectModel(options, manifest, cluster, has_new_vectors);
  if (!exists(send.progress_file)) CheckClusterIsEmpty(cluster);

  VerifyChecksums(options.directory, manifest, has_new_vectors);
  const ImportInput backup_files = ListRowFiles(options.directory, manifest);
  ImportPlan plan = has_new_vectors ? PlanNewVectors(options, manifest, backup_files, cluster)
                                    : CheckInput({.send = send, .input = backup_files}, cluster);
  manifest.item_count -= plan.item_match.missing_id_count;
  const bool has_feed_state = manifest.format_version > 1;
  const client::SourceOffsets offsets =
      has_feed_state ? ReadOffsetsFile(options.directory / kOffsetsFile) : client::SourceOffsets();
  if (has_feed_state) {
    plan.exclusion_batches =
        PlanExclusions(formats::ArrayFile(options.directory / kExcludedUserIdsFile),
                       formats::ArrayFile(options.directory / kExcludedItemIdsFile), send.batch_bytes);
  }
  ImportProgress progress(send.progress_file, cluster.cluster_id(), plan, send.may_resend);
  const auto check_cluster = [&] {
    if (progress.IsResumed()) return;
    CheckClusterIsEmpty(client.GetStatus());
    CheckOffsetsAreUnused(send.client, offsets);
  };
  check_cluster();
  if (!options.allow_other_settings) CheckReplayClock(manifest, cluster, plan);
  CheckCapacity(plan, progress, client.GetStatus());
  if (options.import.is_dry_run) {
    fmt::print("The backup of snapshot {} is intact. Nothing was sent (--dry-run).\n", manifest.snapshot);
    return;
  }

  StartLoadRun(cluster, plan, /*is_restore=*/true, progress, send.client);
  check_cluster();  // An earlier run may have written until now.
  progress.StartRecording();
  pb::AdminRequest request;
  request.mutable_advance();
  client.RunAdminAction(
      request);  // This changes nothing, but waits for a majority, which gives the cluster its time.
  const int64_t now_ms = client.GetStatus().cluster_time_ms();
  if (now_ms == 0)
    throw Error(ErrorCode::kTryAgain,
                "the cluster reports no time: it has no majority, or runs an earlier release");
  *request.mutable_advance() = ComputeAdvance(manifest, now_ms);
  client.RunAdminAction(request);
  SendBatches(plan, send, progress);
  if (has_feed_state) {
    SendExclusions(formats::ArrayFile(options.directory / kExcludedUserIdsFile),
                   formats::ArrayFile(options.directory / kExcludedItemIdsFile), plan.exclusion_batches, send,
                   progress);
    SendOffsets(offsets, send);  // A consumer that sees its offset may rely on all rows before it.
  }
  // The empty write follows all others, and gives even a backup without rows a snapshot with an advanced
  // number.
  if (send.client.load) send.client.load->set_restore_stage(pb::WriteRequest::Load::COMPLETE);
  const pb::SnapshotRecord record =
      WaitForPosition(send.client, client::Client(send.client).SendWrite({}),
                      CreateSnapshotRequest(manifest, request.advance().cutoff_time_ms()));
  PrintPublication(record);
  if (!options.allow_other_settings && cluster.snapshot_interval_ms() == 0)
    CheckRestoredTime(manifest, record);
  PublishAtUnixTime(manifest, client, send.client);
  progress.RemoveFile();
}

}  // namespace snapknn::transfer
