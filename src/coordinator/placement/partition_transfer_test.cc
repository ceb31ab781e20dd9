#include "coordinator/placement/partition_transfer.h"

#include <gmock/gmock.h>

#include "engine/rows/partition_page.h"

namespace snapknn::coordinator::partition_transfer_test {
namespace {

constexpr uint32_t kNodeCount = 4;
constexpr uint32_t kShardCount = 8;
constexpr uint32_t kShardRowCount = 200'000;
constexpr double kPageRowCount = 10'000;

// Node i is the only member of region i, and will be that of region i + 1 under the next plan.
std::shared_ptr<const rpc::Topology> CreateTopology(uint64_t next_plan_id) {
  static uint64_t last_epoch = 0;
  pb::Placement placement;
  placement.set_epoch(++last_epoch);
  placement.mutable_schema()->set_shard_count(kShardCount);
  placement.mutable_next_plan()->set_id(next_plan_id);
  placement.set_moving_shard_count(kShardCount);
  for (rpc::NodeId node = 0; node < kNodeCount; ++node) {
    placement.add_members()->set_incarnation(1);
    placement.mutable_plan()->add_groups()->add_nodes(node);
    placement.mutable_next_plan()->add_groups()->add_nodes((node + kNodeCount - 1) % kNodeCount);
  }
  for (uint32_t shard = 0; shard < kShardCount; ++shard) placement.add_primaries(shard % kNodeCount);
  return std::make_shared<rpc::Topology>(placement);
}

PartitionsByShard CreatePartitions(const std::vector<uint32_t>& regions) {
  PartitionsByShard partitions;
  for (uint32_t shard = 0; shard < kShardCount; ++shard) {
    partitions[shard].set_shard(shard);
    partitions[shard].mutable_regions()->Assign(regions.begin(), regions.end());
  }
  return partitions;
}

PartitionTransfer CreateTransfer(const std::vector<uint32_t>& regions, bool is_move,
                                 uint64_t next_plan_id = 2, double page_row_count = kPageRowCount) {
  return {CreateTopology(next_plan_id),
          CreatePartitions(regions),
          {.is_move = is_move, .page_row_count = page_row_count, .shard_row_count = kShardRowCount}};
}

// Plays the primaries. Row i of each shard is in the region get_region(i), whose owner has the same index.
struct Primaries {
  void RunStep(PartitionTransfer& transfer) {
    std::map<rpc::NodeId, pb::StepReply> replies;
    std::vector<size_t> received_counts(kNodeCount);
    for (const auto& [node, request] : transfer.CreateStep(/*sends_page=*/true)) {
      const auto& send = request.transfer_partitions().send();
      engine::PageMeter meter;
      for (const pb::Partitions& partitions : send.partitions()) {
        const engine::PartitionPage page = cursors[partitions.shard()].TakePage(send, partitions);
        for (const uint32_t row : page.ListRows(kShardRowCount)) {
          ++visit_counts[partitions.shard() * kShardRowCount + row];
          const uint32_t region = get_region(row);
          if (std::ranges::count(partitions.regions(), region) == 0) continue;
          meter.AddDelivery(region, 1);
          max_received_count = std::max(max_received_count, ++received_counts[region]);
        }
        if (page.IsLast()) meter.AddCompletedShard(partitions.shard(), {}, {});
      }
      *replies[node].mutable_page() = meter.CreateReport();
    }
    transfer.RecordStep(replies);
  }
  void RunAllSteps(PartitionTransfer& transfer) {
    while (transfer.HasUnsentPages()) RunStep(transfer);
  }
  bool HasVisitedEachRowOnce() const {
    return std::ranges::count(visit_counts, 1) == std::ssize(visit_counts);
  }

