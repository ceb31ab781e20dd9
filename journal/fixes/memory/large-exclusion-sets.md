# Very large sets of exclusions exceed the memory limit

**Found by** a model tester of the feed commands (rounds), and in the review of [an earlier fix](copies-of-exclusions.md) (searches). Both cases use 16 nodes of 100 MB and the largest `--exclusion-limit`, 1,048,576.
Both grow with the node count times that limit. One set at the default limit has 32 KB.

## Rounds

**Symptom.** When 32 users at the limit got new vectors, nodes reached 116 to 177 MB.

**Cause.** `Shard::CountSearchableSlots` always takes a first user, so every node may send 8 MB of IDs in one round. They travelled in messages of 4 MB, two per link at once, and `GroupMember::AnswerQueries` copied all sets to the heap.

**Fix.** A primary sends batches of 256 KiB. A member leaves them in the row cache, and searches in passes that hold a 32nd of its limit or one set (`engine/steps/paged_exclusions.h`).
A set could already arrive in several batches, so no message changes.

**Tests.** In `tests/regression/test_exclusion_memory.py`, the first node reached 166 MB without the fix, and all nodes 75 to 83 MB with it. A second test there and `PagedExclusionsTest` check that the passes lose no ID.

**Cost.** A member reads the exclusions at least twice, and the queries once per pass. It was not timed.

## Searches

**Symptom.** If every node gets `KNN.SEARCH USER` for one such user at once, the first node reaches 497 MB (`tests/regression/test_search_memory.py`).

**Cause**, by the code. The user's primary copies the set for each caller, and all callers visit the nodes in the same order. No node bounds those bytes.

| Option | Objection at first |
|---|---|
| The receiver grants the bytes before they are sent | It changes the protocol |
| `rpc::ServeWithinBudget` | It refuses a request only once that is in memory |
| Each caller visits the nodes in another order | The primary still copies the set for all callers, and callers queue at any slow node |
| The caller keeps the set, and filters pages of results | A user excludes its nearest items, so one search may need hundreds of pages, and a new snapshot would restart it |
| Refuse the setting | It lowers a limit |

**Fix.** Filtering pages of results was [built and measured](../../design/peer-read-budgets.md) after all, with the set on the primary.
