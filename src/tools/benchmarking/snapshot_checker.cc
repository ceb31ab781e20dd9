#include "tools/benchmarking/snapshot_checker.h"

#include <absl/container/btree_set.h>

#include <algorithm>

#include "base/error.h"
#include "tools/benchmarking/change_generator.h"
#include "tools/verify/brute_force.h"
#include "tools/verify/reference_score.h"

namespace snapknn::benchmarking {
namespace {

constexpr size_t kUsersPerLookup = 256;  // Small, so that the measured lookups do not queue behind it.
constexpr size_t kCandidateBatchSize = 4096;
constexpr size_t kMaxCandidatesPerSampledUser = 300;
constexpr size_t kMaxTestedInserts = 100'000;
constexpr size_t kInsertsPerTask = 4096;

}  // namespace

std::vector<client::UserList> ReadLists(client::Client& client, std::span<const uint64_t> user_ids,
                                        std::optional<uint64_t> snapshot) {
  std::vector<client::UserList> lists;
  while (lists.size() < user_ids.size()) {
    const auto batch =
        user_ids.subspan(lists.size(), std::min(kUsersPerLookup, user_ids.size() - lists.size()));
    client::NeighborLists reply = client.GetLists(batch, snapshot);
    for (std::optional<client::UserList>& list : reply.lists) {
      if (!list) {
        throw Error(ErrorCode::kInvalid, "user {} is absent from snapshot {}", user_ids[lists.size()],
                    reply.snapshot);
      }
      lists.push_back(std::move(*list));
    }
  }
  return lists;
}

SnapshotChecker::SnapshotChecker(const Dataset& dataset, const BenchOptions& options,
                                 const WorkloadSize& size, const ClusterConfig& config,
                                 ParallelRunner& runner)
    : dataset_(dataset),
      config_(config),
      sample_directory_(options.sample_directory),
      sample_size_(std::min<uint64_t>(options.sample_size, size.user_count)),
      runner_(runner),
      random_(options.seed),
      items_(size.item_count),
      user_versions_(size.user_count) {}

void SnapshotChecker::ApplyChange(const Change& change) {
  items_.ApplyChange(change);
  for (const auto [user_id, version] : change.user_updates)
    (user_id < user_versions_.size() ? user_versions_[user_id] : added_users_[user_id]) = version;
  for (const uint64_t user_id : change.deleted_user_ids) added_users_.erase(user_id);
  for (const auto [user_id, item_id] : change.exclusions) {
    std::vector<uint64_t>& item_ids = excluded_item_ids_[user_id];
    std::erase(item_ids, item_id);
    item_ids.push_back(item_id);
    if (item_ids.size() > config_.exclusion_limit) item_ids.erase(item_ids.begin());
  }
}

void SnapshotChecker::AdvanceSnapshot(const pb::SnapshotRecord& record) {
  snapshot_ = record.snapshot();
  const uint64_t user_count = user_versions_.size() + added_users_.size();
  if (record.item_count() != items_.GetItemCount() || record.user_count() != user_count) {
    throw Error(ErrorCode::kInvalid, "snapshot {} has {} items and {} users, but must have {} and {}",
                snapshot_, record.item_count(), record.user_count(), items_.GetItemCount(), user_count);
  }
}

std::optional<SampleStatistics> SnapshotChecker::TakeSample(client::Client& client, const Change& change) {
  const uint64_t first_index = random_() % user_versions_.size();
  const uint64_t candidate_count =
      std::min(user_versions_.size(), kMaxCandidatesPerSampledUser * sample_size_);
  const size_t changed_count = sample_size_ / 2;
  try {
    SampleStatistics statistics = EstimateShares(client, ListUsers(first_index, kCandidateBatchSize));

    absl::btree_set<uint64_t> sampled_ids;
    const auto add_written_users = [&](const auto& rows) {
      const size_t count = std::min(rows.size(), changed_count / 4);
      for (size_t index = 0; index < count; ++index) {
        const uint64_t user_id = rows[rows.size() * index / count].user_id;
        if (user_id < user_versions_.size() || added_users_.contains(user_id)) sampled_ids.insert(user_id);
      }
    };
    add_written_users(change.user_updates);
    add_written_users(change.exclusions);
    try {
      for (uint64_t offset = 0; offset < candidate_count && sampled_ids.size() < changed_count;
           offset += kCandidateBatchSize) {
        const std::vector<uint64_t> candidates = ListUsers(first_index + offset, kCandidateBatchSize);
        for (const uint64_t user_id : SelectChangedUsers(client, candidates, change.inserts)) {
          if (sampled_ids.size() < changed_count) sampled_ids.insert(user_id);
        }
      }
    } catch (const Error& error) {
      // The previous snapshot is displaced one interval before this one, so the users found so far suffice.
      if (error.GetCode() != ErrorCode::kGone) throw;
    }
    statistics.changed_user_count = sampled_ids.size();
    while (sampled_ids.size() < sample_size_) sampled_ids.insert(random_() % user_versions_.size());
    statistics.user_count = sampled_ids.size();

    const std::vector<uint64_t> user_ids(sampled_ids.begin(), sampled_ids.end());
    Sample sample{snapshot_, config_.space.metric, config_.k, dataset_.GetSettings(), items_.ListRanges()};
    for (client::UserList& list : ReadLists(client, user_ids, snapshot_)) {
      const uint64_t user_id = user_ids[sample.users.size()];
      sample.users.push_back({GetUser(user_id), excluded_item_ids_[user_id], std::move(list)});
    }
    ++sample_count_;
    if (sample_directory_.empty()) {
      pending_samples_.push_back(std::move(sample));
    } else {
      WriteSampleFile(sample, sample_directory_ / fmt::format("snapshot-{}.json", sample.snapshot));
    }
    return statistics;
  } catch (const Error& error) {
    if (error.GetCode() != ErrorCode::kGone) throw;
    return std::nullopt;
  }
}

SampleStatistics SnapshotChecker::EstimateShares(client::Client& client,
                                                 std::span<const uint64_t> user_ids) const {
  const std::vector<client::UserList> old_lists = ReadLists(client, user_ids, snapshot_ - 1);
  const std::vector<client::UserList> lists = ReadLists(client, user_ids, snapshot_);
  const double weight = 1 / static_cast<double>(user_ids.size());
  SampleStatistics statistics;
  for (size_t index = 0; index < lists.size(); ++index) {
    if (lists[index] != old_lists[index]) statistics.changed_user_share += weight;
    if (HasLostNeighbor(old_lists[index])) statistics.lost_neighbor_user_share += weight;
    if (std::ranges::any_of(lists[index].item_ids, IsViralItem)) statistics.viral_user_share += weight;
    if (!lists[index].scores.empty()) statistics.mean_last_score += weight * lists[index].scores.back();
  }
  return statistics;
}

// Predicts from the previous lists, so that it also selects a user whose list the cluster failed to change.
std::vector<uint64_t> SnapshotChecker::SelectChangedUsers(client::Client& client,
                                                          std::span<const uint64_t> user_ids,
                                                          std::span<const ItemInsert> inserts) const {
  const std::vector<client::UserList> old_lists = ReadLists(client, user_ids, snapshot_ - 1);
  verify::BruteForce best_inserts(config_.space, 1, ReadUsers(user_ids), /*excluded_item_ids=*/{},
                                  dataset_.GetLabelSource().CreateFilters(user_ids));
  inserts = inserts.last(std::min(inserts.size(), kMaxTestedInserts));
  runner_.RunTasks((inserts.size() + kInsertsPerTask - 1) / kInsertsPerTask, [&](size_t task) {
    std::vector<uint64_t> item_ids;
    const size_t end = std::min(inserts.size(), (task + 1) * kInsertsPerTask);
    for (size_t index = task * kInsertsPerTask; index < end; ++index)
      item_ids.push_back(inserts[index].item_id);
    best_inserts.AddItems(item_ids, dataset_.ReadItems(item_ids),
                          dataset_.GetLabelSource().CreateLabels(item_ids).GetColumn());
  });

  std::vector<uint64_t> changed_ids;
  for (size_t index = 0; index < user_ids.size(); ++index) {
    const std::vector<double>& old_scores = old_lists[index].scores;
    const std::vector<double> new_scores = best_inserts.GetList(index).scores;
    const bool has_gained_neighbor =
        !new_scores.empty() &&
        (old_scores.size() < config_.k || verify::GetRankKey(config_.space.metric, new_scores.front()) <=
                                              verify::GetRankKey(config_.space.metric, old_scores.back()));
    if (has_gained_neighbor || HasLostNeighbor(old_lists[index])) changed_ids.push_back(user_ids[index]);
  }
  return changed_ids;
}

void SnapshotChecker::FinishSamples() {
  if (sample_size_ > 0 && std::exchange(sample_count_, 0) == 0) {
    throw Error(ErrorCode::kInvalid,
                "no list was verified, because every sampled snapshot was displaced before it was read; "
                "raise --snapshot-interval, lower --verify-every, or pass --sample-size 0");
  }
  VerifySamples(std::exchange(pending_samples_, {}), runner_);
}

bool SnapshotChecker::HasLostNeighbor(const client::UserList& list) const {
  return !std::ranges::all_of(list.item_ids,
                              [this](uint64_t item_id) { return items_.ContainsItem(item_id); });
}

std::vector<uint64_t> SnapshotChecker::ListUsers(uint64_t first_index, uint64_t count) const {
  std::vector<uint64_t> user_ids(std::min(count, user_versions_.size()));
  for (uint64_t& user_id : user_ids) user_id = GetScatteredUser(first_index++, user_versions_.size());
  return user_ids;
}

UserUpdate SnapshotChecker::GetUser(uint64_t user_id) const {
  return {user_id, user_id < user_versions_.size() ? user_versions_[user_id] : added_users_.at(user_id)};
}

std::vector<float> SnapshotChecker::ReadUsers(std::span<const uint64_t> user_ids) const {
  std::vector<UserUpdate> users;
  for (const uint64_t user_id : user_ids) users.push_back(GetUser(user_id));
  return dataset_.ReadUsers(users);
}

}  // namespace snapknn::benchmarking
