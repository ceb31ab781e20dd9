#include "coordinator/state/progress.h"

#include <algorithm>

namespace snapknn::coordinator {
namespace {

// The rate is the mean over this period, so the estimate follows a replan or a lost node.
constexpr Duration kRatePeriod = 2min;

}  // namespace

void ProgressMeter::RecordWork(Duration now, uint64_t completed_count, uint64_t remaining_count) {
  remaining_count_ = remaining_count;
  if (remaining_count == 0) {
    samples_.clear();
  } else if (samples_.empty()) {
    samples_.push_back({now, completed_count});
  } else if (completed_count > 0) {
    samples_.push_back({now, samples_.back().completed_count + completed_count});
    while (now - samples_[1].time > kRatePeriod) samples_.pop_front();
    // The task may have waited long for its first round, as a join waits for the end of the load.
    if (samples_.size() > 2 && samples_.front().completed_count == 0) samples_.pop_front();
  }
}

void ProgressMeter::RecordRemainingWork(Duration now, uint64_t remaining_count) {
  RecordWork(now, remaining_count_ - std::min(remaining_count_, remaining_count), remaining_count);
}

void ProgressMeter::DescribeProgress(Duration now, pb::ClusterStatus& status) const {
  if (samples_.empty()) return;
  const Sample& first = samples_.front();
  const Sample& last = samples_.back();
  pb::ClusterStatus::Progress& progress = *status.add_progress();
  progress.set_task(task_);
  progress.set_completed_count(last.completed_count);
  progress.set_total_count(last.completed_count + remaining_count_);
  if (samples_.size() == 1) return;
  // Work completes in rounds. The running round counts as progress until it takes longer than the mean one.
  const Duration period = last.time - first.time;
  const Duration running_time = std::min<Duration>(now - last.time, period / (std::ssize(samples_) - 1));
  const double remaining_period_count = static_cast<double>(remaining_count_) /
                                        static_cast<double>(last.completed_count - first.completed_count);
  progress.set_remaining_ms(std::max(0.0, (period * remaining_period_count - running_time) / 1ms));
}

}  // namespace snapknn::coordinator
