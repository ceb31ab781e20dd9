# The leadership moved to a member with a slow disk

**Found by** a model tester of the [transfer for short delays](slow-metadata-leader.md#delays-under-200-ms), which introduced it.

**Symptom.** The leader's link adds 15 ms, and one follower's syncs take 150 ms. In 3 of 10 clusters that follower became the leader, and the median write rose from about 50 ms to between 170 and 705 ms.
In the others it fell to 27 ms. Without transfers, it was 45 ms in 4 of 7 clusters and 705 ms in the others.

**Cause.** `SlowLeaderDetector::FindSuccessor` ranked by polls, which involve no disk. The new leader's reads mostly stay under 200 ms, so it keeps the role.

**Fix.** Once the polls show a candidate, the leader reads the sync counters in every etcd's metrics before and after one log entry. It ranks by poll plus sync, and skips a member whose sync exceeds its own
by more than the link's delay. A member that cannot be measured ranks last, but stays eligible. This needs no new message, so it also works with followers of release 0.5.0.

**Rejected by argument.** Adding the sync to the reported poll time: equally slow disks would then prevent every transfer.

**Tests.** `test_leadership_does_not_move_to_a_member_with_a_slow_disk` chose the slow disk at its fourth transfer without the fix, and in none of eight with it. `SuccessorHasNoSlowDisk` covers the rule.

**Cost.** The measurement crosses the slow link. With a delay of 300 ms, the transfer took 5.1 s instead of 2.4 s (one run each).

**Limit.** Raft's own elections ignore the disks, and a leader whose reads stay under 200 ms keeps its role.
