# Copies of exclusions exceeded the memory limit

**Found by** a model tester of the feed commands, on nodes of 100 MB.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A backup of users that exclude an item per snapshot reached 151 MB, and now 63 MB. After a compaction, the load of such a shard filled the disk | Each edit writes the user's whole set, and the replaced rows were freed only after a whole delta | A row of the open round is freed when it is replaced | `ExclusionShardTest.DeltaWithManyEditsOfOneUserKeepsOnlyTheLastRow` |
| One search with 100,000 exclusions on 56 nodes reached 127 MB, and now 43 MB | The calls to all nodes ran at once, each with two copies | At most 2 MiB of exclusions, or one call, are in flight | `test_one_search_for_a_user_with_very_many_exclusions` |

**Cost.** A search with many exclusions calls the nodes in turn, so its latency grows with their count.

**Open.** A node does not bound the bytes of the searches that its peers send [at the same time](large-exclusion-sets.md).
