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
std::shared_ptr<const rpc::Topology> CreateTopology() {
  static uint64_t last_epoch = 0;
  pb::Placement placement;
  placement.set_epoch(++last_epoch);
  placement.mutable_schema()->set_shard_count(kShardCount);
  placement.mutable_next_plan()->set_id(2);
  placement.set_moving_shard_count(kShardCount);
  for (rpc::NodeId node = 0; node < kNodeCount; ++node) {
    placement.add_members()->set_incarnation(1);
    placement.mutable_plan()->add_groups()->add_nodes(node);
    placement.mutable_next_plan()->add_groups()->add_nodes((node + kNodeCount - 1) % kNodeCount);
  }
  for (uint32_t shard = 0; shard < kShardCount; ++shard) placement.add_primaries(shard % kNodeCount);
  return std::make_shared<rpc::Topology>(placement);
}

// Plays the primaries and the receivers. Row i of each shard is in the region get_region(i), whose owner has
// the same index.
struct Nodes {
  PartitionTransfer CreateTransfer(const std::vector<uint32_t>& regions,
                                   double page_row_count = kPageRowCount) {
    const std::shared_ptr<const rpc::Topology> topology = CreateTopology();
    PartitionTransfer::Options options{.page_row_count = page_row_count, .shard_row_count = kShardRowCount};
    PartitionsByShard partitions;
    for (uint32_t shard = 0; shard < kShardCount; ++shard) {
      if (reports_row_orders)
        options.row_order_ids[shard] = cursors[shard].AssignRowOrderId(topology->GetEpoch());
      for (const uint32_t region : regions)
        partitions[shard].MergeFrom(installed_pages[region].DescribePartition(region, shard));
    }
    return {topology, std::move(partitions), std::move(options)};
  }
  // Sends and installs `page_count` pages.
  void RunPages(PartitionTransfer& transfer, int page_count) {
    for (int page = 0; page < page_count; ++page) RunStep(transfer);
    RunStep(transfer, /*sends_page=*/false);
  }
  void RunStep(PartitionTransfer& transfer, bool sends_page = true) {
    std::map<rpc::NodeId, pb::StepReply> replies;
    std::vector<size_t> received_counts(kNodeCount);
    for (const auto& [node, request] : transfer.CreateStep(sends_page)) {
      installed_pages[node].RecordPage(request.transfer_partitions().install(), node,
                                       [](uint32_t) { return true; });
      const auto& send = request.transfer_partitions().send();
      engine::PageMeter meter;
      for (const pb::Partitions& partitions : send.partitions()) {
        const engine::PartitionPage page = cursors[partitions.shard()].TakePage(send, partitions);
        for (const uint32_t row : page.ListRows(kShardRowCount)) {
          const uint32_t region = get_region(row);
          if (std::ranges::count(partitions.regions(), region) == 0) continue;
          ++delivery_counts[partitions.shard() * kShardRowCount + row];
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
  bool HasDeliveredEachRowOnce(const std::vector<uint32_t>& regions) const {
    for (size_t index = 0; index < delivery_counts.size(); ++index) {
      if (delivery_counts[index] != std::ranges::count(regions, get_region(index % kShardRowCount)))
        return false;
    }
    return true;
  }

  uint32_t (*get_region)(uint32_t row) = [](uint32_t row) { return row % kNodeCount; };
  std::array<engine::PageCursor, kShardCount> cursors = {};
  std::array<engine::InstalledPages, kNodeCount> installed_pages = {};  // By region.
  bool reports_row_orders = true;
  std::vector<uint8_t> delivery_counts = std::vector<uint8_t>(size_t{kShardCount} * kShardRowCount);
  size_t max_received_count = 0;
};

TEST(PartitionTransferTest, PagesReachButKeepTheLimitWhateverTheDistribution) {
  const std::vector<std::pair<uint32_t (*)(uint32_t), double>> distributions = {
      {[](uint32_t row) { return row % kNodeCount; }, 0.25},
      {[](uint32_t) { return 0U; }, 1},
      {[](uint32_t row) { return row < kShardRowCount / 10 * 9 ? 1U : 0U; }, 0.1}};
  for (const auto& [get_region, share] : distributions) {
    Nodes nodes{get_region};
    PartitionTransfer transfer = nodes.CreateTransfer({0});
    nodes.RunAllSteps(transfer);
    EXPECT_TRUE(nodes.HasDeliveredEachRowOnce({0}));
    EXPECT_LT(nodes.max_received_count, 1.25 * kPageRowCount) << share;
    EXPECT_LT(transfer.GetPageCount(), 3 + 1.1 * share * kShardCount * kShardRowCount / kPageRowCount)
        << share;
  }
}

TEST(PartitionTransferTest, OnlyTheDestinationsGetTheCompletedShards) {
  Nodes nodes;
  PartitionTransfer transfer = nodes.CreateTransfer({1});
  nodes.RunAllSteps(transfer);
  for (const auto& [node, request] : transfer.CreateStep(/*sends_page=*/false)) {
    EXPECT_EQ(request.transfer_partitions().install().completed_shards_size(), node == 1 ? kShardCount : 0);
    EXPECT_EQ(request.transfer_partitions().install().upcoming_ratio(), 0);
  }
}

TEST(PartitionTransferTest, FurtherRegionsCatchUpWithoutRepeatingARowOrExceedingTheLimit) {
  // The region that has the most rows waits for the others.
  Nodes nodes{[](uint32_t row) { return std::min(row % 64, 2U); }};
  for (const std::vector<uint32_t>& regions : {std::vector{2U}, std::vector{2U, 1U}}) {
    PartitionTransfer transfer = nodes.CreateTransfer(regions);
    nodes.RunPages(transfer, regions.size() == 1 ? 50 : 2);
  }
  PartitionTransfer transfer = nodes.CreateTransfer({0, 1, 2});
  nodes.RunAllSteps(transfer);
  EXPECT_TRUE(nodes.HasDeliveredEachRowOnce({0, 1, 2}));
  EXPECT_LT(nodes.max_received_count, 1.25 * kPageRowCount);
}

TEST(PartitionTransferTest, TransferThatResumesWithAnotherPageSizeDeliversEachRowOnce) {
  for (const double ratio : {0.125, 0.9, 8.0}) {
    Nodes nodes;
    PartitionTransfer transfer = nodes.CreateTransfer({0});
    nodes.RunPages(transfer, 5);
    transfer = nodes.CreateTransfer({0}, ratio * kPageRowCount);
    nodes.RunAllSteps(transfer);
    EXPECT_TRUE(nodes.HasDeliveredEachRowOnce({0})) << ratio;
  }
}

TEST(PartitionTransferTest, PageThatWasSentButNotInstalledIsSentAgain) {
  Nodes nodes;
  PartitionTransfer transfer = nodes.CreateTransfer({0});
  nodes.RunPages(transfer, 5);
  const std::vector<uint8_t> installed_counts = nodes.delivery_counts;
  nodes.RunStep(transfer);
  nodes.delivery_counts = installed_counts;
  transfer = nodes.CreateTransfer({0});
  nodes.RunAllSteps(transfer);
  EXPECT_TRUE(nodes.HasDeliveredEachRowOnce({0}));
}

TEST(PartitionTransferTest, OtherPrimaryStartsFromTheFirstRow) {
  for (const bool reports_row_orders : {true, false}) {
    Nodes nodes;
    PartitionTransfer transfer = nodes.CreateTransfer({0});
    nodes.RunPages(transfer, 5);
    nodes.cursors = {};
    nodes.reports_row_orders = reports_row_orders;
    std::ranges::fill(nodes.delivery_counts, 0);
    transfer = nodes.CreateTransfer({0});
    nodes.RunAllSteps(transfer);
    EXPECT_TRUE(nodes.HasDeliveredEachRowOnce({0}));
  }
}

TEST(PartitionTransferTest, PrimaryOfThePreviousReleaseIgnoresItsPositionInAnEarlierTransfer) {
  Nodes nodes{.reports_row_orders = false};
  PartitionTransfer transfer = nodes.CreateTransfer({0});
  nodes.RunPages(transfer, 5);
  std::ranges::fill(nodes.delivery_counts, 0);
  transfer = nodes.CreateTransfer({0});
  nodes.RunAllSteps(transfer);
  EXPECT_TRUE(nodes.HasDeliveredEachRowOnce({0}));
}

}  // namespace
}  // namespace snapknn::coordinator::partition_transfer_test
