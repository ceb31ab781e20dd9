#include "server/buffer_charge.h"

#include <gtest/gtest.h>

#include "testing/fake_service.h"
#include "testing/manual_runtime.h"

namespace snapknn::server::buffer_charge_test {
namespace {

constexpr size_t kLimitBytes = 16 << 20;
constexpr size_t kLargestBytes = 2 * kLimitBytes;

struct Request {
  enum class State : uint8_t { kNew, kWaiting, kAdmitted, kRefused };

  explicit Request(FrontEnd& front_end, size_t held_bytes = 0) : charge(front_end) {
    charge.SetByteCount(held_bytes);
  }

  State RequestRoom(size_t added_bytes, size_t kernel_bytes = 0) {
    if (charge.TryAdmitRequest(added_bytes)) return state = State::kAdmitted;
    state = State::kWaiting;
    charge.WaitForAdmission(added_bytes, kernel_bytes, [this](const std::optional<Error>& refusal) {
      state = refusal ? State::kRefused : State::kAdmitted;
      if (refusal) charge.SetByteCount(0);
    });
    return state;
  }

  void ReleaseRoom() {
    charge.FinishRequest();
    charge.SetByteCount(0);
  }

  BufferCharge charge;
  State state = State::kNew;
};
using enum Request::State;

class BufferChargeTest : public testing::Test {
 protected:
  void TearDown() override {
    EXPECT_EQ(front_end.buffered_byte_count, 0);
    EXPECT_EQ(front_end.admission_queue.kernel_bytes, 0);
    EXPECT_TRUE(front_end.admission_queue.charges.empty());
  }

