# Memory faults that remain open

**Found by** model testers and developers of the memory limit. No fix is built, so there is no cost.

| Fault | Evidence | Cause and possible fix |
|---|---|---|
| Overhead of small nodes | A [load of users](../memory/balls-of-one-group.md) settled at 1.13 of the capacity, with a peak of 90 of 100 MB. A load of items of dimension 512 into one node settled at 1.17 | The capacity sees the memory beyond its model only once the admitted rows are applied and searched |
| Longer lists, wider balls | On six nodes of 100 MB at 0.92, 500 items near the mean took the gauge to 1.30 and then 1.10, with a peak of 93 MB. At 0.93, the removal of 96% of the items took it to 1.07, which [now starts a replan](../memory/unbounded-balls-fill-memory.md) | The capacity sees the [reverse table's growth](../../design/round-memory.md#what-is-not-bounded) and the copies of balls only afterwards |
| Unequal limits | With `--hot-item-limit 200000`, a node that restarted with 100 MB among two of 8 GB reached 120 MB (`tests/known_issues/test_hot_items_on_a_small_node.py`) | A small node that the cluster cannot spare [gets all hot items](../memory/hot-items-on-a-small-node.md) from before its arrival |

The overhead of a load depends on the dimension. One node of 100 MB, loaded slowly with items of 200 topics, required 2 MB beyond the model at dimension 64 (170,000 items), 20 MB at 256 (65,000) and 11 MB at 1,024 (27,000).
After a restart, 2, 15 and 8 MB remained. The cells' rotations were a wrong guess, since cells of this size have none. The cause was not traced.

`tests/known_issues/test_memory_overhead.py` shows the first two: one node of 100 MB required 85 MB after a bulk load, and 76 MB after a burst.
