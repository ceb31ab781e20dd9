# The scratch file ignored the disk limit

A model tester of overload wrote 500 items near the mean of the data to four small nodes at 89% of their disk capacity. Their files reached 368 MB under a limit of 330 MB, and about 100 rounds failed.

**Cause.** The row cache extended its file without asking the quota, which learned of the size afterwards and kept its reserve meanwhile. The capacity model had no term for a round's new list rows and deltas, so these took the space of the round's own segments.

**Fix.** The cache charges each new extent to the quota, which gives up its reserve or refuses. The model counts four rows of the longest list per user, on the primary and on the backup, and the round's deltas on both, as far as they exceed the
caches. The quota alone would only have moved the excess into the memory.

**Tests.** `RowCacheTest.ScratchFileStaysWithinTheDiskQuota`, and `test_spilled_rows_stay_within_the_disk_limit` on real processes.

**Cost.** Up to 28 KB of disk capacity per user at k = 50. A node whose disk is at its limit nevertheless kept the rows in memory, until a [later fix](../memory/unspilled-rows.md).
