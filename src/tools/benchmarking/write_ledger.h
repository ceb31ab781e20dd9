// Remembers the acknowledged writes of a benchmark until a snapshot contains them.
#pragma once

#include <absl/functional/function_ref.h>

#include <condition_variable>
#include <map>
#include <mutex>
#include <optional>
#include <set>
#include <string_view>
#include <vector>

#include "tools/benchmarking/change.h"
#include "tools/benchmarking/timing.h"

namespace snapknn::benchmarking {

// Tells the report how to account for a write.
struct WriteLabel {
  std::string_view stage;  // If not empty, it names the snapshot that contains the write.
  Clock::time_point due_time =
      Clock::now();  // This is the time of the first attempt, had no write been slow.
  bool is_bulk = false;
};

struct AcknowledgedWrite {
  Change change;
  WriteLabel label;
  Clock::time_point send_time;
  Clock::time_point acknowledgment_time;
};

// All methods are thread-safe.
class WriteLedger {
 public:
  // Calls `send_change`, which returns the position of the write, or nothing if it had nothing to send.
  void RecordWrite(Change change, const WriteLabel& label,
                   absl::FunctionRef<std::optional<uint64_t>(const Change&)> send_change);
  // Records a write that TakeWrites does not return.
  void RecordPosition(uint64_t position);

  // Removes and returns the writes up to `cutoff_position`, in order. It first waits for the requests in
  // flight, which may be committed but not yet acknowledged.
  std::vector<AcknowledgedWrite> TakeWrites(uint64_t cutoff_position);

  uint64_t GetLastPosition();

 private:
  std::mutex mutex_;
  std::condition_variable request_ended_;
  uint64_t request_count_ = 0;
  std::set<uint64_t> open_request_indices_;
  uint64_t last_position_ = 0;
  std::multimap<uint64_t, AcknowledgedWrite> writes_;  // The key is the position.
};

}  // namespace snapknn::benchmarking
