# Lookups of one shard through many nodes exceed the memory limit

**Found by** a model tester of lookups.

**Symptom.** 32 nodes of 100 MB had k = 256 and a `memory_capacity_used` of 0.3. One client per node looked up the 990 users of one shard with scores, every 150 ms. There was no fault.

| Run | Largest peak |
|---|---|
| As above | 151 MB |
| Release 0.5.0 | 191 MB |
| 16 nodes | 105 MB |
| As many users, of all shards | 77 MB |
| k = 50 and 3,000 users | 78 MB |

**Cause**, by the code. `ReplyLimiter::ServeQueuedRequests` starts a request of any size if its connection holds less than `kMinConnectionBytes`, and `kMaxBatchSize` counts lists instead of bytes.
So 31 peers each run a batch of 4.2 MB, which the capacity omits.

**Fix.** Batches have a [byte budget](../../design/peer-read-budgets.md).

**Test.** A node reached 144 MB in `tests/regression/test_lookups_of_one_shard.py` without the fix.
