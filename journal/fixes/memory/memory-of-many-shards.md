# Many shards per node exceeded the memory limit

**Found by** a model tester of the limits.

**Symptom.** Four nodes of 100 MB with `--shard-count 4096` reached 105 to 150 MB with rows that they had admitted. With the default of 128 shards, they reached 79 MB.

**Cause**, by the code. `EstimateRowBytes` and `ComputeRowMemoryLimit` had no term for shards, but each copy has row stores, undo logs, ID tables and posting stripes. The nodes report that memory only after
the admitted users have been searched.

**Measurements.** The largest required memory of four nodes of 100 MB, in MB, with 256 dimensions and k = 50. Each line is one run of 0.5.0.

| Shards | Items, users | Empty | With the users | After the removal of half the items |
|---|---|---|---|---|
| 128 | 30,000, 40,000 | 36 | 59 | 61 |
| 1,024 | 30,000, 40,000 | 42 | 69 | 77 |
| 4,096 | 8,000, 4,000 | 63 | 77 | 80 |
| 4,096 | 30,000, until refused | 63 | 91 | 100 |

So both copies of a shard take 26 KB when empty, about 35 KB with one user and about 72 KB with 39. One node without backups showed half of that. The growth is logarithmic, as is the count of a row store's first chunks.

**Fix.** `EstimateShardOverheadBytes` is that curve, for the stored and the unprocessed users. Its part beyond a 20th of the limit is a lower bound of the overhead that the nodes report, so nothing counts twice.
Drains, the ball copies of a plan and the admission of a smaller node use it too.

| Rejected option | Why not |
|---|---|
| A term in `EstimateRowBytes` | Default clusters of 100 MB would lose a tenth of their capacity |
| A constant 80 KB per shard | Four nodes of 100 MB with 1,500 shards would accept no row |
| Allow the shards the whole tenth of the limit | With 128 shards, nodes of 100 MB already hold about 10 MB beyond the model |

**Tests.** `test_node_with_many_shards_stays_within_the_limit` in `tests/regression/test_required_memory.py`: with 2,048 and 4,096 shards, the first node reached 102 and 117 MB before, and no node more than 86 and 74 MB after.
It loads fewer items and smaller batches than the expected failure did, so that users are still admitted, and then removes items.
`CapacityTest.UnprocessedUsersNeedTheOverheadOfTheirShards` fails without the fix too. `DefaultShardCountsCostNoCapacity` covers the defaults.

**Cost.** A cluster with more than 62 shards per 100 MB of its surviving nodes may refuse inserts earlier. Snapshots, lookups and removals continue. By the model, four nodes of 100 MB are full with 4,400 empty shards.
