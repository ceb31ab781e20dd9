# Rows that could not be spilled exceeded the memory limit

**Found by** a model tester of the operator's procedures. Another program filled a node's file system, and a takedown took that node to twice its limit.

**Cause.** After a failed spill, the row cache kept allocating chunks without a bound.

**Fix.** The resource monitor gives the cache a maximum beside its budget. Above it, the cache retries the spill, and then refuses. Edits and buffers check that before they change anything (`RowCache::RequireCapacity`),
so the round is aborted and the lists stay readable. Any other allocation fails 32 chunks later, and its store counts as lost. A message that cannot be stored fails the receiver's next step, because the sender would blame the link.
While the cluster's disks are full, such failures quarantine no node, since the others could not spill its rows either.

| Option, on paper | Verdict |
|---|---|
| Block the allocation until a spill succeeds | The compactions that free space need rows too, and start only between rounds |
| Treat every refusal as lost rows | On full disks, both copies of a shard would be dropped in every attempt |

A model reviewer found that the first version could corrupt a shard. The abort of a round stored the open delta only to discard it, so it threw the same refusal and left the round's edits in place.
The abort now stores nothing.

**Tests.** `RowStoreTest.RefusesRowsThatFitNeitherIntoMemoryNorIntoTheFile`, `UserShardTest.AbortsARoundWhoseRowsCannotBeSpilled` and `tests/regression/test_unspilled_rows.py`. The simulation's caches now have a maximum too.

**Cost.** A cluster whose rows fit neither into its memory nor on its disks publishes nothing until it gets space. Each edit reads two more atomic counters, which was not timed.