  FakeService service;
  node::ManualRuntime runtime;
  FrontEnd front_end{.runtime = runtime, .service = service, .max_buffered_bytes = kLimitBytes};
};

TEST_F(BufferChargeTest, AdmitsTheLargestRequestsAloneAndInOrder) {
  std::array requests{Request(front_end, kLargestBytes), Request(front_end), Request(front_end)};
  EXPECT_EQ(requests[1].RequestRoom(kLargestBytes), kWaiting);
  EXPECT_EQ(requests[2].RequestRoom(kLargestBytes), kWaiting);
  for (size_t index = 0; index < 6; ++index) {
    requests[index % 3].ReleaseRoom();
    EXPECT_EQ(requests[index % 3].RequestRoom(kLargestBytes), kWaiting);
    runtime.AdvanceTime(10ms);
    EXPECT_EQ(requests[(index + 1) % 3].state, kAdmitted);
    EXPECT_EQ(requests[(index + 2) % 3].state, kWaiting);
  }
}

TEST_F(BufferChargeTest, SmallerRequestsOvertakeOnlyWhileAnOlderConnectionBlocksTheQueue) {
  Request unread(front_end, kLimitBytes / 3);
  Request largest(front_end);
  EXPECT_EQ(largest.RequestRoom(kLargestBytes), kWaiting);
  EXPECT_EQ(Request(front_end).RequestRoom(kLimitBytes / 20), kAdmitted);
  Request overtaking(front_end);
  EXPECT_EQ(overtaking.RequestRoom(kLimitBytes / 3), kWaiting);
  runtime.AdvanceTime(1100ms);
  EXPECT_EQ(overtaking.state, kAdmitted);

  unread.ReleaseRoom();
  EXPECT_EQ(Request(front_end).RequestRoom(kLimitBytes / 20), kWaiting);
  overtaking.ReleaseRoom();
  runtime.AdvanceTime(10ms);
  EXPECT_EQ(largest.state, kAdmitted);
}

TEST_F(BufferChargeTest, RefusesTheYoungerOfTwoUploadsThatBlockEachOther) {
  Request older(front_end, kLimitBytes / 3);
  Request younger(front_end, kLimitBytes / 3);
  EXPECT_EQ(older.RequestRoom(0), kAdmitted);
  EXPECT_EQ(younger.RequestRoom(kLimitBytes), kWaiting);
  EXPECT_EQ(older.RequestRoom(kLimitBytes), kWaiting);
  runtime.AdvanceTime(10ms);
  EXPECT_EQ(older.state, kAdmitted);
  EXPECT_EQ(younger.state, kRefused);
}

TEST_F(BufferChargeTest, UploadKeepsItsReservationOnlyWhileItProgresses) {
  Request running(front_end, kLargestBytes);
  Request upload(front_end);
  EXPECT_EQ(upload.RequestRoom(kLargestBytes), kWaiting);
  running.ReleaseRoom();
  EXPECT_EQ(running.RequestRoom(kLargestBytes), kWaiting);
  for (size_t step = 0; step < 6; ++step) {
    runtime.AdvanceTime(500ms);
    upload.charge.AddByteCount(kSmallRequestBytes);
  }
  EXPECT_EQ(running.state, kWaiting);
  runtime.AdvanceTime(1100ms);
  EXPECT_EQ(running.state, kAdmitted);
}

TEST_F(BufferChargeTest, LongWaitDelaysSmallWritesAndThenTimesOut) {
  Request running(front_end, kLargestBytes);
  Request waiting(front_end);
  EXPECT_EQ(waiting.RequestRoom(kLargestBytes), kWaiting);
  EXPECT_FALSE(running.charge.NeedsAdmission(kSmallRequestBytes, /*is_write=*/true));
  runtime.AdvanceTime(front_end.admission_timeout - 10ms);
  EXPECT_TRUE(running.charge.NeedsAdmission(kSmallRequestBytes, /*is_write=*/true));
  EXPECT_FALSE(running.charge.NeedsAdmission(kSmallRequestBytes, /*is_write=*/false));
  runtime.AdvanceTime(20ms);
  EXPECT_EQ(waiting.state, kRefused);
}

TEST_F(BufferChargeTest, BoundsTheKernelBuffersOfWaitingUploads) {
  Request running(front_end, kLargestBytes);
  Request first(front_end);
  EXPECT_EQ(first.RequestRoom(kLargestBytes, kLimitBytes / 3), kWaiting);
  EXPECT_EQ(Request(front_end).RequestRoom(kLargestBytes, kLimitBytes / 3), kRefused);
}

TEST_F(BufferChargeTest, AFullQueueKeepsARequestThatHoldsLittle) {
  Request running(front_end, kLargestBytes);
  Request oldest(front_end);
  EXPECT_EQ(oldest.RequestRoom(kLargestBytes), kWaiting);
  std::list<Request> partial_requests;
  for (int index = 0; index < 16; ++index)
    partial_requests.emplace_back(front_end, kLimitBytes / 128).RequestRoom(kLargestBytes);
  Request youngest(front_end, 2 * kGuaranteedBufferBytes);
  youngest.RequestRoom(kLargestBytes);
  runtime.AdvanceTime(10ms);
  EXPECT_EQ(youngest.state, kWaiting);
  EXPECT_EQ(partial_requests.back().state, kRefused);
}

TEST_F(BufferChargeTest, AFullQueueRefusesTheYoungestOfSimilarRequests) {
  Request running(front_end, kLargestBytes);
  Request oldest(front_end);
  EXPECT_EQ(oldest.RequestRoom(kLargestBytes), kWaiting);
  Request larger(front_end, kLimitBytes / 64);
  larger.RequestRoom(kLargestBytes);
  std::list<Request> younger_requests;
  for (int index = 0; index < 16; ++index)
    younger_requests.emplace_back(front_end, kLimitBytes / 128).RequestRoom(kLargestBytes);
  runtime.AdvanceTime(10ms);
  EXPECT_EQ(larger.state, kWaiting);
  EXPECT_EQ(younger_requests.back().state, kRefused);
}

TEST_F(BufferChargeTest, ARetryPrecedesRequestsThatArrivedAfterItsRefusal) {
  Request running(front_end, kLargestBytes);
  Request frequent(front_end);
  Request retried(front_end);
  EXPECT_EQ(frequent.RequestRoom(kLargestBytes, kLimitBytes / 3), kWaiting);
  EXPECT_EQ(retried.RequestRoom(kLargestBytes, kLimitBytes / 3), kRefused);
  frequent.ReleaseRoom();
  EXPECT_EQ(frequent.RequestRoom(kLargestBytes, kLimitBytes / 3), kWaiting);
  EXPECT_EQ(retried.RequestRoom(kLargestBytes, kLimitBytes / 3), kWaiting);
  running.ReleaseRoom();
  runtime.AdvanceTime(10ms);
  EXPECT_EQ(retried.state, kAdmitted);
  EXPECT_EQ(frequent.state, kWaiting);
}

}  // namespace
}  // namespace snapknn::server::buffer_charge_test
