# Answering KNN.SEARCH

Targets: at most half of Faiss's CPU time per query at the same batch size, with 2M and 20M items; and no snapshot over 1 s late during a
flood of searches. [docs/performance.md](../../docs/performance.md#lookups-and-searches) has the current figures. The flood target is met. The CPU target is met in
26 of 27 runs; the other, 16 queries on 16 nodes, reached 1.86 instead of 2.

All measurements used `bench/compare_search_faiss.py` on `overlapping` data, with one thread per node. The 32-core machine had a load average of
35 to 100, under which Faiss's own time varied by up to three times. Against its fastest runs in any experiment (24 ms for one query and 5.1 ms at
16, with 2M items), 4 nodes reach about 2, and 16 nodes only 1.3 to 1.9 at those two sizes. Figures are CPU ms per query over three runs.

## Which nodes to ask, and with what bound

| Design, 2M items | Nodes | Batch 1 | Batch 16 | Batch 256 |
|---|---|---|---|---|
| A: every node at once, unbounded | 16 | 34.5 to 42.5 | 4.8 to 5.2 | 1.68 to 1.76 |
| B: the home group, then the others within its bound | 16 | 24.0 to 29.5 | 5.0 to 5.5 | 1.03 to 1.27 |
| B again, on a later commit | 16 | 17.7 to 19.4 | 3.6 to 4.3 | 0.82 to 1.13 |
| C: one home member, then the others within its predicted bound | 16 | 15.5 to 18.2 | 2.4 to 3.1 | 0.56 to 0.81 |
| B | 4 | 9.4 to 11.4 | 2.3 to 2.5 | 0.62 to 0.70 |
| C | 4 | 8.7 to 9.9 | 2.0 to 2.6 | 0.54 to 0.60 |

The first two rows ran one after the other, and the later pairs alternated.

- **A** met the target on 4 nodes, which hid its flaw: each node finds its own best 50, and that ball widens with the node count.
- **B** did nothing for batches of 16. Every node is a home node of some query, so every node read its index twice.
- **C** was adopted. A member holds a random sample of its region, so its share of the results, plus three standard deviations, predicts the
  bound. A third pass repairs a wrong prediction. Exactness does not depend on the routing, since every node is asked.

`bench/alternatives/search_passes/` has A and B. Skipping the regions that the bound does not cross was not built. It would save messages on
large clusters with separated data, but exactness would then depend on the plans of a running replan.

## Sharing a node with rounds

The indexes cannot be searched during a step, so every step may wait for one call into the engine.

| Design, 20M items on one node | Batch 16 | Batch 256 | Worst lag in a flood | Answers in that flood |
|---|---|---|---|---|
| Calls of 200 ms, and 25 ms inside a round | 41 to 57 | `BUSY` from query 69 | Not run | Not run |
| Calls of 1 s, which a step cancels after 30 ms | 20 to 26 | 5.0 to 16.9 | 107 ms | 313 |
| The same, and the call time halves at each cancellation | 24 to 25 | 4.7 to 6.1 | 179 ms | 831 |

**Wrong guess: short calls are enough.** With 2M items on 16 nodes, the worst lag was 0.6 to 1.0 s. With 20M items, a lone query took 50 to
85 ms, so a call held too few queries to share its reads. Cancellation bounds the delay whatever the estimate, and took that lag to 0.46 s.

The flood has a snapshot every second, which suggested that most calls of 1 s were cancelled. The last row also made the timeout of a call between
nodes longer than the executor's own limit; before that, 128 searches had timed out.

The receiving node runs one batch at a time, and halves it when it takes over 2 s. Overload is therefore refused there, before any node has worked on it.
