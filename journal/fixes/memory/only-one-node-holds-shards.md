# The health check passed while one node held all shards

**Found by** a model tester of the [placement for unequal limits](unequal-memory-limits.md). Two of three nodes restarted with too little memory, and got no shards. The health check and `/readyz` passed,
so the rolling restart went on, and 53 of 583 lookups failed.

**Cause.** A backup counted as missing only if the target placement had one.

**Fix.** While a member lacks memory, every shard without a backup counts, and that member does not become ready.

**Test.** `test_shards_on_the_only_large_node_count_as_missing_a_backup`, which leaves `/readyz` out.

**Cost.** Such a rolling restart waits until the operator raises the limit that `problems` names.
