# Faulty nodes that pass the tests by chance

**Found by** a model tester of client histories. A machine that dropped 30% of its incoming packets delayed snapshots 2 to 6 times in 90 s, and sometimes got a healthy node quarantined.

**Cause.** Every test was a single call, which such a node often passes. One pass ended a series of failures, and about four ended a probation. A node that had timed out returned without any probation, so one pass
admitted it however many tests it had failed.

| Option | Verdict |
|---|---|
| More speed tests during a probation | Not built. On a busy machine a healthy node fails one of 30, and would never return |
| Count slow pings | Not built. A busy event loop looks the same |
| Count the pings that the kernel had to retransmit | Chosen. The kernel of a busy or paused process still acknowledges, and a short cut counts once |

Two peers ping the suspect and each other, which tells its link from theirs and from a lossy network. A retransmission on one of the coordinator's connections starts the test of both ends.

| Other fault | Fix | Test in `StallTest` |
|---|---|---|
| A new or returning node passes only now and then | Failed tests start a probation | `KeepsOutANewNodeThatPassesItsTestsOnlyNowAndThen` |
| A node stops for 5 s of every 10 s, and joined 20 times in 200 s | A second timeout starts a probation, and each further one restarts it | `KeepsOutANodeThatKeepsTimingOut` |
| A healthy node was quarantined too in 3 of 30 runs; in the two that were read, the lossy coordinator took it for unreachable | Beside slow pings, five must fail instead of two | `KeepsANodeThatMissesTwoPingsWhileTheOtherPingsAreSlow` |
| A drained coordinator was never tested, as a model tester of operations found | It is | `RetiredCoordinatorTest.IsReplacedIfItsDiskHangs` |

**Result.** 22 runs of 90 s had 83 to 88 snapshots and at most one delay, of up to 6.2 s. Eight others had several delays of up to 45 s, which I first took for a second cause. Each of them ran beside
[64 nodes on one core](equal-cpu-shortage.md). Two control runs without any loss then had the same delays at the same moments, in which every etcd on the machine timed out.

One seed in 48 still delayed snapshots by 21 s in the simulation, probably because a few retransmissions used up the test's 3 s. Two losses now suffice if the pings do not end, and 96 of 96 seeds pass.

**Cost.** An admission takes 20 more round trips. A node that was unreachable when it arrived, or that times out twice within a minute, returns 9 s later.

**What remains.** A loss below about 3%, or on a link that counts as busy, is not found. A disk whose small writes take under 1 s is left to the hedged writes. A failover keeps a quarantine, but forgets how often its
probation has doubled.

**Open.** A model tester's rerun with a lossy coordinator had two delays, of about 6.5 s and 19 s, in 3 of 4 runs on a shared, loaded machine. None of the [next 58 runs](inconclusive-loss-tests.md) had a
second delay. The cause is unknown, so no fix for it could be tested. The machine's load may explain it, as above, but nothing confirms that. `tests/known_issues/test_packet_loss.py` runs that case as an expected failure.

**Tests.** Those above, which failed before; `StallTest.QuarantinesANodeThatLosesPackets` and `KeepsAllNodesIfAllLinksLosePacketsAlike`; `tests/regression/test_packet_loss.py`.
