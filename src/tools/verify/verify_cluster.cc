#include "tools/verify/verify_cluster.h"

#include <algorithm>
#include <atomic>
#include <numeric>
#include <random>

#include "base/bytes.h"
#include "base/error.h"
#include "tools/client/client.h"
#include "tools/verify/list_sample.h"

namespace snapknn::verify {
namespace {

constexpr size_t kSampledShardCount = 64;
constexpr int kMaxPinAttempts = 5;

std::vector<size_t> ShuffleIndices(size_t count, std::mt19937_64& random) {
  std::vector<size_t> indices(count);
  std::iota(indices.begin(), indices.end(), 0);
  std::ranges::shuffle(indices, random);
  return indices;
}

void RequireBlobSize(std::string_view name, std::string_view blob, size_t byte_count) {
  if (blob.size() != byte_count) {
    throw Error(ErrorCode::kInvalid, "the exported {} has {} bytes, but must have {}", name, blob.size(),
                byte_count);
  }
}

// Two newer snapshots may be published between reading the record and exporting.
pb::SnapshotRecord PinNewestSnapshot(client::Client& client) {
  for (int attempt = 1;; ++attempt) {
    pb::SnapshotRecord record = client.GetRecord();
    pb::ExportRequest request;
    request.set_snapshot(record.snapshot());
    request.set_with_users(true);
    try {
      client.ExportShard(request);
      return record;
    } catch (const Error& error) {
      if (error.GetCode() != ErrorCode::kGone || attempt == kMaxPinAttempts) throw;
    }
  }
}

ListSample SampleUsers(client::Client& client, const pb::ClusterStatus& status,
                       const pb::SnapshotRecord& record, const VerifyOptions& options) {
  std::mt19937_64 random(options.seed);
  const size_t vector_bytes = status.dimension() * sizeof(float);
  const size_t list_bytes = std::min<uint64_t>(status.k(), record.item_count()) * sizeof(uint64_t);
  const size_t planned_shard_count = std::min<size_t>(kSampledShardCount, status.shard_count());
  ListSample sample{.snapshot = record.snapshot()};
  pb::ExportRequest request;
  request.set_snapshot(record.snapshot());
  request.set_with_users(true);
  request.set_with_lists(true);

  size_t visited_count = 0;
  for (const size_t shard : ShuffleIndices(status.shard_count(), random)) {
    if (sample.user_ids.size() == options.sample_size) break;
    // Later shards make up for those that have too few users.
    const size_t quota =
        options.sample_size >= record.user_count()
            ? options.sample_size
            : options.sample_size * std::min(++visited_count, planned_shard_count) / planned_shard_count;
    request.set_shard(shard);
    const pb::ExportReply reply = client.ExportShard(request);
    const size_t user_count = reply.user_ids().size() / sizeof(uint64_t);
    RequireBlobSize("user_vectors", reply.user_vectors(), user_count * vector_bytes);
    RequireBlobSize("neighbor_ids", reply.neighbor_ids(), user_count * list_bytes);
    RequireBlobSize("neighbor_scores", reply.neighbor_scores(), user_count * list_bytes);
    for (const size_t row : ShuffleIndices(user_count, random)) {
      if (sample.user_ids.size() >= quota) break;
      const auto get_row = [row](std::string_view blob, size_t size) {
        return blob.substr(row * size, size);
      };
      sample.user_ids.push_back(LoadValue<uint64_t>(reply.user_ids(), row));
      AppendArray(sample.user_vectors, get_row(reply.user_vectors(), vector_bytes));
      sample.lists.push_back({CopyArray<uint64_t>(get_row(reply.neighbor_ids(), list_bytes)),
                              CopyArray<double>(get_row(reply.neighbor_scores(), list_bytes))});
    }
  }
  return sample;
}

}  // namespace

VerifyResult VerifyCluster(const client::ClientOptions& connection, const VerifyOptions& options,
                           ParallelRunner& runner) {
  client::Client client(connection);
  const pb::ClusterStatus status = client.GetStatus();
  const pb::SnapshotRecord record = PinNewestSnapshot(client);
  const ListSample sample = SampleUsers(client, status, record, options);

  BruteForce expected({status.dimension(), ParseMetric(status.metric())}, status.k(), sample.user_vectors);
  std::atomic<uint64_t> item_count = 0;
  runner.RunTasks(status.shard_count(), [&](size_t shard) {
    pb::ExportRequest request;
    request.set_snapshot(record.snapshot());
    request.set_shard(shard);
    request.set_with_items(true);
    const pb::ExportReply reply =
        client::Client(client::RotateEndpoints(connection, shard)).ExportShard(request);
    const std::vector<uint64_t> item_ids = CopyArray<uint64_t>(reply.item_ids());
    RequireBlobSize("item_vectors", reply.item_vectors(),
                    item_ids.size() * status.dimension() * sizeof(float));
    expected.AddItems(item_ids, CopyArray<float>(reply.item_vectors()));
    item_count += item_ids.size();
  });

  if (item_count != record.item_count() ||
      sample.user_ids.size() < std::min<uint64_t>(options.sample_size, record.user_count())) {
    throw Error(
        ErrorCode::kInvalid,
        "snapshot {} has item_count {} and user_count {}, but its export has {} items and {} sampled users",
        record.snapshot(), record.item_count(), record.user_count(), item_count.load(),
        sample.user_ids.size());
  }
  CompareLists(sample, expected);
  return {record, sample.user_ids.size()};
}

}  // namespace snapknn::verify
