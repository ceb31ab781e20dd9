# A loss ended the sparing of the coordinator, and stopped all inserts

**Found by** an independent tester of the memory fixes, before their release. Nine nodes of 100 MB with 100,000 source names went from 0.99 to 1.42 of the capacity when one of them was lost.

**Cause.** Admission counted on a coordinator without rows after the loss, but the sparing needed 8 other live holders. The model also forgot the successor's share when the spared node itself was to leave,
and a successor whose gain was below a 20th kept its share even if the rows did not fit then.

**Fix.** No condition of the sparing depends on the loss. The 9 members include those that are down or drained, a cluster that is full takes any gain, and the capacity always leaves out one share.

**Test.** `FullSparedClusterTest`, whose five cases fail without the fix.

**Cost.** A cluster that has shrunk to fewer than 9 nodes may still spare its coordinator, if that adds capacity.
