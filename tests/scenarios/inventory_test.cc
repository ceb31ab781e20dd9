// Checks that a segment counts as lost only once no outstanding inventory can list it.
#include "segments/inventory.h"

#include <gtest/gtest.h>

#include "coordinator/segments/segment_repair.h"
#include "simulation/disk.h"
#include "testing/manual_runtime.h"

namespace snapknn::node::inventory_test {
namespace {

// Holds each call until the test answers it.
struct ManualTransport : net::Transport {
  CallId StartCall(const net::Destination&, net::Channel, uint8_t, SharedBytes bytes,
                   Callback<std::string> callback) override {
    request = ParseMessage<pb::InventoryRequest>(*bytes);
    pending_reply = std::move(callback);
    return 0;
  }
  void SetHandler(Handler) override {}
  void CancelCall(CallId) override {}
  void CloseIdleConnections(const net::Destination&) override {}
  uint64_t GetSentByteCount() const override { return 0; }

  pb::InventoryRequest request;
  Callback<std::string> pending_reply;
};

struct UnusedStore : metadata::MetadataStore {
  Task<std::string> ReadHead() override { co_return ""; }
  Task<std::string> ReadCurrentHead() override { return ReadHead(); }
  Task<std::optional<metadata::CommitReceipt>> TryCommit(metadata::MetadataTransaction) override {
    co_return std::nullopt;
  }
  Task<std::vector<metadata::KeyValue>> ReadAll() override { co_return std::vector<metadata::KeyValue>(); }
};

// The only node has given an empty inventory. Then a segment is committed whose holders are unknown, as after
// a write by a node with an old placement.
class InventoryTest : public testing::Test {
 protected:
  InventoryTest() {
    pb::Placement placement;
    placement.add_members()->set_incarnation(1);
    placement.mutable_plan()->add_groups()->add_nodes(0);
    state_.topology = std::make_shared<rpc::Topology>(placement);
    state_.term_history.rows[0].add_term_starts();
    FetchInventory({}, [] {});
    segment_.mutable_id()->set_gc_generation(1);
    state_.segments.AddReference(segment_);
    state_.stale_inventories.insert(0);
  }

  // Runs `during_call` while the coordinator waits for an inventory with `ids`.
  void FetchInventory(const std::vector<segments::SegmentId>& ids, const std::function<void()>& during_call) {
    SpawnTask(runtime_, [&] { return repair_.FetchNewInventories({}); });
    runtime_.StartTimer(1ms, [&] {
      during_call();
      transport_.pending_reply(segments::CreateInventory(transport_.request, ids, {}).SerializeAsString());
    });
    runtime_.RunUntilIdle();
  }

  bool IsSegmentLost() {
    repair_.UpdateAvailability();
    return repair_.GetAvailability().unavailable_count > 0 && repair_.GetAvailability().has_all_inventories;
  }

  ManualRuntime runtime_;
  ManualTransport transport_;
  UnusedStore store_;
  simulation::Scheduler scheduler_{0};
  simulation::Disk disk_{scheduler_, 0};
  segments::RevisionFile revision_file_{runtime_, disk_};
  rpc::Rpc rpc_{runtime_, transport_, {}, 3s};
  coordinator::ClusterState state_;
  coordinator::MetadataSession session_{runtime_, rpc_, store_, revision_file_, state_, ""};
  coordinator::Term term_{runtime_, {}, {}, session_};
  coordinator::PhaseTracker phases_{runtime_};
  coordinator::Membership membership_{term_, state_, phases_, {}};
  coordinator::SegmentRepair repair_{term_, state_, phases_, membership_, rpc_};
  pb::Segment segment_;
};

TEST_F(InventoryTest, SegmentIsNotLostWhileAnInventoryIsOutdatedOrBeingFetched) {
  EXPECT_FALSE(IsSegmentLost());
  FetchInventory({segments::SegmentId::FromMessage(segment_.id())}, [&] { EXPECT_FALSE(IsSegmentLost()); });
  EXPECT_EQ(repair_.GetAvailability().unavailable_count, 0);
}

TEST_F(InventoryTest, SegmentIsLostOnceACurrentInventoryLacksIt) {
  FetchInventory({}, [] {});
  EXPECT_TRUE(IsSegmentLost());
}

}  // namespace
}  // namespace snapknn::node::inventory_test
