#include "tools/backup/export.h"

#include <absl/time/clock.h>

#include <algorithm>
#include <condition_variable>
#include <deque>

#include "base/directories.h"
#include "base/result.h"
#include "tools/backup/export_files.h"
#include "tools/client/snapshot_lease.h"
#include "tools/import/manifest.h"
#include "tools/import/progress_bar.h"
#include "tools/import/snapshot_wait.h"

namespace snapknn::transfer {
namespace {

Manifest CreateManifest(const pb::ClusterStatus& cluster, const pb::SnapshotRecord& record) {
  return {.format_version = cluster.model().empty() ? kManifestVersion : kModelManifestVersion,
          .dimension = cluster.dimension(),
          .k = cluster.k(),
          .metric = cluster.metric(),
          .window_ms = cluster.window_ms(),
          .exclusion_limit = cluster.exclusion_limit(),
          .model = cluster.model(),
          .snapshot = record.snapshot(),
          .cutoff_position = record.cutoff_position(),
          .cutoff_time_ms = record.cutoff_time_ms(),
          .time_source = record.time_source(),
          .user_count = record.user_count(),
          .item_count = record.item_count(),
          // An early time would make a restore skip ahead of later restores.
          .export_time_ms = std::max(cluster.cluster_time_ms(), absl::ToUnixMillis(absl::Now())),
          .last_snapshot = std::max(cluster.snapshot().snapshot(), record.snapshot()),
          .last_position = std::max(cluster.last_position(), record.cutoff_position())};
}

// Reads the pages of one shard on its own thread, a few ahead of their consumer.
class PagePrefetcher {
 public:
  PagePrefetcher(const client::SnapshotLease& lease, client::Client& client, const pb::ExportRequest& request)
      : thread_([this, &lease, &client, request](const std::stop_token& stop) {
          try {
            lease.ReadPages(
                client, request, [&](pb::ExportReply page) { AddPage(std::move(page), stop); }, stop);
          } catch (const Error& error) {
            AddPage(error, stop);
          }
        }) {}

  // Waits for the next page. Throws the Error that has ended the reading.
  pb::ExportReply TakePage() {
    std::unique_lock lock(mutex_);
    changed_.wait(lock, [&] { return !pages_.empty(); });
    pb::ExportReply page = std::move(pages_.front().GetValue());
    pages_.pop_front();
    changed_.notify_all();
    return page;
  }

 private:
  void AddPage(Result<pb::ExportReply> page, const std::stop_token& stop) {
    constexpr size_t kMaxPageCount = 4;
    std::unique_lock lock(mutex_);
    pages_.push_back(std::move(page));
    changed_.notify_all();
    changed_.wait(lock, stop, [&] { return pages_.size() < kMaxPageCount; });
  }

  std::mutex mutex_;
  std::condition_variable_any changed_;
  std::deque<Result<pb::ExportReply>> pages_;
  std::jthread thread_;
};

// Appends the shards in index order, so that the files do not depend on timing. The nodes load the next
// shards meanwhile.
void CopyShards(const ExportOptions& options, const client::SnapshotLease& lease, uint32_t shard_count,
                ExportFiles& files) {
  pb::ExportRequest request;
  request.set_with_lists(options.list_format != ListFormat::kNone);
  request.set_with_users(options.with_vectors);
  request.set_with_items(options.with_vectors);

  std::vector<client::Client> clients = client::CreateClients(options.client, options.connection_count);
  ProgressBar progress_bar("Exporting", shard_count);
  std::deque<PagePrefetcher> pending_shards;
  for (uint32_t next_shard = 0; next_shard < shard_count || !pending_shards.empty();) {
    for (; next_shard < shard_count && pending_shards.size() < clients.size(); ++next_shard) {
      request.set_shard(next_shard);
      pending_shards.emplace_back(lease, clients[next_shard % clients.size()], request);
    }
    for (bool is_last_page = false; !is_last_page;) {
      const pb::ExportReply page = pending_shards.front().TakePage();
      files.AppendPage(page);
      is_last_page = page.next_cursor() == 0;
    }
    pending_shards.pop_front();
    progress_bar.AddProgress(1);
  }
}

// The root of a new ext4 volume has only lost+found.
bool IsUnusedDirectory(const std::filesystem::path& path) {
  return is_directory(path) &&
         std::ranges::all_of(std::filesystem::directory_iterator(path),
                             [](const auto& entry) { return entry.path().filename() == "lost+found"; });
}

}  // namespace

void CheckOutputDirectory(const std::filesystem::path& directory) {
  if (exists(directory) && !IsUnusedDirectory(directory))
    throw Error(ErrorCode::kInvalid, "--directory {} exists and is not an empty directory",
                directory.string());
}

void RunExport(const ExportOptions& options) {
  CheckOutputDirectory(options.directory);
  client::Client client(options.client);
  client.CheckEndpoints();
  if (options.covers_acknowledged_writes && !options.snapshot) PublishAcknowledgedWrites(options.client);
  const pb::ClusterStatus cluster = client.GetStatus();
  if (options.snapshot > cluster.snapshot().snapshot()) {
    throw Error(ErrorCode::kInvalid, "--snapshot {} is not published; the newest snapshot is {}",
                *options.snapshot, cluster.snapshot().snapshot());
  }
  const client::SnapshotLease lease(options.client, options.snapshot);
  const pb::SnapshotRecord& record = lease.GetRecord();

  CreateDurableDirectory(options.directory);
  ExportFiles files(options, CreateManifest(cluster, record), lease.GetOffsets());
  CopyShards(options, lease, cluster.shard_count(), files);
  files.Commit();

  fmt::print("Wrote snapshot {}, with {} items and {} users, to {}.\n", record.snapshot(),
             record.item_count(), record.user_count(), options.directory.string());
  if (cluster.last_position() > record.cutoff_position()) {
    fmt::print(stderr, "note: the writes at positions {} to {} are newer than this snapshot\n",
               record.cutoff_position() + 1, cluster.last_position());
  }
}

}  // namespace snapknn::transfer
