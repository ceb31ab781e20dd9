# Labels in the capacity model

Three admitted loads exceeded a limit, each because one rule converted rows into bytes by itself, or used a mean where a client chooses the rows.

| Load | Before | Cause |
|---|---|---|
| A burst of items with 250 distinct labels each, on 24 nodes of 150 MB | A peak of 186 to 190 MB | The bound on one group's unreported items counted only the items |
| `UPDATEITEMS` of the few items that have 4 KB of labels | `disk_capacity_used` of 1.5 | A round stores their labels again, and admission assumed the mean size |
| Items that make four labels categories, after users that accept all four | Inserts got `BUSY` | Each ball got three further copies at its next search, which passes no admission |

## Decision

A write is admitted by a bound on everything that it can cause. `capacity/label_model.h` computes the labels' part of it, for the cluster's capacity, a group's room and the size of a round.

- The log counts the rows that keep their labels or their filter. Each round reports the largest label set and filter. Such rows count as that size, and together as at most the stored total.
- Each shard counts the copies that its filters get once every label with the prefix is a category. The model adds those that no region holds yet, so creating a category moves bytes from one term to another.

All new fields may be ignored or dropped by release 0.6, which then admits as it did. So none needs a gate.

| Option, rejected by argument | Fault |
|---|---|
| Count every written item as the largest label set | One outlier of 33 KB would make a batch of 10,000 inserts cost 330 MB |
| Count an update as the largest allowed label set, which needs no gauge | The same for updates, in every cluster with labels |
| Store no labels with an update | A new delta format, and the labels still move to another group with the vector |
| Grant each round a budget of category copies | A restart, a failover or a replan indexes all balls outside any round |

## Cost

- The largest size does not fall until the shard is loaded again, and a new user without a filter counts as one that keeps a filter. Both only make a large request wait for more headroom.
- A burst with labels into several regions takes a group's headroom sooner, since a written byte counts as 8 until the nodes report it.
- Users whose languages never become categories reserve copies that they do not get.

## Tests

`test_burst_with_many_labels.py`, `test_updates_with_large_labels.py` and `test_copies_for_new_categories_stay_within_the_capacity` in `tests/regression/` fail on release 0.6.0.
