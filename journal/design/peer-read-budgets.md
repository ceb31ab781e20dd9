# Byte budgets for reads between nodes

**Problem.** Three buffers had no bound in bytes: the [requests behind a slow link](../fixes/lookups/lookups-over-a-slow-link.md), the [replies for one shard](../fixes/lookups/lookups-of-one-shard.md),
and the [exclusions of searches](../fixes/memory/large-exclusion-sets.md#searches). In the last two, each of P nodes could make one node hold a message of several megabytes.

**Decision.** A caller keeps each such message within 2 MiB / P, and keeps the rest itself. No grant or retry is needed, and nothing is refused.

| Change | Its test before | After |
|---|---|---|
| A connection takes requests only while it has under 512 KiB of output, and a cancellation frees the others | By the code, all 64 MiB of the cancelled requests stay | At most 1 MiB |
| A batch of lookups ends at the budget. A connection's minimum share of the replies is an equal share, instead of 64 KiB | 144 of 100 MB | Within the limit |
| A search whose exclusions exceed the budget filters pages of results on the node that holds the set. A primary returns the subjects in parts | 446 of 100 MB | Within the limit |

| Option, not built | Why not |
|---|---|
| The receiver grants the bytes first | A paused caller would hold its grant. One admitted set of 8 MB still has about six copies on a node that sends and serves it |
| The receiver stops reading | Lookups would wait behind a search, and the bytes would move to the kernel |

## Cost

The old and the new build alternated on 5 cores of a machine whose load average was up to 88, so only ratios count. Lookups went through one of 12 nodes, with k = 50.
Figures are medians, with the worst run in parentheses. The CPU time is that of all nodes.

| Lookups | Runs each | Users per core-second, old | New | p99 in ms, old | New |
|---|---|---|---|---|---|
| 1 user, 8 connections | 48 | 18,600 (15,100) | 18,600 (13,800) | 0.66 (2.5) | 0.65 (1.8) |
| 1 user, 32 pipelines of 16 | 14 | 112,000 (98,000) | 111,000 (94,000) | 5.6 (6.7) | 5.4 (5.7) |
| 200 users, 16 pipelines of 4 | 48 | 870,000 (504,000) | 870,000 (469,000) | 12.0 (72) | 12.2 (62) |

An earlier series of 14 runs had shown the first and the last row 4% and 7% slower. Smaller batches were the suspected cause, but the longer series shows no difference.

| One search | Old, three runs | New |
|---|---|---|
| 500,000 exclusions, among them every second of 100,000 items; 12 nodes | 131 to 395 ms | 14 to 29 ms |
| 99,990 of those items excluded | 25 to 36 ms | 84 to 127 ms |
| The nearest 50,000 of 1.2M items excluded; 16 nodes; not alternated | 30 to 40 ms | 60 to 70 ms |
| The nearest 1,000,000 of those | 2.3 to 3.1 s | 2.3 to 2.4 s |

Paging had been rejected on paper, because the last case needs over 100 pages and a new snapshot restarts a search. It takes no longer than sending and sorting the set on every node did.
Each page is another scan, so the ratio will be worse on nodes with far more items. That was not measured.

**Not bounded.** A search may always carry 4,096 IDs, so that users with the default limit need one pass. Above 64 nodes, that term grows by 32 KiB per searching node.
