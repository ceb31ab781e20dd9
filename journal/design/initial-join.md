# The initial join

## Problem

The join kept 17 of 32 cores busy on one large node, and 48% of 38 one-core machines at a tenth of the full size. It also read each
spilled item vector dozens of times, at random.

Unless stated, the figures are from one virtual machine with 8 AMD EPYC (Zen 5) cores, and `separated` is `snapknn bench --users 1000000
--items 6000000 --workload separated --keep-roles --sparse-share 0.001`. A temporary trace recorded the elapsed time and the CPU time of each step.

## One node: serial sections and the size of a round

These are seconds on one node of 8 threads, with one run per column. Other changes landed between the columns, so only the
marked rows belong to each change.

| Step | Before | No flat hit array | Parallel hit collection, rounds of 131,072 | Rounds of 65,536, with larger batches in the ball index |
|---|---|---|---|---|
| Merge, which creates the queries | 0.9 | 1.2 | 1.0 | 0.4 |
| Search | 15.2 | **13.4** | **11.7** | 10.3 |
| Busy cores in the search | 5.7 | **6.9** | **7.0** | 7.1 |
| Search remote regions, which collects the hits | 0.7 | 0.9 | **0.5** | 0.4 |
| Finish | 3.9 | 7.1 | **4.2** | 3.7 |
| Commit | 2.2 | 2.5 | **1.8** | 1.9 |

- **Hits.** One thread copied every query out of its message, and every hit into one array, from which the senders copied it again.
  Queries now point into the messages, and each sender reads and frees the hits of its own queries.
- **Collection.** The runs of hits are found per message, in parallel, and the queries are routed in chunks.
- **Round size.** A round had 16,384 users per node, whatever its threads. It now has 8,192 per thread, within 16,384 per 4 GB of memory. Its deltas then
  fill several segments, whose encoding and syncs overlap. The peak memory rose from 6.9 to 7.2 GiB with 131,072 users per round.
  Twice that size was not adopted, because a node failure loses the round, and `KNN.SEARCH` waits for a step.
- The finish step grew in the second column because the reverse table is now built there.

## Large clusters: the limit on queries in flight

A round had at most 2^25 / P^2 users per node, to bound the query copies of the whole cluster. No machine holds those, but each node must hold the queries of all
nodes if nothing prunes. On 384 nodes the old rule gave 227 users per node, and so 3,400 rounds for the full size. A node now receives at most 40
full shares, which gives 460 rounds with 4 GB per node. This is arithmetic; no cluster of that size was run. A member searches at most 65,536 queries per thread at once, because a search's
state is several times larger than its queries.

## Balance

The planner assumed that a topic's work is the product of its items and its users. `join_benchmark separated --slice 0.1 --nodes 38 --phases initial`
builds one member of the tenth-size cluster, and showed that this no longer holds with [principal components per cluster](cluster-rotation.md).

| Region | Queries of one round | Pairs scanned per query | Microseconds per query |
|---|---|---|---|
| 0, part of a large topic | 47,700 | 61,000 | 49 |
| 2 | 47,000 | 71,000 | 51 |
| 15, small topics | 33,700 | 132,000 | 71 |

A member's time follows the count of its region's queries. The old model ignored where the users are, and split large topics for work that does not exist.
The fixed cost is now charged to the home cells of the sampled users, and the pairs are scaled to the share that the cluster has measured. A region stops
growing once it has its share of the work, and the sample has 8,192 balls instead of 4,096.

These come from the planner alone, for 38 nodes, three seeds, and one user in 15 near a single point. It chose 19 regions each time, so the mean share is 5.3%, and the lower bound 6.7%.

| Model | Users of the busiest region, % | Copies per ball |
|---|---|---|
| Items and unpruned pairs | 11.7, 11.4, 11.7 | 1.28, 1.29, 1.28 |
| Only the measured scan share | 11.6, 11.4, 11.9 | 1.13, 1.13, 1.14 |
| Only the users | 11.2, 8.1, 11.2 | 1.26, 1.26, 1.28 |
| Both | 8.9, 7.0, 8.3 | 1.07, 1.10, 1.06 |

On 384 nodes, the popular regions then took spare nodes from the full ones: over two seeds, the fullest node had 1.80 and 1.79 times the mean items, against 1.67 and 1.66 before.
Counting memory 1.25 times in the group sizes gives 1.48 and 1.64, and the busiest region 7 and 10 members instead of 4 and 8. The same weight in the cost of a candidate
unbalanced the scans on 38 nodes.

## Spilled vectors

The first idea was to choose each round's users by locality. It was dropped on arithmetic. Rows are stored in arrival order, so no chunk or page becomes
hot. In 12 or more dimensions, the 4,096 queries of a batch share few neighbors even if they are adjacent. Reads are saved only when the scope is a whole round.

So a large search over spilled rows now scans all of its batches first, and then scores all candidates in the order of their rows (`index/sequential_scoring.cc`).
It reads the file at most once, in merged ranges, on any data.

| 300,000 users, 6M items, `--memory-limit 2400MB`, half of the vectors spilled; one run | Per query | In row order |
|---|---|---|
| Search, core-seconds | 75.8 | 51.5 |
| Search, seconds | 11.6 | 9.5 |
| Spilled candidates per user | 50 | 56 |

The file was in the page cache, so this shows only the saved system calls. There are more candidates because the exact scores of the likely hits no longer
prune the rest; a second pass would cost more. A target node has about 95 rounds of up to three passes. With all 43 GB spilled and 2 GB/s, that is at most 1.7 hours
in place of 5 to 32 (arithmetic).

A pass reads a chunk in one burst, which the row cache soon forgets. Where the primaries' lists and the item vectors do not both fit, the vectors are therefore the ones that
spill. Lowering the lists' priority until the first snapshot would avoid the passes there, but delay the first lookups. It was not tried.

## Result

Three alternating runs of commits 023653d and b84209f, with verified lists. The new figures include the changes to the indexes and the shards. The same binary's times differed by up to 40% within a quarter of an hour on this machine.

| Initial join | Old, s | New, s | Old, core-seconds | New, core-seconds | Peak GiB per node, old and new |
|---|---|---|---|---|---|
| `separated`, one node of 8 threads | 41.2, 43.9, 35.2 | 21.2, 21.4, 17.3 | 193, 198, 166 | 121, 125, 99 | 6.5; 7.1 |
| `separated`, 8 nodes of one thread | 32.9, 32.0, 30.0 | 29.0, 29.0, 26.9 | 196, 197, 180 | 179, 177, 167 | 1.2 to 1.4; 1.4 to 1.5 |
| `overlapping`, 400,000 users and 4M items, one node of 8 threads | 27.8, 26.0, 28.7 | 21.3, 19.8, 19.8 | 143, 140, 144 | 148, 140, 141 | 3.8; 4.1 |

On 8 nodes, the one replan takes a fifth of the time, and the home search has a skew of about 1.25, because a query costs more in some regions than in others.
On one node of 32 threads at slice 0.002, the steps around the search took 4.6 microseconds per user. Other processes used that machine, so its count of busy cores says nothing.

## Not built

**Overlapping one round's delta writes with the next round's search.** The writes took 1.5 to 3 microseconds per user on one node, and the search takes 42 on
`overlapping` with only 4M items. A one-core machine spends its core on the network meanwhile. The gain would be about a tenth for `separated` on target nodes (arithmetic), and
needs two provisional rounds at once.

**Indexing the balls only at the end of the join.** That would make one step follow the size of the node.
