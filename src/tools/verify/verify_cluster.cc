#include "tools/verify/verify_cluster.h"

#include <algorithm>
#include <atomic>
#include <map>
#include <numeric>
#include <random>

#include "base/bytes.h"
#include "base/error.h"
#include "tools/client/client.h"
#include "tools/verify/list_sample.h"

namespace snapknn::verify {
namespace {

constexpr size_t kSampledShardCount = 64;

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

std::map<uint64_t, std::vector<uint64_t>> GroupExclusionsByUser(const pb::ExportReply& reply) {
  RequireBlobSize("excluded_item_ids", reply.excluded_item_ids(), reply.excluded_user_ids().size());
  std::map<uint64_t, std::vector<uint64_t>> item_ids;
  for (size_t pair = 0; const uint64_t user_id : CopyArray<uint64_t>(reply.excluded_user_ids())) {
    item_ids[user_id].push_back(LoadValue<uint64_t>(reply.excluded_item_ids(), pair++));
  }
  return item_ids;
}

// Returns the byte offset of each list in neighbor_ids and neighbor_scores, followed by their size.
std::vector<size_t> ComputeListOffsets(const pb::ExportReply& reply, size_t user_count) {
  RequireBlobSize("list_lengths", reply.list_lengths(), user_count * sizeof(uint32_t));
  std::vector<size_t> offsets = {0};
  for (const uint32_t length : CopyArray<uint32_t>(reply.list_lengths()))
    offsets.push_back(offsets.back() + length * sizeof(uint64_t));
  RequireBlobSize("neighbor_ids", reply.neighbor_ids(), offsets.back());
  RequireBlobSize("neighbor_scores", reply.neighbor_scores(), offsets.back());
  return offsets;
}

ListSample SampleUsers(client::Client& client, const pb::ClusterStatus& status,
                       const pb::SnapshotRecord& record, const VerifyOptions& options) {
  std::mt19937_64 random(options.seed);
  const size_t vector_bytes = status.dimension() * sizeof(float);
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
    const std::vector<size_t> list_offsets = ComputeListOffsets(reply, user_count);
    std::map<uint64_t, std::vector<uint64_t>> exclusions = GroupExclusionsByUser(reply);
    for (const size_t row : ShuffleIndices(user_count, random)) {
      if (sample.user_ids.size() >= quota) break;
      const auto get_list = [&](std::string_view blob) {
        return blob.substr(list_offsets[row], list_offsets[row + 1] - list_offsets[row]);
      };
      sample.user_ids.push_back(LoadValue<uint64_t>(reply.user_ids(), row));
      AppendArray(sample.user_vectors,
                  std::string_view(reply.user_vectors()).substr(row * vector_bytes, vector_bytes));
      sample.lists.push_back({CopyArray<uint64_t>(get_list(reply.neighbor_ids())),
                              CopyArray<double>(get_list(reply.neighbor_scores()))});
      sample.excluded_item_ids.push_back(std::move(exclusions[sample.user_ids.back()]));
    }
  }
  return sample;
}

}  // namespace

VerifyResult VerifyCluster(const client::ClientOptions& connection, const VerifyOptions& options,
                           ParallelRunner& runner) {
  client::Client client(connection);
  const pb::ClusterStatus status = client.GetStatus();
  const pb::SnapshotRecord record = client.PinSnapshot().record;
  const ListSample sample = SampleUsers(client, status, record, options);

  BruteForce expected({status.dimension(), ParseMetric(status.metric())}, status.k(), sample.user_vectors,
                      sample.excluded_item_ids);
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
