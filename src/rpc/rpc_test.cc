#include "rpc/rpc.h"

#include <gmock/gmock.h>

#include "base/system_runtime.h"

namespace snapknn::rpc {
namespace {

class MockTransport : public net::Transport {
 public:
  MOCK_METHOD(void, SetHandler, (Handler), (override));
  MOCK_METHOD(CallId, StartCall,
              (const std::string&, net::Channel, uint8_t, SharedBytes, Callback<std::string>), (override));
  MOCK_METHOD(void, CancelCall, (CallId), (override));
  MOCK_METHOD(void, CloseIdleConnections, (const std::string&), (override));
  MOCK_METHOD(uint64_t, GetSentByteCount, (), (const, override));
};

TEST(RpcTest, ClosesIdleConnectionsWhenAMemberFailsReturnsOrRestarts) {
  boost::asio::io_context context;
  SystemRuntime runtime(context, 1);
  testing::NiceMock<MockTransport> transport;
  Rpc rpc(runtime, transport, "self:1", 3s);
  pb::Placement placement;
  placement.add_members()->set_peer_address("peer:1");

  // Incarnation 0 means that the member is down.
  for (const auto& [incarnation, close_count] : {std::pair{7, 1}, {7, 0}, {0, 1}, {0, 0}, {7, 1}, {9, 1}}) {
    EXPECT_CALL(transport, CloseIdleConnections("peer:1")).Times(close_count);
    placement.mutable_members(0)->set_incarnation(incarnation);
    rpc.ObservePlacement(placement);
    testing::Mock::VerifyAndClearExpectations(&transport);
  }
}

}  // namespace
}  // namespace snapknn::rpc
