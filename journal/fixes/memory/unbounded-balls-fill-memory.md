# A cluster without items was full

A model tester of overload let all items expire on six nodes at 83% of their memory capacity. The gauge rose to 1.3, the nodes reached 110 of 100 MB, and every insert got `BUSY`, although only items could shrink the balls again.

**Cause.** Without items, each ball crosses every region. The replanner tolerated the copies of a square grid whether or not they fitted, and the planner was always allowed the present mean. Without items, the gauge assumed
sqrt(P) copies even under a plan of one region, so a manual replan did not help.

**Fix.** The gauge uses the measured copies whenever there are balls, and otherwise at most one per region. If all users would not fit with the mean copies of the searched ones, a replan starts that allows only as many as fit. The remaining
searches wait for it, since they are what takes the memory. This covers any removal that widens balls. Short disks cause no such replan: the copies are a small part of their demand.

Admitting items while balls are unbounded was rejected, because it leaves the memory above the limit.

**Tests.** `CapacityTest.BallsWithoutItemsGetAsFewCopiesAsFit`, and `test_items_can_be_written_again_after_all_have_expired` on real processes. In the tester's scenario, the gauge now falls to 0.59, and the peak is 87 MB.

**Cost.** That snapshot waits for a replan, and new items reach more nodes until their growth causes the next one.

That test then failed now and then, for [another cause](pinned-spilled-messages.md).

It failed once more in four runs, with a plan of two regions. By the model those copies fitted, but the gauge also counts the fullest node's overhead, and stayed above 1 for 120 s without a replan.
Once half of the plan's items are gone, the copies must now fit beside that overhead (`CapacityTest.BallsThatRemovalsHaveWidenedMustFitBesideTheOverhead`). Counting it always was rejected:
any load that ends slightly above the capacity would then stop the rounds for a replan. The cause is inferred from the log and the arithmetic, since that plan did not recur.
