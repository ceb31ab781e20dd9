# The leadership can move to a member with a slow disk (open)

**Found by** a model tester of the [transfer for short delays](slow-metadata-leader.md#delays-under-200-ms), which introduced it.

**Symptom.** The leader's link adds 15 ms, and one follower's syncs take 150 ms. In 3 of 10 clusters that follower became the leader, and the median write rose from about 50 ms to between 170 and 705 ms.
In the others it fell to 27 ms. Without transfers, it was 45 ms in 4 of 7 clusters and 705 ms in the others.

**Cause.** `SlowLeaderDetector::FindSuccessor` ranks by polls, which involve no disk. The new leader's reads mostly stay under 200 ms, so it keeps the role.

**Failed attempt.** Once the polls showed a candidate, the leader read the sync counters in every etcd's metrics before and after one log entry. It ranked by poll plus sync, and skipped a member whose sync
exceeded its own by more than its own delay. With a link delay of 15 ms, none of eight transfers chose the slow disk; without the change, the fourth did.

**What it missed.** A second model tester delayed the link by 100 to 300 ms. In 4 of 5 clusters, the healthy successor transferred its role to the slow disk within 4 s. With syncs of 200 to 250 ms, a restart of the
third member caused such a transfer in 4 of 7 runs. In one, the role stayed there, and the median write rose from 32 to 396 ms. Release 0.5.0 shows both too. By the code, a leader's reads wait for the slow disk while
the third member is delayed or absent, and the leader counts that as its own delay. A new leader also keeps its count of slow reads from its time as a follower.

**Why it was reverted.** It was incomplete, and its measurement crossed the slow link even if all disks were healthy. With a delay of 300 ms, the transfer took 5.1 s instead of 2.4 s (one run each).

**Rejected by argument.** Adding the sync to the reported poll time: equally slow disks would then prevent every transfer. Removing the transfer is no better on the whole.

**Not tried.** Bounding the allowed sync by the leader's own poll duration, and resetting the counts when the leader changes.

**Test.** `tests/known_issues/test_leader_with_a_slow_disk.py`, with both link delays. No test covers the restart.
