# The users of one topic exceeded the memory limit of a group

**Found by** a model tester of the core, with 112 of 100 MB at dimension 16. A model tester of the capacity rules found the second load below.

| Cause | Fix |
|---|---|
| The planner balanced memory only up to groups of 1.25 sqrt(P) nodes, and did not know their room | It uses fewer regions until each group fits (`Capacity::ComputeMaxPartitionRows`). One region always does |
| Searches added balls during a replan, and the reports of memory came seconds later | Each node counts its rows in the prepare step. Above its room, the searches wait for a new plan. The sample lacks the pending users, so each further attempt halves the regions |
| A plan could spend the whole remaining capacity on ball copies | Further copies must leave the measured overhead and 10 MB per node |
| Each round gave each shard an undo log of at least 1.5 KB, but only records counted toward a merge. A heap profile showed 7.7 MB of them on a node with 23,000 primary users | A log counts as 32 records, and the logs merge at two records per user instead of three |

These are single runs on nodes of 100 MB, each until the capacity refused a write. A cell has the peak and the largest `memory_capacity_used`.

| Load | Before | First two fixes | All fixes |
|---|---|---|---|
| 16 nodes, dimension 256, about 530,000 users of one topic | 139 MB, 2.54 | 101 MB, 1.55 | 90 MB, 1.46 |
| 6 nodes, dimension 256, 88,000 users and then items | 100 MB, 1.52, with 22,000 items | Not run | 84 MB, 1.08, with 50,000 items |

The [replan for uneven memory](replan-for-uneven-memory.md) did raise the peak: in the first run, it followed the searches, chose five regions again, and took the peak from 121 to 139 MB without lowering the required memory.

**Wrong guesses.** Neither `tcache_max:1024` nor `cache_oblivious:false` in jemalloc lowered the required memory.

**Tests.** `test_items_after_users_stay_within_the_capacity`, which is slow,
`PlannerTest.UsesFewerRegionsIfTheBallsOfOneTopicDoNotFitIntoAGroup` and `UserShardTest.MergesTheUndoLogsOfManySmallRounds`.

**Cost.** Both loads end with one region, where a new item reaches every node. Rounds wait during such a replan: on shared cores, the first load was published after 182 s instead of 128 s. Undo logs merge more often, which was not timed.

**Open.** With all fixes, a run with 460,000 users reached 100.7 MB (`tests/known_issues/test_group_memory.py`). It was not traced. The likely cause is that a less full cluster lets a group
take more balls before the replan, and `ComputeMaxPartitionRows` leaves out the measured overhead and the memory of the move.
