# Long work never ended on unreliable hosts

The initial join on 450 shared machines stopped at 85%. An independent model tester reproduced that on 12 local nodes with a short stall every few seconds, and found the same for a mass expiry, a replan,
a drain and the standby fill.

| Cause | Fix | Test |
|---|---|---|
| A stall of 2 s evicted a node, whatever that cost | The node stays until its fault has cost as much | `DeferredEvictionTest`, `QuarantinePolicyTest` |
| A failed round was repeated at the same size | Its log rows, expiries and searches shrink, down to one, also under the next coordinator | `ResumedWorkTest`, `RoundLimiterTest` |
| Each failure restarted a rebuild, a move and the standby fill at the first page | Receivers keep the position of their pages. An unfinished move keeps its destinations | `ResumedWorkTest`, `PartitionTransferTest` |
| The standby fill waited until no shard was moving | It skips only the shards whose primary is moving | The simulation |
| A drain waited for any move, and for every segment with an absent holder | It waits for its own node's rows and segments, whose absent holders are replaced at once | `ResumedWorkTest.ADrainEndsWhileAnotherHolderIsDown` |

The scenario tests fail on the previous code. The simulation has a phase of lasting noise with a deadline for each snapshot.
[The design](../../design/progress-under-noise.md) has the measurements, the costs and the remaining limits.
