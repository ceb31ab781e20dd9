#include "tools/transfer/export.h"

#include <absl/time/clock.h>

#include <algorithm>
#include <deque>
#include <future>

#include "base/directories.h"
#include "base/error.h"
#include "tools/client/client.h"
#include "tools/transfer/export_files.h"
#include "tools/transfer/manifest.h"
#include "tools/transfer/progress_bar.h"
#include "tools/transfer/snapshot_wait.h"

namespace snapknn::transfer {
namespace {

Manifest CreateManifest(const pb::ClusterStatus& cluster, const pb::SnapshotRecord& record) {
  return {.dimension = cluster.dimension(),
          .k = cluster.k(),
          .metric = cluster.metric(),
          .window_ms = cluster.window_ms(),
          .exclusion_limit = cluster.exclusion_limit(),
          .snapshot = record.snapshot(),
          .cutoff_position = record.cutoff_position(),
          .cutoff_time_ms = record.cutoff_time_ms(),
          .time_source = record.time_source(),
          .user_count = record.user_count(),
          .item_count = record.item_count(),
          .export_time_ms = absl::ToUnixMillis(absl::Now()),
          .last_snapshot = std::max(cluster.snapshot().snapshot(), record.snapshot()),
          .last_position = std::max(cluster.last_position(), record.cutoff_position())};
}

// Appends the shards in index order, so that the files do not depend on timing.
void CopyShards(const ExportOptions& options, uint64_t snapshot, uint32_t shard_count, ExportFiles& files) {
  pb::ExportRequest request;
  request.set_snapshot(snapshot);
  request.set_with_lists(options.list_format != ListFormat::kNone);
  request.set_with_users(options.with_vectors);
  request.set_with_items(options.with_vectors);

  std::vector<client::Client> clients = client::CreateClients(options.client, options.connection_count);
  ProgressBar progress_bar("Exporting", shard_count);
  std::deque<std::future<pb::ExportReply>> pending_shards;
  for (uint32_t next_shard = 0; next_shard < shard_count || !pending_shards.empty();) {
    for (; next_shard < shard_count && pending_shards.size() < clients.size(); ++next_shard) {
      request.set_shard(next_shard);
      pending_shards.push_back(std::async(std::launch::async, &client::Client::ExportShard,
                                          &clients[next_shard % clients.size()], request));
    }
    files.AppendShard(pending_shards.front().get());
    pending_shards.pop_front();
    progress_bar.AddProgress(1);
  }
}

}  // namespace

void RunExport(const ExportOptions& options) {
  if (exists(options.directory) && !(is_directory(options.directory) && is_empty(options.directory))) {
    throw Error(ErrorCode::kInvalid, "--directory {} exists and is not an empty directory",
                options.directory.string());
  }
  client::Client client(options.client);
  client.CheckEndpoints();
  if (options.covers_acknowledged_writes && !options.snapshot) PublishAcknowledgedWrites(options.client);
  const pb::ClusterStatus cluster = client.GetStatus();
  if (options.snapshot > cluster.snapshot().snapshot()) {
    throw Error(ErrorCode::kInvalid, "--snapshot {} is not published; the newest snapshot is {}",
                *options.snapshot, cluster.snapshot().snapshot());
  }
  const auto [record, offsets] = client.PinSnapshot(options.snapshot);

  CreateDurableDirectory(options.directory);
  ExportFiles files(options, CreateManifest(cluster, record), offsets);
  CopyShards(options, record.snapshot(), cluster.shard_count(), files);
  files.Commit();

  fmt::print("Wrote snapshot {}, with {} items and {} users, to {}.\n", record.snapshot(),
             record.item_count(), record.user_count(), options.directory.string());
  if (cluster.last_position() > record.cutoff_position()) {
    fmt::print(stderr, "note: the writes at positions {} to {} are newer than this snapshot\n",
               record.cutoff_position() + 1, cluster.last_position());
  }
}

}  // namespace snapknn::transfer
