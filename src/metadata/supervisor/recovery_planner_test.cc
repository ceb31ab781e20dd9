#include "metadata/supervisor/recovery_planner.h"

#include <gtest/gtest.h>

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/use_future.hpp>

#include "base/system_runtime.h"

namespace snapknn::metadata::recovery_planner_test {
namespace {

namespace asio = boost::asio;

// A learner that has just received a snapshot has no log entry in which to find the commit.
TEST(RecoveryPlannerTest, StoredHeadProvesAWitnessedCommitWithoutALogEntry) {
  asio::io_context context;
  SystemRuntime runtime(context, 1);
  const asio::ip::tcp::acceptor silent_listener(context, {asio::ip::address_v4::loopback(), 0});
  MemberState self;
  self.set_address(fmt::format("127.0.0.1:{}", silent_listener.local_endpoint().port()));
  self.add_members(self.address());
  DiskSummary& disk = *self.mutable_disk();
  disk.set_replica_id(1);
  disk.set_head_cluster_id(7);
  disk.set_head_position(50);
  disk.mutable_position()->set_term(kTermsPerGeneration);
  disk.mutable_position()->set_index(100);
  self.set_cluster_id(1);
  SupervisorClient peers(runtime, self, nullptr);
  RecoveryPlanner planner(self, peers);
  self.set_recovery_term(planner.ProposeTerm({3, {self, self}}));
  const auto create_plan = [&] {
    auto plan = asio::co_spawn(context, planner.TryCreatePlan({3, {self, self}}, 9, 10ms), asio::use_future);
    while (plan.wait_for(0s) != std::future_status::ready) {
      context.restart();
      context.run_one();
    }
    return plan.get();
  };
  EXPECT_FALSE(create_plan());
  ASSERT_THROW(create_plan(), Error);  // No witness has answered.

  WitnessReport report;
  report.set_witness_id(5);
  *report.mutable_promise() = planner.FindTally()->GetQuery();
  WitnessSet& witnesses = *report.mutable_newest_record()->add_witness_sets();
  witnesses.add_ids(5);
  witnesses.set_quorum_size(1);
  CommitReceipt& receipt = *report.mutable_newest_record()->mutable_receipt();
  receipt.set_term(kTermsPerGeneration);
  receipt.set_head_position(50);
  planner.FindTally()->AddReport(report);
  EXPECT_TRUE(create_plan());

  receipt.set_head_position(51);
  planner.FindTally()->AddReport(report);
  EXPECT_THROW(create_plan(), Error);
}

}  // namespace
}  // namespace snapknn::metadata::recovery_planner_test
