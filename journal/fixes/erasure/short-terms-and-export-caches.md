# Short terms and an export's cache kept deleted users

An independent model tester of the write path found a deleted user's vector at twice the erase timeout in two cases, with empty `problems`: when the coordinator was killed every 3 s, and while a client read the pages of one shard.

**Cause.** Both timers restarted instead of running out. Each term waited one failure timeout before it first advanced the GC generation, without which a replaced segment that outlived a failover is never an orphan.
And each page renewed the idle timeout of the export's buckets, which hold the shard's whole history.

**Fix.** The head stores the time of the last advance, so its interval runs across terms. The buckets have a maximum age of a quarter of the erase timeout, after which the next page loads the shard again.

**Test.** `SlowErasureTest.ErasesInTimeIfEveryTermIsShort` and `ScratchErasureTest.ErasesTheCacheOfAnExportInProgress`.

**Cost.** An export that reads one shard for longer than that, which is 6 hours by default, loads it again.
