# A metadata leader with a slow link stopped the cluster

**Found by** a model developer of the fault tests, with a new fault that delays one host's packets by 300 ms. On etcd's leader, no snapshot followed for over 120 s.

**Cause.** The followers still got the leader's heartbeats, so Raft kept it. Every transaction then outlasted the coordinator's lease.

**Fix.** A supervisor already reads from its etcd four times per second. After three slow reads in a row, a leader transfers the leadership to the member whose polls reach a majority fastest,
if those take under a quarter of the read's time. Members that are all far apart therefore keep their leader. The pause between transfers doubles, since all disks may be slow.

A model tester of that fix raised the delay to 0.7 s. The followers' own reads then timed out, and the leader accepted no stalled successor. It now does.

**Tests.** `test_leader_with_a_slow_link_transfers_its_leadership`, `SlowLeaderDetectorTest`, and the fault scenario `packet_delay:leader`.

**Cost.** A transfer can drop a transaction in flight, which the node repeats. Members of earlier releases report no poll time, so they get no leadership this way.
A leader whose reads stay just under the threshold of 200 ms is kept, and slows writes.
