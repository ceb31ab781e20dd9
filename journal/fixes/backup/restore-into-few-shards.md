# A restore into few shards exceeded the memory limit

**Found by** a model tester of the operator's tools. Ten nodes of 100 MB with ten shards reached 110 MB.

**Cause.** Without users, `ChooseLogRange` assumed that a round's items spread over all nodes. A backup is ordered by shard, so a whole round reached one node.

**First attempt.** The assumption was dropped only below four shards per node. Six nodes of 100 MB with 24 shards still exceeded the limit.

**Fix.** Every round is sized as if all its items reached one node, as it already was once users exist. A higher threshold was rejected: rows spill to disk and clusters grow, so no shard count
keeps a shard below a 32nd of the limit. Interleaving the rows in `restore` would leave every other client. Ending a round by the bytes per destination needs a new peer message.

| Restore at dimension 768 into nodes of 100 MB, on 7 cores | Peak before, MB | After | Time before, s | After |
|---|---|---|---|---|
| 130,000 items, 6 nodes, 24 shards | 111, 111 | 83, 85 | 20, 22 | 38, and 77 beside twelve other clusters |
| 100,000 items, 24 nodes, 768 shards | 78 | 75 | 11 | 33 |

**Test.** `LogRangeTest.ItemsOfALoadMayAllReachOneNode` failed before.

**Cost.** A cluster of several nodes loads its first items in more rounds, as the times show.
