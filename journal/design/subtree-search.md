# Searches split by subtree

## Problem

A node split its searches by query. With 32 threads and 12 rounds per snapshot, a thread had about 48 queries and streamed most of the index for them.
No benchmark showed it: `join_benchmark` ran on one core, on at most 1.4M rows, because it kept a second copy of every row. It now generates the rows in
batches, and takes lists of thread and batch counts.

Unless stated, figures are core-seconds from `join_benchmark overlapping`, on an idle virtual machine of 8 Zen 5 cores (VNNI), in single runs. Repeats differ by
about 10%. With `--threads 32` on 8 cores, the work is divided as on a large node, but the threads do not compete for memory bandwidth as they would there.

## Roofline

A core issues about 6 billion `vpdpbusd` per second, each for 16 rows and 4 coordinates. The first filter on 16 to 20 coordinates therefore allows 19 to 24
billion scanned pairs per second. A large batch reaches 5.5 to 8 billion: the first filter is 47% to 52% of the profile, the later filters and the estimates
25% to 30%, and boxes 5%.

A pass also reads up to 4.7 KB per block of 64 rows, whatever the batch. A core loads about 5.6 GB/s in this pattern, since a block's lines are
requested only shortly before their use. That is 0.5 to 0.8 microseconds per block, as much as filtering 60 to 100 queries. With 48 queries, of which a quarter
reach a block, the read was over 80% of the time.

## Design

A batch has at most 4,096 queries and one `CandidateRanker`. Each thread scans other subtrees for all of them.

| Choice | Reason |
|---|---|
| The threads share each query's candidates, under a mutex per query, and its tolerance, as a relaxed atomic | With private lists, each of 32 threads would keep its own best 82 and score them: 32 times the vector reads, or a merge of estimates and a weaker bound. A stale tolerance is only larger. The mutex is 2.6% of a profile with small batches |
| A task takes about 16 small subtrees from all over the tree | Its work is then the same wherever the queries lie, so few tasks suffice. Each task encodes the queries again, at the cost of about 4,000 rows per query |
| Batches run side by side, and each asks the pool for helpers | No barrier spans all threads. An index too small for the threads is still split by query |
| Queries are ordered by their nearest cluster | A batch then covers few clusters, with many queries each |
| The match uses the same plan | It had its own, with contiguous subtrees |

## Result

One node at slice 0.01: 20M items, 15,000 unbounded queries of 100 hits. All checksums were equal.

| Threads | Batches | Commit 023653d | By subtree |
|---|---|---|---|
| 8 | 1 | 14.7 | 13.3 |
| 8 | 4 | 28.7 | 13.7 |
| 8 | 12 | 49.5 | 19.8 |
| 32 | 1 | 28.7 | 12.8 |
| 32 | 4 | 59.1 | 15.5 |
| 32 | 12 | 106.2 | 19.3 |

The match took 12.8 to 16.7 before and 13.3 to 15.3 after, so it gained nothing. One query takes 55 ms of CPU time, which 8 threads turn into 9 to 10 ms.

## What did not pay

Two runs each, on 10M items with 65,536 unbounded queries, for one node and for a member of a group of four.

| Attempt | One node | Group member |
|---|---|---|
| No change | 32.9, 29.7 | 13.0, 14.0 |
| Batches formed by a k-d split of the queries | 32.1, 32.6 | 13.1, 13.6 |
| The same, continued down to 64 queries | 28.8, 30.8 | 13.4, 13.6 |
| Subtrees in random order, so that the sample's bound falls sooner | 32.1, 32.0 | 13.5, 13.9 |

I had expected the sample pass to be a quarter of a search, since it starts without a bound. It is a tenth, and 0.04% of the guesses fail.

## Left

- The read per block could be halved by storing the last 32 coordinates row by row, and testing the few surviving pairs singly. Flat data needs those
  coordinates by column, so the layout would have to be chosen per index. I estimate 15% for large batches and 35% for small ones; it was not built.
- The first filter runs near its roofline. [The kernel's journal](kernel.md) lists the bounds that failed to reduce its work.
