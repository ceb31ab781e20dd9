#include "coordinator/rounds/replanner.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <cmath>

#include "base/probe.h"
#include "coordinator/placement/partition_owners.h"
#include "coordinator/placement/placement.h"
#include "engine/shard/size_estimates.h"
#include "partition/planner.h"
#include "segments/copy_rule.h"

namespace snapknn::coordinator {
namespace {

constexpr uint64_t kItemGrowthFactor = 4;
constexpr uint64_t kBallGrowthFactor = 16;
constexpr double kMaxSkew = 2;

// Returns the fraction of their user-item pairs that the searches and the matches have scanned, in the newest
// snapshot and since.
double MeasureScanFraction(const ClusterState& state) {
  double scanned_count = 0;
  double pair_count = 0;
  for (const pb::SnapshotRecord* record : {&state.GetPublishedSnapshot().record(), &state.head.totals()}) {
    scanned_count += static_cast<double>(record->scanned_pair_count());
    pair_count += static_cast<double>(record->search_count()) * record->item_count();
    // The items of a load meet no ball.
    if (2 * record->inserted_item_count() < record->item_count())
      pair_count += static_cast<double>(record->inserted_item_count()) * record->user_count();
  }
  return pair_count > 0 ? scanned_count / pair_count : 1;
}

}  // namespace

uint64_t GetBallCount(const pb::Head& head) {
  return head.totals().user_count() - head.pending_search_count();
}

void Replanner::RecordRound(const StepResult& match, uint64_t new_item_count) {
  new_item_count_ += new_item_count;
  for (const auto& [node, reply] : match.replies) {
    matched_pair_counts_[node] += static_cast<double>(reply.counters().record().scanned_pair_count());
  }
}

void Replanner::RecordPartitionSizes(const StepResult& prepare) {
  max_partition_row_count_ = 0;
  for (const auto& [node, reply] : prepare.replies)
    max_partition_row_count_ = std::max(max_partition_row_count_, reply.partition_row_count());
  if (state_.head.pending_search_count() == 0) has_replanned_full_group_ = false;
}

uint64_t Replanner::GetBallSampleSize() const {
  return partition::GetSampleSizes(term_.GetConfig().space,
                                   ListEligibleNodes(state_.topology->GetPlacement()).size(),
                                   term_.GetTuning().max_sample_bytes)
      .ball_count;
}

// Without users, no item is matched and no ball is copied, so every plan is as good as any other.
bool Replanner::ExceedsGrowthThreshold(const pb::SnapshotRecord& gauges) const {
  const pb::Plan& plan = state_.topology->GetPlacement().plan();
  const uint64_t min_count = term_.GetTuning().min_replan_count;
  return gauges.item_count() >= min_count && gauges.user_count() > 0 &&
         (gauges.item_count() >= kItemGrowthFactor * plan.item_count() ||
          gauges.user_count() >= std::max(min_count, kBallGrowthFactor * plan.ball_count()));
}

// A node that is stopping or went down recently is likely to return, and the plan is then as good as before.
bool Replanner::HasRecentlyLostNode() const {
  const auto is_long_down = [&](rpc::NodeId node) { return membership_.IsLongDown(node); };
  return std::ranges::any_of(state_.topology->GetPlacement().members(), &pb::Member::is_evacuating) ||
         !std::ranges::all_of(state_.topology->ListDownNodes(), is_long_down);
}

bool Replanner::HaveNodesChanged() {
  if (std::exchange(checked_epoch_, state_.topology->GetEpoch()) != state_.topology->GetEpoch()) {
    needs_new_regions_ =
        NeedsNewRegions(state_.topology->GetPlacement(), term_.GetTuning().max_direct_node_count);
  }
  return needs_new_regions_;
}

// Drift shows as uneven work. Half a turnover between replans bounds their cost if the skew is inherent.
bool Replanner::HasDrifted() const {
  if (new_item_count_ < std::max(state_.head.totals().item_count() / 2, term_.GetTuning().min_replan_count)) {
    return false;
  }
  double total = 0;
  double maximum = 0;
  for (const auto& [node, pair_count] : matched_pair_counts_) {
    total += pair_count;
    maximum = std::max(maximum, pair_count);
  }
  return maximum * static_cast<double>(matched_pair_counts_.size()) > kMaxSkew * total;
}

// The partitions of a lost node make the memory uneven only until it returns.
bool Replanner::IsMemorySkewed() {
  return !HasRecentlyLostNode() && skew_trigger_.IsPlanDue(term_.GetTime(), capacity_.MeasureMemorySkew(),
                                                           state_.head.totals().item_count(),
                                                           GetBallCount(state_.head), new_item_count_);
}

// The admission of a user cannot know the regions of its ball. One region spreads any balls evenly.
bool Replanner::DoSearchesOverfillGroup() const {
  return state_.head.pending_search_count() > 0 && state_.topology->GetPlacement().plan().groups_size() > 1 &&
         max_partition_row_count_ > capacity_.ComputeMaxPartitionRows(/*tolerance_share=*/1);
}

double Replanner::CountGridCopies() const {
  return std::sqrt(state_.topology->GetLiveNodes().size()) * GetBallCount(state_.head);
}

// New data needs the memory that the plan spent on copies, or wide balls have arrived or nodes have left
// since it was made. The copies' own memory counts as spare, so that one lost node does not tip the balance.
bool Replanner::HasTooManyCopies() const {
  if (term_.GetConfig().region_count != 0 || GetBallCount(state_.head) < term_.GetTuning().min_replan_count)
    return false;
  const double copy_ratio = state_.head.totals().ball_copy_count() / CountGridCopies();
  const bool is_memory_short = GetSpareMemoryBytes() == 0;
  if (copy_ratio <= (is_memory_short ? 1.25 : 2.5)) return false;
  return GetCopiesPerGridSide() > 1.1 * sampled_copies_per_grid_side_ ||
         (may_plan_use_spare_memory_ && is_memory_short);
}

// The planner's sample may underestimate the copies. An attempt is repeated only if something has changed.
bool Replanner::NeedsFewerRegions() const {
  if (DoSearchesOverfillGroup()) return true;
  const pb::Head& head = state_.head;
  const uint64_t min_ball_count = std::min(head.totals().user_count(), term_.GetTuning().min_replan_count);
  if (GetBallCount(head) < std::max<uint64_t>(min_ball_count, 1) || !capacity_.DoBallCopiesExceedMemory())
    return false;
  // Until the next round, the totals are those of the previous plan.
  return head.round().number() > plan_change_round_ &&
         (state_.topology->GetPlacement().plan().groups_size() != oversized_region_count_ ||
          EstimateFutureCopies() > 1.1 * oversized_copy_count_);
}

double Replanner::EstimateFutureCopies() const {
  const pb::SnapshotRecord& totals = state_.head.totals();
  return static_cast<double>(totals.ball_copy_count()) * totals.user_count() /
         std::max<uint64_t>(GetBallCount(state_.head), 1);
}

double Replanner::GetCopiesPerGridSide() const {
  return state_.head.totals().ball_copy_count() / std::sqrt(state_.topology->GetLiveNodes().size());
}

// A new plan can also use the memory of the current plan's additional copies.
uint64_t Replanner::GetSpareMemoryBytes() const {
  const double additional_copy_count =
      std::max(0.0, state_.head.totals().ball_copy_count() - CountGridCopies());
  return std::max(0.0, capacity_.EstimateSpareMemory() +
                           additional_copy_count * partition::GetBallCopyBytes(term_.GetConfig().space));
}

bool Replanner::IsPlanDue() {
  const pb::Head& head = state_.head;
  if (!IsBusy()) is_plan_for_memory_ = false;
  if (!capacity_.DoBallCopiesExceedMemory()) oversized_region_count_ = 0;
  const bool has_ball_sample =
      GetBallCount(head) >= std::min(head.totals().user_count(), GetBallSampleSize());
  return !IsBusy() && (is_requested_ || (ExceedsGrowthThreshold(head.totals()) && has_ball_sample) ||
                       HasDrifted() || NeedsFewerRegions() || IsMemorySkewed() ||
                       ((HaveNodesChanged() || HasTooManyCopies()) && !HasRecentlyLostNode()));
}

Task<Replanner::Sample> Replanner::TakeSample() {
  // The groups are runs of these nodes. One within a single domain could not hold its own standby partitions.
  const pb::Placement& placement = state_.topology->GetPlacement();
  Sample sample{InterleaveDomains(placement, ListEligibleNodes(placement)), state_.head.totals().item_count(),
                GetBallCount(state_.head)};
  const partition::SampleSizes sizes = partition::GetSampleSizes(term_.GetConfig().space, sample.nodes.size(),
                                                                 term_.GetTuning().max_sample_bytes);
  pb::StepRequest request;
  request.mutable_sample()->set_item_share(static_cast<double>(sizes.item_count) /
                                           std::max<uint64_t>(sample.item_count, 1));
  request.mutable_sample()->set_ball_share(static_cast<double>(sizes.ball_count) /
                                           std::max<uint64_t>(sample.ball_count, 1));
  sample.step = co_await steps_.RunStep(request);
  is_requested_ = false;
  // The sample lacks the balls of the pending searches, so it may mislead again. This bounds the attempts.
  if (DoSearchesOverfillGroup() && std::exchange(has_replanned_full_group_, true))
    sample.max_region_count = state_.topology->GetPlacement().plan().groups_size() / 2;
  is_plan_for_memory_ = NeedsFewerRegions();
  if (is_plan_for_memory_) {
    CountProbe("replan_for_memory");
    oversized_region_count_ = state_.topology->GetPlacement().plan().groups_size();
    oversized_copy_count_ = EstimateFutureCopies();
  }
  skew_trigger_.RecordSample(sample.item_count, sample.ball_count, IsMemorySkewed());
  sampled_copies_per_grid_side_ = GetCopiesPerGridSide();
  new_item_count_ = 0;
  matched_pair_counts_.clear();
  co_return sample;
}

Task<> Replanner::ComputePlan(Sample sample) {
  is_computing_ = true;
  partition::PlannerInput input{.space = term_.GetConfig().space,
                                .node_count = static_cast<uint32_t>(sample.nodes.size()),
                                .region_count = term_.GetConfig().region_count,
                                .item_count = sample.item_count,
                                .user_count = state_.head.totals().user_count(),
                                .seed = state_.topology->GetEpoch(),
                                .scan_share = MeasureScanFraction(state_)};
  input.spare_memory_bytes = GetSpareMemoryBytes();
  input.max_ball_copies = capacity_.ComputeMaxBallCopies();
  // The other half of the tolerance is for the error of the sample.
  input.max_node_row_count = capacity_.ComputeMaxPartitionRows(/*tolerance_share=*/0.5);
  input.max_region_count = std::min(sample.max_region_count, capacity_.ComputeMaxRegionCount());
  may_plan_use_spare_memory_ = input.spare_memory_bytes > 0;
  std::vector<uint32_t> group_sizes;
  std::vector<segments::Section> sections(1);
  // The job stays out of the compute pool's queue, where it would delay this node's steps.
  co_await RunJob(term_.GetRuntime(), Pool::kStorage, [&] {
    std::vector<float> item_vectors;
    std::vector<uint64_t> ball_ids;
    std::vector<float> ball_vectors;
    std::vector<Neighbor> ball_bounds;
    size_t item_bytes = 0;
    for (const auto& [node, reply] : sample.step.replies) item_bytes += reply.item_sample().vectors().size();
    item_vectors.reserve(item_bytes / sizeof(float));
    for (const auto& [node, reply] : std::exchange(sample.step.replies, {})) {
      AppendArray(item_vectors, reply.item_sample().vectors());
      AppendArray(ball_ids, reply.ball_sample().ids());
      AppendArray(ball_vectors, reply.ball_sample().vectors());
      AppendArray(ball_bounds, reply.ball_sample().attributes());
    }
    input.item_sample = item_vectors;
    input.ball_sample = {ball_ids, ball_vectors, ball_bounds};
    partition::PlannerOutput output = partition::CreatePlan(input, term_.GetRuntime().GetParallelRunner());
    group_sizes = std::move(output.group_sizes);
    sections[0].contents = output.regions.Serialize();
  });

  pb::Plan plan;
  plan.set_node_count(input.node_count);
  plan.set_item_count(sample.item_count);
  // A full sample of balls also stands for the users that still await their first search.
  const bool is_full_sample =
      sample.ball_count >=
      partition::GetSampleSizes(input.space, input.node_count, term_.GetTuning().max_sample_bytes).ball_count;
  plan.set_ball_count(is_full_sample ? std::max(input.user_count, sample.ball_count) : sample.ball_count);
  for (auto node = sample.nodes.begin(); const uint32_t group_size : group_sizes) {
    plan.add_groups()->mutable_nodes()->Assign(node, node + group_size);
    node += group_size;
  }
  Result<pb::StoredSegment> stored = pb::StoredSegment();
  const GcHold hold = term_.GetGcHolds().HoldGeneration(state_.head.gc_generation());
  if (group_sizes.size() > 1) {
    stored = co_await CatchError(
        segment_client_.WriteSegment(state_.head.gc_generation(), std::move(sections), term_.GetStopToken()));
  }
  if (stored.IsOk()) {
    spdlog::info("planned {} regions on {} nodes for {} items and {} balls", group_sizes.size(),
                 sample.nodes.size(), sample.item_count, sample.ball_count);
    new_plan_.emplace(std::move(plan), std::move(stored.GetValue()));
    region_map_hold_ = hold;
  } else {
    spdlog::warn("cannot store the plan: {}", stored.GetError().what());
    co_await SleepFor(term_.GetRuntime(), term_.GetConfig().failure_timeout, term_.GetStopToken());
  }
  is_computing_ = false;
  term_.GetChangeSignal().NotifyAll();
}

void Replanner::MoveShards(Transaction& transaction, pb::Placement& placement, bool is_move_complete) {
  // Transactions are serialized, so the GC generation cannot advance before this one has committed.
  region_map_hold_.reset();
  if (new_plan_ && new_plan_->second.has_segment() &&
      !(segments::CopyRule(*state_.topology).CanCommit(new_plan_->second) &&
        segments::CopyRule(rpc::Topology(placement)).CanCommit(new_plan_->second))) {
    spdlog::info("planning again, because a node with the region map has left");
    new_plan_.reset();
    RequestPlan();
  }
  if (new_plan_) {
    placement.clear_moving_shard_count();
    auto [plan, stored] = *std::exchange(new_plan_, std::nullopt);
    if (stored.has_segment()) *plan.mutable_region_map() = transaction.AdoptSegment(stored);
    // One region is the same whatever the data, so it keeps its owners.
    const bool is_same = plan.groups_size() == 1 && placement.plan().groups_size() == 1;
    if (is_same) *plan.mutable_groups() = placement.plan().groups();
    plan.set_id(placement.plan().id() + (is_same ? 0 : 1));
    placement.clear_next_plan();
    *(is_same ? placement.mutable_plan() : placement.mutable_next_plan()) = std::move(plan);
  }
  if (!placement.has_next_plan()) return;
  // The initial join waits for the whole move anyway, so one rebuild moves all shards.
  if (!NeedsInitialPlan(state_.head.totals())) {
    if (!is_move_complete) return;
    placement.set_moved_shard_count(placement.moved_shard_count() + placement.moving_shard_count());
    placement.clear_moving_shard_count();
    if (placement.moved_shard_count() < placement.schema().shard_count()) {
      if (placement.moved_shard_count() > 0) CountProbe("partial_plan_move");
      return;
    }
  }
  if (placement.next_plan().id() != placement.plan().id()) CountProbe("replan");
  plan_change_round_ = state_.head.round().number();
  max_partition_row_count_ = 0;
  skew_trigger_.RecordPlanChange(term_.GetTime());
  placement.mutable_plan()->Swap(placement.mutable_next_plan());
  placement.clear_next_plan();
  placement.clear_moved_shard_count();
  placement.clear_moving_shard_count();
}

// The partitions of the moving shards exist twice. Under the same regions, those are only the ones whose
// owner changes. New regions need a share of the memory, so they take several epochs unless the data is
// small.
void Replanner::ChooseMovingShards(pb::Placement& placement) const {
  constexpr uint32_t kMaxEpochCount = 8;
  const uint32_t shard_count = placement.schema().shard_count();
  uint64_t moving_count = placement.moving_shard_count();
  if (!placement.has_next_plan()) {
    moving_count = 0;
  } else if (placement.next_plan().id() == placement.plan().id()) {
    moving_count = shard_count;
  } else if (moving_count == 0) {
    const double shard_bytes =
        engine::EstimatePartitionBytes(term_.GetConfig(), state_.head, placement.next_plan().groups_size()) /
        shard_count;
    const double page_bytes = term_.GetTuning().partition_page_bytes * state_.topology->GetLiveNodes().size();
    moving_count = std::max<uint64_t>((shard_count + kMaxEpochCount - 1) / kMaxEpochCount,
                                      page_bytes / (1 + shard_bytes));
  }
  placement.set_moving_shard_count(
      std::min<uint64_t>(moving_count, shard_count - placement.moved_shard_count()));
}

}  // namespace snapknn::coordinator
