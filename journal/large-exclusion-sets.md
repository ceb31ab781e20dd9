# Very large sets of exclusions exceed the memory limit (open)

**Found by** a tester of the feed commands (rounds), and in the review of [an earlier fix](copies-of-exclusions.md) (searches). Both cases use 16 nodes of 100 MB and the largest `--exclusion-limit`, 1,048,576.

| Trigger | Peak | Cause, by the code | Possible fix |
|---|---|---|---|
| 32 users at that limit get new vectors | 116 to 177 MB | `Shard::CountSearchableSlots` always takes a first user, so every node may send 8 MB in one round. `GroupMember::AnswerQueries` copies all those sets to the heap | Send each set with its page of queries, or let only some nodes search such users in a round |
| Every node gets `KNN.SEARCH USER` for one such user at once | 497 MB on the first node | The user's primary copies the set for each caller, and all callers visit the nodes in the same order. No node bounds those bytes | Let the receiver grant the bytes before they are sent |

Both grow with the node count times `--exclusion-limit`. One set at the default limit has 32 KB.

**Why it is open.** Both fixes change the protocol, and neither was attempted. `rpc::ServeWithinBudget` refuses a request only once it is in memory, and refusing the setting would lower a limit.

**Tests.** `tests/known_issues/test_large_exclusion_sets.py`.
