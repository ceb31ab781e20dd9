# Lists that release 0.7.0 computed wrongly survived the upgrade

**Found by** an independent model tester. After the documented upgrade of a cluster with `inner_product`, 3,200 of 8,000 lists stayed wrong.

**Cause.** Release 0.7.1 fixed the match, but the verification of lists ran only for clusters from before version 4.

**Fix.** A cluster with `inner_product` that comes from release 0.7 [searches each user once](../../design/inner-product-repair.md).

**Result.** No list was wrong in the first snapshot after the finalization, from 0.7.0 directly and through 0.7.1.

**Tests.** `InnerProductUpgradeTest`: the repair, the snapshots during it, a rollback, and no search for other metrics or a new cluster.

**Cost.** One search per user, once, which was not timed at size. No capacity. If the upgrade is finalized before those searches end, the next snapshot waits for the rest.
