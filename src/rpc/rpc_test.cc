#include "rpc/rpc.h"

#include <gmock/gmock.h>

#include "base/system_runtime.h"
#include "rpc/backpressure.h"

namespace snapknn::rpc::rpc_test {
namespace {

class MockTransport : public net::Transport {
 public:
  MOCK_METHOD(void, SetHandler, (Handler), (override));
  MOCK_METHOD(CallId, StartCall,
              (const net::Destination&, net::Channel, uint8_t, SharedBytes, Callback<std::string>),
              (override));
  MOCK_METHOD(void, CancelCall, (CallId), (override));
  MOCK_METHOD(void, CloseIdleConnections, (const net::Destination&), (override));
  MOCK_METHOD(uint64_t, GetSentByteCount, (), (const, override));
};

TEST(RpcTest, ClosesIdleConnectionsWhenAMemberFailsReturnsOrRestarts) {
  boost::asio::io_context context;
  SystemRuntime runtime(context, 1);
  testing::NiceMock<MockTransport> transport;
  Rpc rpc(runtime, transport, {"self:1"}, 3s);
  pb::Placement placement;
  placement.add_members()->set_peer_address("peer:1");

  // Incarnation 0 means that the member is down.
  const std::vector<std::pair<uint64_t, std::vector<uint64_t>>> steps{{7, {7}}, {7, {}},  {0, {7}},
                                                                      {0, {}},  {7, {7}}, {9, {7, 9}}};
  for (const auto& [incarnation, closed_incarnations] : steps) {
    EXPECT_CALL(transport, CloseIdleConnections).Times(0);
    for (const uint64_t closed_incarnation : closed_incarnations)
      EXPECT_CALL(transport, CloseIdleConnections(net::Destination{"peer:1", "", closed_incarnation}));
    placement.mutable_members(0)->set_incarnation(incarnation);
    rpc.ObservePlacement(placement);
    testing::Mock::VerifyAndClearExpectations(&transport);
  }
}

TEST(RpcTest, RequestsBeyondTheBudgetAreRepeatedUntilTheyFit) {
  boost::asio::io_context context;
  SystemRuntime runtime(context, 1);
  testing::NiceMock<MockTransport> transport;
  Rpc rpc(runtime, transport, {"self:1"}, 3s);
  size_t running_bytes = 0;
  std::vector<size_t> running_byte_counts;
  ServeWithinBudget(rpc, Method::kWriteSegment, 25, [&](std::string request) -> Task<std::string> {
    running_byte_counts.push_back(running_bytes += request.size());
    co_await SleepFor(runtime, 1ms);
    running_bytes -= request.size();
    co_return request;
  });
  const auto send_request = [&](size_t) -> Task<> {
    co_await CallUntilAdmitted(runtime, rpc, rpc.GetSelf(), Method::kWriteSegment, ShareBytes("0123456789"),
                               {1h});
  };
  SpawnTask(runtime, [&] { return RunConcurrently(runtime, 20, send_request); });
  context.run();
  EXPECT_EQ(running_byte_counts.size(), 20);
  EXPECT_THAT(running_byte_counts, testing::Each(testing::Le(30)));
}

}  // namespace
}  // namespace snapknn::rpc::rpc_test
