# A metadata leader with a slow link stopped the cluster

**Found by** a model developer of the fault tests, with a new fault that delays one host's packets by 300 ms. On etcd's leader, no snapshot followed for over 120 s.

**Cause.** The followers still got the leader's heartbeats, so Raft kept it. Every transaction then outlasted the coordinator's lease.

**Fix.** A supervisor already reads from its etcd four times per second. After three slow reads in a row, a leader transfers the leadership to the member whose polls reach a majority fastest,
if those take under a quarter of the read's time. Members that are all far apart therefore keep their leader. The pause between transfers doubles, since all disks may be slow.

A model tester of that fix raised the delay to 0.7 s. The followers' own reads then timed out, and the leader accepted no stalled successor. It now does.

**Tests.** `test_leader_with_a_slow_link_transfers_its_leadership`, `SlowLeaderDetectorTest`, and the fault scenario `packet_delay:leader`.

**Cost.** A transfer can drop a transaction in flight, which the node repeats. Members of earlier releases report no poll time, so they get no leadership this way.

## Delays under 200 ms

**Symptom.** A leader whose reads stayed under that threshold kept its role. With 180 ms added to its link, the median of 15 writes rose from 14 to 747 ms.

**Causes.** The threshold, and the nodes' choice of a member: they keep the one that answered last unless it exceeds the hedge delay of 400 ms. A transfer alone would not help a coordinator that calls the slow member.

**Fix.** Twelve reads in a row of 10 ms or more now count too, if the leader's own poll is delayed as well, and a serving member's is four times faster than both. After three slow transactions, the
coordinator reads the head from all members and keeps the first that has it. In the same case, the median was 8 ms before the fault and 11 ms from 20 s after its start (one run each).

Only lowering the threshold was rejected on paper: busy disks delay the reads of every leader, so the role would keep rotating.

**Tests.** `test_leader_with_a_short_link_delay_transfers_its_leadership` and `test_coordinator_switches_to_a_faster_member` time out without the fix. `ShortDelayMustPersistAndAffectThePolls` covers the rule.

**Cost.** Where all transactions take 20 ms or more, one of them every 5 s waits for a read, for at most 100 ms. A delay under 10 ms moves nothing.
