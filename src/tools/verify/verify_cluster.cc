#include "tools/verify/verify_cluster.h"

#include <algorithm>
#include <atomic>
#include <map>
#include <numeric>
#include <random>
#include <set>
#include <thread>

#include "base/bytes.h"
#include "base/error.h"
#include "tools/client/snapshot_lease.h"
#include "tools/import/snapshot_wait.h"
#include "tools/verify/list_sample.h"

namespace snapknn::verify {
namespace {

constexpr size_t kSampledShardCount = 64;
// A node loads one shard at a time, so further requests would only wait.
constexpr size_t kConnectionsPerEndpoint = 4;
// One task scores this many items of a page.
constexpr size_t kTaskItemCount = 1024;

// Returns the record of a snapshot that contains every write acknowledged before the call. It takes no
// snapshot, because without a schedule the application decides which writes become visible together.
pb::SnapshotRecord WaitForAcknowledgedWrites(client::Client& client) {
  constexpr std::chrono::milliseconds kPollPeriod{200};
  // A cluster is not idle for this long between a cutoff and its publication.
  constexpr std::chrono::seconds kIdleTimeout{2};
  pb::ClusterStatus status = client.GetStatus();
  const uint64_t position = status.last_position();
  for (std::chrono::milliseconds idle_duration{}; status.snapshot().cutoff_position() < position;) {
    if (status.snapshot_interval_ms() == 0 && status.phase() == "idle") idle_duration += kPollPeriod;
    if (idle_duration > kIdleTimeout) {
      throw Error(ErrorCode::kInvalid,
                  "snapshot {} lacks the acknowledged writes at positions {} to {}, and no snapshot is "
                  "scheduled: take one with KNN.SNAPSHOT, and run verify again",
                  status.snapshot().snapshot(), status.snapshot().cutoff_position() + 1, position);
    }
    std::this_thread::sleep_for(kPollPeriod);
    status = client.GetStatus();
  }
  return status.snapshot();
}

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

// Adds random users of `page` until the sample has `quota` users. It skips `skipped_ids`.
void SamplePage(const pb::ExportReply& page, size_t vector_bytes, size_t quota, std::mt19937_64& random,
                const std::set<uint64_t>& skipped_ids, ListSample& sample) {
  const size_t user_count = page.user_ids().size() / sizeof(uint64_t);
  RequireBlobSize("user_vectors", page.user_vectors(), user_count * vector_bytes);
  const std::vector<size_t> list_offsets = ComputeListOffsets(page, user_count);
  std::map<uint64_t, std::vector<uint64_t>> exclusions = GroupExclusionsByUser(page);
  for (const size_t row : ShuffleIndices(user_count, random)) {
    if (sample.user_ids.size() >= quota) break;
    if (skipped_ids.contains(LoadValue<uint64_t>(page.user_ids(), row))) continue;
    const auto get_list = [&](std::string_view blob) {
      return blob.substr(list_offsets[row], list_offsets[row + 1] - list_offsets[row]);
    };
    sample.user_ids.push_back(LoadValue<uint64_t>(page.user_ids(), row));
    AppendArray(sample.user_vectors,
                std::string_view(page.user_vectors()).substr(row * vector_bytes, vector_bytes));
    sample.lists.push_back({CopyArray<uint64_t>(get_list(page.neighbor_ids())),
                            CopyArray<double>(get_list(page.neighbor_scores()))});
    sample.excluded_item_ids.push_back(std::move(exclusions[sample.user_ids.back()]));
    sample.filters.emplace_back(GetUserFilters(page).GetRow(row));
  }
}

ListSample SampleUsers(client::Client& client, const pb::ClusterStatus& status,
                       const client::SnapshotLease& lease, const VerifyOptions& options) {
  const pb::SnapshotRecord& record = lease.GetRecord();
  std::mt19937_64 random(options.seed);
  const size_t vector_bytes = status.dimension() * sizeof(float);
  const size_t planned_shard_count = std::min<size_t>(kSampledShardCount, status.shard_count());
  ListSample sample{.snapshot = record.snapshot()};
  pb::ExportRequest request;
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
    // A cursor is a 32-bit hash, so it tells which share of the shard has been read. The random offset gives
    // every page the same chance per user.
    const size_t first_count = sample.user_ids.size();
    const double offset = std::uniform_real_distribution<double>()(random);
    lease.ReadPages(client, request, [&](const pb::ExportReply& page) {
      const bool takes_all = page.next_cursor() == 0 || options.sample_size >= record.user_count();
      const double share = page.next_cursor() / 0x1p32;
      SamplePage(
          page, vector_bytes,
          takes_all ? quota : first_count + static_cast<size_t>((quota - first_count) * share + offset),
          random, /*skipped_ids=*/{}, sample);
    });
  }
  // If the last shards had too few users, a second pass adds users that the quotas left out.
  const size_t expected_count = std::min<uint64_t>(options.sample_size, record.user_count());
  const std::set<uint64_t> sampled_ids(sample.user_ids.begin(), sample.user_ids.end());
  for (const size_t shard : ShuffleIndices(status.shard_count(), random)) {
    if (sample.user_ids.size() >= expected_count) break;
    request.set_shard(shard);
    lease.ReadPages(client, request, [&](const pb::ExportReply& page) {
      SamplePage(page, vector_bytes, expected_count, random, sampled_ids, sample);
    });
  }
  return sample;
}

}  // namespace

VerifyResult VerifyCluster(const client::ClientOptions& connection, const VerifyOptions& options,
                           ParallelRunner& runner) {
  client::Client client(connection);
  transfer::RunWithReports(connection, [&] { return WaitForAcknowledgedWrites(client); });
  const pb::ClusterStatus status = client.GetStatus();
  const client::SnapshotLease lease(connection);
  const pb::SnapshotRecord& record = lease.GetRecord();
  const ListSample sample = SampleUsers(client, status, lease, options);

  BruteForce expected({status.dimension(), ParseMetric(status.metric())}, status.k(), sample.user_vectors,
                      sample.excluded_item_ids, sample.filters);
  std::atomic<uint64_t> item_count = 0;
  const auto add_items = [&](const pb::ExportReply& page) {
    const std::vector<uint64_t> ids = CopyArray<uint64_t>(page.item_ids());
    RequireBlobSize("item_vectors", page.item_vectors(), ids.size() * status.dimension() * sizeof(float));
    const std::vector<float> vectors = CopyArray<float>(page.item_vectors());
    runner.VisitRanges(ids.size(), kTaskItemCount, [&](size_t first, size_t end) {
      expected.AddItems(
          std::span(ids).subspan(first, end - first),
          std::span(vectors).subspan(first * status.dimension(), (end - first) * status.dimension()),
          GetItemLabels(page), first);
    });
    item_count += ids.size();
  };
  std::atomic<uint32_t> next_shard = 0;
  runner.RunTasks(kConnectionsPerEndpoint * connection.endpoints.size(), [&](size_t task) {
    client::Client task_client(client::RotateEndpoints(connection, task));
    pb::ExportRequest request;
    request.set_with_items(true);
    for (uint32_t shard = 0; (shard = next_shard++) < status.shard_count();) {
      request.set_shard(shard);
      lease.ReadPages(task_client, request, add_items);
    }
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
