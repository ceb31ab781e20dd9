#include "tools/transfer/export.h"

#include <absl/time/clock.h>

#include <algorithm>
#include <deque>
#include <functional>
#include <future>

#include "base/bytes.h"
#include "base/directories.h"
#include "base/error.h"
#include "tools/client/client.h"
#include "tools/formats/npy_writer.h"
#include "tools/transfer/manifest.h"
#include "tools/transfer/progress_bar.h"

namespace snapknn::transfer {
namespace {

// The output files, which receive one shard at a time.
class ExportFiles {
 public:
  ExportFiles(const ExportOptions& options, Manifest manifest)
      : directory_(options.directory), manifest_(std::move(manifest)) {
    using Reply = pb::ExportReply;
    AddColumn<uint64_t>(kUserIdsFile, &Reply::user_ids, &Reply::user_ids);
    if (options.with_lists) {
      const uint64_t list_length = std::min<uint64_t>(manifest_.k, manifest_.item_count);
      AddColumn<uint64_t>(kNeighborIdsFile, &Reply::neighbor_ids, &Reply::user_ids, list_length);
      AddColumn<double>(kNeighborScoresFile, &Reply::neighbor_scores, &Reply::user_ids, list_length);
    }
    if (options.with_vectors) {
      AddColumn<float>(kUserVectorsFile, &Reply::user_vectors, &Reply::user_ids, manifest_.dimension);
      AddColumn<uint64_t>(kItemIdsFile, &Reply::item_ids, &Reply::item_ids);
      AddColumn<float>(kItemVectorsFile, &Reply::item_vectors, &Reply::item_ids, manifest_.dimension);
      AddColumn<int64_t>(kExpireTimesFile, &Reply::expire_times, &Reply::item_ids);
    }
  }

  void AppendShard(const pb::ExportReply& shard) {
    for (const Column& column : columns_) column.append_shard(shard);
  }

  void Commit() {
    for (const Column& column : columns_) {
      column.commit();
      manifest_.file_checksums[column.name] = ComputeFileChecksum(directory_ / column.name);
    }
    WriteManifest(directory_, manifest_);
  }

 private:
  using BlobGetter = const std::string& (pb::ExportReply::*)() const;

  struct Column {
    const char* name;
    std::function<void(const pb::ExportReply&)> append_shard;
    std::function<void()> commit;
  };

  // The column has one row per ID of `get_ids`.
  template <typename T>
  void AddColumn(const char* name, BlobGetter get_values, BlobGetter get_ids,
                 std::optional<uint64_t> column_count = std::nullopt) {
    const auto writer = std::make_shared<formats::NpyWriter<T>>(directory_ / name, column_count);
    const auto append_shard = [=](const pb::ExportReply& shard) {
      writer->AppendRows((shard.*get_ids)().size() / sizeof(uint64_t), CopyArray<T>((shard.*get_values)()));
    };
    const uint64_t expected_count =
        get_ids == &pb::ExportReply::user_ids ? manifest_.user_count : manifest_.item_count;
    const auto commit = [=] {
      if (writer->GetRowCount() != expected_count) {
        throw Error(ErrorCode::kInvalid, "the shards hold {} rows for {}, but the snapshot's record has {}",
                    writer->GetRowCount(), name, expected_count);
      }
      writer->Commit();
    };
    columns_.push_back({name, append_shard, commit});
  }

  std::filesystem::path directory_;
  Manifest manifest_;
  std::vector<Column> columns_;
};

// Returns the record of a snapshot that the cluster now keeps exportable.
pb::SnapshotRecord PinSnapshot(client::Client& client, std::optional<uint64_t> snapshot) {
  constexpr int kMaxAttemptCount = 10;
  for (int attempt = 1;; ++attempt) {
    pb::RecordRequest record_request;
    if (snapshot) record_request.set_snapshot(*snapshot);
    pb::SnapshotRecord record = client.GetRecord(record_request);
    pb::ExportRequest request;
    request.set_snapshot(record.snapshot());
    try {
      client.ExportShard(request);
      return record;
    } catch (const Error& error) {
      if (error.GetCode() != ErrorCode::kGone || snapshot || attempt == kMaxAttemptCount) throw;
    }
  }
}

Manifest CreateManifest(const pb::ClusterStatus& cluster, const pb::SnapshotRecord& record) {
  return {.dimension = cluster.dimension(),
          .k = cluster.k(),
          .metric = cluster.metric(),
          .window_ms = cluster.window_ms(),
          .snapshot = record.snapshot(),
          .cutoff_position = record.cutoff_position(),
          .cutoff_time_ms = record.cutoff_time_ms(),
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
  request.set_with_lists(options.with_lists);
  request.set_with_users(options.with_vectors);
  request.set_with_items(options.with_vectors);

  std::vector<client::Client> clients;
  clients.reserve(options.connection_count);
  for (size_t index = 0; index < options.connection_count; ++index) {
    clients.emplace_back(client::RotateEndpoints(options.client, index));
  }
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
  const pb::ClusterStatus cluster = client.GetStatus();
  if (options.snapshot > cluster.snapshot().snapshot()) {
    throw Error(ErrorCode::kInvalid, "--snapshot {} is not published; the newest snapshot is {}",
                *options.snapshot, cluster.snapshot().snapshot());
  }
  const pb::SnapshotRecord record = PinSnapshot(client, options.snapshot);

  CreateDurableDirectory(options.directory, std::filesystem::perms::all);
  ExportFiles files(options, CreateManifest(cluster, record));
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
