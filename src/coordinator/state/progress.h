// Follows long work, such as a load or the initial join, and estimates its remaining time.
#pragma once

#include <deque>
#include <string>

#include "base/runtime.h"
#include "protocol/api.pb.h"

namespace snapknn::coordinator {

class ProgressMeter {
 public:
  explicit ProgressMeter(std::string task) : task_(std::move(task)) {}

  // Records that `completed_count` further units of work are done, and that `remaining_count` are left. The
  // task ends when none is left, and the next one starts from zero.
  void RecordWork(Duration now, uint64_t completed_count, uint64_t remaining_count);
  // Like RecordWork, for a task that counts each decrease of `remaining_count` as completed work.
  void RecordRemainingWork(Duration now, uint64_t remaining_count);

  // Adds the task to `status` if it is running.
  void DescribeProgress(Duration now, pb::ClusterStatus& status) const;

 private:
  struct Sample {
    Duration time;
    uint64_t completed_count;
  };

  std::string task_;
  uint64_t remaining_count_ = 0;
  // The start of the task and the times at which it advanced, of which only the recent ones are kept.
  std::deque<Sample> samples_;
};

}  // namespace snapknn::coordinator
