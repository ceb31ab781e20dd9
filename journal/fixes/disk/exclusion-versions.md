# One more exclusion per user stopped the snapshots

**Found by** an independent model tester. Eight nodes held 11,475 users with 4,096 exclusions each, at 0.9 of the disk capacity. After two requests of 180 kB, every round failed on full disks, and a later removal was never published.

**Cause.** An edit wrote a new copy of the user's whole set, and kept those of the committed round and of the newest snapshot. Admission counts one.

**Fix.** An edit stores only its own IDs, as a [layer](../../design/exclusion-layers.md). The removal of a user allocates nothing.

**Result.** The same two requests were published in 0.4 s, and the scratch files grew by 1 to 5 MB per node. Replacing whole sets without a snapshot ended in `BUSY` after 2,350 users, as their deltas
filled the capacity, and the next snapshot was published.

**Tests.** `ExclusionSpaceTest` and `ExclusionModelTest`.

**Cost.** No capacity. An edit with its publication takes up to a quarter more CPU time for a set of 4,096.
