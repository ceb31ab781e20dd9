#include "coordinator/rounds/page_runner.h"

#include "base/probe.h"

namespace snapknn::coordinator {

Task<> PageRunner::RunStep(PartitionTransfer& transfer, bool sends_page) {
  constexpr double kDecayFactor = 0.75;
  const Duration start_time = term_.GetTime();
  const double row_count =
      transfer.RecordStep((co_await steps_.RunStep(transfer.CreateStep(sends_page))).replies);
  CountProbe("transfer_step");
  const double old_weight = sends_page ? kDecayFactor : 1;
  seconds_ = old_weight * seconds_ + (term_.GetTime() - start_time) / 1.0s;
  row_count_ = old_weight * row_count_ + row_count;
}

Task<> PageRunner::RunPage(PartitionTransfer& transfer) {
  for (const bool sends_page : {true, false}) co_await RunStep(transfer, sends_page);
}

double PageRunner::GetSecondsPerRow() const {
  // With fewer rows, the fixed cost of the steps dominates.
  constexpr double kMinRowCount = 4096;
  return row_count_ < kMinRowCount ? 0 : seconds_ / row_count_;
}

}  // namespace snapknn::coordinator
