# Many shards per node exceed the memory limit (open)

**Found by** a tester of the limits.

**Symptom.** Four nodes of 100 MB with `--shard-count 4096` reached 105 to 150 MB with rows that they had admitted. With the default of 128 shards, they reached 79 MB.

**Cause**, by the code. `EstimateRowBytes` and `ComputeRowMemoryLimit` have no term for shards, but each copy has row stores, undo logs, ID tables and posting stripes. The nodes report that memory only after
the admitted users have been searched.

**Why it is open.** The fix is a term per shard copy. Its size has not been profiled, and it lowers the capacity of every existing cluster, so it was not attempted.

**Test.** `test_node_with_many_shards_stays_within_the_limit` in `tests/known_issues/test_memory_overhead.py`.
