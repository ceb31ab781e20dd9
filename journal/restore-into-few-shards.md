# A restore into few shards exceeded the memory limit

**Found by** a tester of the operator's tools. Ten nodes of 100 MB with ten shards reached 110 MB.

**Cause.** Without users, `ChooseLogRange` assumed that a round's items spread over all nodes. A backup is ordered by shard, so a whole round reached one node.

**Fix.** Below four shards per node, a round is sized as if all its items reached one node, and that restore peaks at 87 MB. The tester's runs with 5 to 32 shards per node had stayed at or below 85 MB.

**Rejected.** Doing so always, which divides the rounds of every first load by the node count. So [a risk remains](open-memory-faults.md) with large shards.

**Test.** `LogRangeTest.ItemsOfALoadMayAllReachOneNodeIfShardsAreFew`.

**Cost.** Such a cluster loads its first items in more rounds.
