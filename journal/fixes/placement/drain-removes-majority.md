# A drain removed the majority, or was dropped

**Found by** a model tester that checked clients' histories. Another tester confirmed the dropped drain.

**Symptom.** With three of seven nodes down, the drain of a live node succeeded and left three of six. Rejoining and draining both need a majority, so nothing could undo it.
Separately, the drain of a drained node that was just joining again was acknowledged, and never happened.

**Cause.** The drain counted members, live or not, and the new placement tested the quorum before it retired the node. A rejoining member was still marked as draining, so the
request changed nothing, and the join then cleared the mark.

**Fix.** The request is refused if the remaining members have no live majority. That alone is too little, because nodes can fail during a drain: a node is also retired only while the
others have a majority, and `problems` names a drain that waits. A drain of a retired member retires its newest process.

A first version of the fault scenario `drain` repeated its request until the node had left, and so found a third fault. Each request started an epoch, which interrupted the moves, and a drain under load
took over 60 s. A request that changes nothing now commits nothing (`RepeatedDrainRequestStartsNoEpoch`).

**Tests.** `SegmentSafetyTest.DrainThatWouldRemoveTheMajorityIsRefused`, `AcceptedDrainWaitsWhileTheMajorityNeedsTheNode` and `DrainOfARejoiningNodeTakesEffect`.

**Cost.** During an outage, the nodes that are down must be drained first. A failure that the coordinator has not noticed at the retirement still counts as one after it.
