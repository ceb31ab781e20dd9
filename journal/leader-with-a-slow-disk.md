# The leadership can move to a member with a slow disk (open)

**Found by** a tester of the [transfer for short delays](slow-metadata-leader.md#delays-under-200-ms), which introduced it.

**Symptom.** The leader's link adds 15 ms, and one follower's syncs take 150 ms. In 3 of 10 clusters that follower became the leader, and the median write rose from about 50 ms to between 170 and 705 ms.
In the others it fell to 27 ms. Without transfers, it was 45 ms in 4 of 7 clusters and 705 ms in the others.

**Cause**, by the code. `SlowLeaderDetector::FindSuccessor` ranks by polls, which involve no disk. The new leader's reads mostly stay under 200 ms, so it keeps the role.

**Why it is open.** The members would have to measure and exchange their sync times, which was not attempted. Reverting the transfer is no better on the whole.

**Test.** `tests/known_issues/test_leader_with_a_slow_disk.py`.