  uint32_t (*get_region)(uint32_t row) = [](uint32_t row) { return row % kNodeCount; };
  std::array<engine::PageCursor, kShardCount> cursors = {};
  std::vector<uint8_t> visit_counts = std::vector<uint8_t>(size_t{kShardCount} * kShardRowCount);
  size_t max_received_count = 0;
};

TEST(PartitionTransferTest, PagesReachButKeepTheLimitWhateverTheDistribution) {
  const std::vector<std::pair<uint32_t (*)(uint32_t), double>> distributions = {
      {[](uint32_t row) { return row % kNodeCount; }, 0.25},
      {[](uint32_t) { return 0U; }, 1},
      {[](uint32_t row) { return row < kShardRowCount / 10 * 9 ? 1U : 0U; }, 0.1}};
  for (const auto& [get_region, share] : distributions) {
    PartitionTransfer transfer = CreateTransfer({0}, /*is_move=*/false);
    Primaries primaries{get_region};
    primaries.RunAllSteps(transfer);
    EXPECT_TRUE(primaries.HasVisitedEachRowOnce());
    EXPECT_LT(primaries.max_received_count, 1.25 * kPageRowCount) << share;
    EXPECT_LT(transfer.GetPageCount(), 3 + 1.1 * share * kShardCount * kShardRowCount / kPageRowCount)
        << share;
  }
}

TEST(PartitionTransferTest, MoveResumesOnlyWithTheSameDestinations) {
  PartitionTransfer move = CreateTransfer({0, 1}, /*is_move=*/true);
  Primaries primaries;
  primaries.RunStep(move);
  const auto is_restarted = [&](PartitionTransfer next_move) {
    next_move.ResumeMove(move);
    const auto send = next_move.CreateStep(/*sends_page=*/true)[0].transfer_partitions().send();
    return engine::PageCursor(primaries.cursors[0]).TakePage(send, send.partitions(0)).first_position == 0;
  };
  EXPECT_FALSE(is_restarted(CreateTransfer({0, 1}, /*is_move=*/true)));
  EXPECT_TRUE(is_restarted(CreateTransfer({0, 1, 2}, /*is_move=*/true)));
  EXPECT_TRUE(is_restarted(CreateTransfer({0, 1}, /*is_move=*/true, /*next_plan_id=*/3)));

  PartitionTransfer next_move = CreateTransfer({1, 0}, /*is_move=*/true);
  next_move.ResumeMove(move);
  primaries.RunAllSteps(next_move);
  EXPECT_TRUE(primaries.HasVisitedEachRowOnce());
}

TEST(PartitionTransferTest, MoveThatResumesWithAnotherPageSizeVisitsEachRowOnce) {
  for (const double ratio : {0.125, 0.9, 8.0}) {
    PartitionTransfer move = CreateTransfer({0}, /*is_move=*/true);
    Primaries primaries;
    for (int page = 0; page < 5; ++page) primaries.RunStep(move);
    PartitionTransfer next_move =
        CreateTransfer({0}, /*is_move=*/true, /*next_plan_id=*/2, ratio * kPageRowCount);
    next_move.ResumeMove(move);
    primaries.RunAllSteps(next_move);
    EXPECT_TRUE(primaries.HasVisitedEachRowOnce()) << ratio;
  }
}

TEST(PartitionTransferTest, ReturningPrimaryIgnoresItsPositionInAnEarlierTransfer) {
  PartitionTransfer earlier_move = CreateTransfer({1}, /*is_move=*/true);
  Primaries returning_primaries;
  for (int page = 0; page < 5; ++page) returning_primaries.RunStep(earlier_move);
  PartitionTransfer move = CreateTransfer({0}, /*is_move=*/true);
  Primaries().RunStep(move);

  PartitionTransfer resumed_move = CreateTransfer({0}, /*is_move=*/true);
  resumed_move.ResumeMove(move);
  std::ranges::fill(returning_primaries.visit_counts, 0);
  returning_primaries.RunAllSteps(resumed_move);
  EXPECT_TRUE(returning_primaries.HasVisitedEachRowOnce());
}

}  // namespace
}  // namespace snapknn::coordinator::partition_transfer_test
