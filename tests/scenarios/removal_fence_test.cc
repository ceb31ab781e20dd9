// Checks that a removal takes no effect once a later inventory may have listed the copy, and that a
// removed copy is not taken for a corrupt one.
#include <gtest/gtest.h>

#include <ranges>

#include "segments/segment_store.h"
#include "simulation/disk.h"
#include "simulation/network.h"

namespace snapknn::node::removal_fence_test {
namespace {

pb::Fence CreateFence(uint64_t term, uint64_t request_number) {
  pb::Fence fence;
  fence.set_term(term);
  fence.set_request_number(request_number);
  return fence;
}

struct Outcome {
  bool has_copy;
  uint64_t corrupt_segment_count;
};

// Takes an inventory with the fence (5, 10), removes the copy with `fence`, and then reads it.
Outcome RemoveAndRead(const pb::Fence& fence) {
  simulation::Scheduler scheduler(0);
  simulation::MachineConditions conditions;
  const auto process = std::make_shared<simulation::Process>(
      scheduler, "holder", conditions, [](const Error& error) { ADD_FAILURE() << error.what(); });
  simulation::Network network(scheduler);
  simulation::SimulatedTransport transport(network, 0, *process);
  simulation::Disk disk(scheduler, 0);
  rpc::Rpc rpc(*process, transport, {"address", "holder", 1}, 3s);
  segments::SegmentStore store(*process, disk, rpc);

  const segments::SegmentId id{1, 2};
  bool is_finished = false;
  SpawnTask(*process, [&]() -> Task<> {
    const SharedBytes bytes = ShareBytes(segments::EncodeSegment(id, std::vector<segments::Section>(1)));
    co_await store.WriteSegment(bytes, segments::Priority::kForeground);
    pb::InventoryRequest inventory;
    // A late inventory of the previous term must not lower the fence.
    for (const uint64_t term : std::views::iota(4, 6) | std::views::reverse) {
      *inventory.mutable_fence() = CreateFence(term, 10);
      co_await rpc.Call<pb::Inventory>(rpc.GetSelf(), rpc::Method::kListSegments, inventory, {1s});
    }
    pb::RemoveSegmentsRequest removal;
    *removal.add_ids() = id.ToMessage();
    *removal.mutable_fence() = fence;
    co_await CatchError(rpc.Call<pb::Empty>(rpc.GetSelf(), rpc::Method::kRemoveSegments, removal, {1s}));
    pb::ReadSegmentRequest read;
    *read.mutable_id() = id.ToMessage();
    co_await CatchError(store.ReadSegment(read, segments::Priority::kForeground));
    is_finished = true;
  });
  process->ResumeProcess();
  while (!is_finished && scheduler.RunNextEvent()) continue;
  process->HaltProcess();
  return {disk.GetImage().contains(id.GetFileName()), store.GetCorruptSegmentCount()};
}

bool SurvivesRemoval(const pb::Fence& fence) { return RemoveAndRead(fence).has_copy; }

TEST(RemovalFenceTest, RefusesARemovalOfAnEarlierTerm) { EXPECT_TRUE(SurvivesRemoval(CreateFence(4, 11))); }

TEST(RemovalFenceTest, RefusesARemovalThatAnInventoryHasOvertaken) {
  EXPECT_TRUE(SurvivesRemoval(CreateFence(5, 9)));
}

TEST(RemovalFenceTest, AcceptsALaterRemoval) {
  EXPECT_FALSE(SurvivesRemoval(CreateFence(5, 11)));
  EXPECT_FALSE(SurvivesRemoval(CreateFence(6, 1)));
}

TEST(RemovalFenceTest, AReadOfARemovedCopyReportsNoCorruption) {
  EXPECT_EQ(RemoveAndRead(CreateFence(6, 1)).corrupt_segment_count, 0);
}

}  // namespace
}  // namespace snapknn::node::removal_fence_test
