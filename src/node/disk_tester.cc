#include "node/disk_tester.h"

namespace snapknn::node {
namespace {

constexpr Duration kTestPeriod = 1s;
// A slow or failed test is repeated sooner, so that a single one is reported only briefly.
constexpr Duration kRetryDelay = 100ms;

}  // namespace

Task<> DiskTester::RunTests() {
  while (true) {
    start_time_ = runtime_.GetMonotonicTime();
    std::string write_error;
    const std::optional<Error> error =
        co_await CatchError(RunJob(runtime_, Pool::kStorage, [&] { write_error = directory_.TestDisk(); }));
    const Duration duration = runtime_.GetMonotonicTime() - *std::exchange(start_time_, std::nullopt);
    last_result_.set_seconds(duration / 1.0s);
    last_result_.set_error(error ? error->what() : "");
    last_result_.set_write_error(std::move(write_error));
    co_await SleepFor(runtime_, error ? kRetryDelay : std::max(kRetryDelay, kTestPeriod - duration));
  }
}

pb::DiskTest DiskTester::GetResult() const {
  pb::DiskTest result = last_result_;
  if (start_time_)
    result.set_seconds(
        std::max<double>(result.seconds(), (runtime_.GetMonotonicTime() - *start_time_) / 1.0s));
  return result;
}

}  // namespace snapknn::node
