# What counts as a node's overhead

Admission charged `required_memory_bytes`, less the process, an even share of the rows and a tenth of the limit, of the fullest node on every node. That is right for lasting memory on a node with an even share,
but it also charged four other things.

| Memory | Seen as | Decision |
|---|---|---|
| Rows that a report includes before the model expects them | The gauge rose after a fast load, and fell again | A report bounds the overhead from both sides, and the estimate moves only as far as the bounds demand |
| What survivors keep after a lost node has returned | 0.91 became 1.11 with the same rows | The same bounds, widened by the share that the node has held, up to the share after a loss |
| The private copy of an image merge | Single inserts got `BUSY` at 0.96 | The node omits it, and ends the merge at 85% of its limit |
| The coordinator's state | 0.7 GB of rows counted as 1.08 on 1,000 nodes | The coordinator gives up its share |

## Options that were rejected

These were judged by arithmetic, and not built.

| Option | Why not |
|---|---|
| Charge the coordinator's excess once, and leave it its share | At 86 of 116 MB, a full share of 43 MB takes it to 129 MB |
| Report the gauge as rows over the remaining room | The room itself is zero at 87 MB, so inserts would still be refused |
| Spare any node with a large excess | The excess of a large region moves with its partitions, so the mark would wander |
| Compare every report with the share after a loss | True overhead would be admitted twice. Three large nodes would reach 96% of their limit after a loss |
| Report the allocator's free slots as reusable | It misses the gaps of tables, and the rows that survivors hold until a long move ends |
| Credit the memory of removed rows too | Users do not reuse what items have left |
| Keep the estimates only in the coordinator's memory | The next coordinator would charge the survivors' memory again, for good |

## What it costs

- After a loss, new overhead up to the share that a loss adds stays unnoticed. Without a loss, such a node still stays within 75% of its limit.
- During a steady load, growing overhead is noticed up to 5 s later than before.
- Sparing moves one share of the rows and ends an epoch, in each term of a cluster that needs it. It needs 9 members, so a smaller cluster is still charged for its coordinator.
- A former coordinator is an ordinary holder again. On 128 nodes of 116 MB, its required memory fell from 50 MB to the median of 44.
- The merge's memory is the growth since its start, up to an estimate from its rows and labels. So it can hide that much other growth while it runs.

## Not solved

A viral burst and wider balls add lasting memory that no admission has predicted. `tests/known_issues/test_memory_overhead.py` still shows that.
