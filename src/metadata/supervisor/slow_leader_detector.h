// Decides when a member should give up etcd's leadership. A leader with a slow link or disk still sends its
// heartbeats, so Raft keeps it, although every transaction may then outlast the coordinator's lease.
//
// A few slow reads suffice, whatever their cause. Reads that are only delayed must last for seconds, and the
// member's polls must show the delay too, since a busy disk or CPU would also delay the next leader.
#pragma once

#include "metadata/supervisor/recovery_rules.h"

namespace snapknn::metadata {

class SlowLeaderDetector {
 public:
  explicit SlowLeaderDetector(Duration election_timeout) : election_timeout_(election_timeout) {}

  // Takes the duration of a linearizable read of the member's own etcd, which has ended at `now`.
  void RecordRead(Duration duration, Duration now);
  // Takes the time in which a majority has answered the member's own poll.
  void RecordPoll(Duration duration);
  bool IsTransferDue(Duration now) const;
  // Returns a verified member of `view`, other than `self`, that reaches a majority much faster, or null.
  const MemberState* FindSuccessor(const ClusterView& view, const MemberState& self) const;
  // Doubles the pause before the next transfer, since all members may be slow.
  void RecordTransfer(Duration now);

 private:
  bool IsDelayed(Duration duration) const;
  Duration GetTransferPause() const;

  Duration election_timeout_;
  Duration last_read_duration_{};
  int slow_read_count_ = 0;     // In a row.
  int delayed_read_count_ = 0;  // In a row, including the slow ones.
  Duration link_delay_{};       // The duration of the last read, or of a later poll that was faster.
  int transfer_count_ = 0;
  Duration next_transfer_time_{};
};

}  // namespace snapknn::metadata
