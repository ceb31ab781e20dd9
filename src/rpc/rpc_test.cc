#include "rpc/rpc.h"

#include <gmock/gmock.h>

#include "base/system_runtime.h"

namespace snapknn::rpc {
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

}  // namespace
}  // namespace snapknn::rpc
