# Surplus copies kept a cluster full

**Found by** two model testers, of the storage layer and of overload.

**Symptom.** A cluster at 0.9 of its disk capacity lost a zone and got it back. It then stayed at 1.1, and refused every insert. If the zone had the coordinator, an outage of 15 s sufficed.

**Cause.** Nothing removed the fourth copy that a repair leaves when the holder returns. That was deliberate, because an outdated inventory could have made a removal unsafe. And a new
coordinator knew no copy of a node that gave it no inventory, so the delay of 30 s did not apply to them.

**Fix.** Each pass of the repair removes one surplus copy per segment, from the fullest disk whose copy adds no failure domain. The other three holders must be responsive, not draining, and
have current inventories, and the request is [fenced](late-removal-of-a-copy.md). While a node of the previous term is down for less than the delay, only segments with one known copy are
repaired. Nodes that were already down before the term do not count, or repeated failovers would postpone the repair without end.

Counting surplus copies as garbage, so that checkpoints replace them, was rejected: it writes the data three more times on disks that are already too full.

**Tests.** `SegmentSafetyTest.SegmentsReturnToThreeCopiesInThreeDomainsAfterAnOutage` and `NewCoordinatorWaitsForTheRepairDelay`.

**Cost.** The copies of a lost coordinator are restored after 30 s, like those of any node, instead of at once. Other repairs and drains also wait during that time.
