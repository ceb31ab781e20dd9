# Labels and filters in the engine

A list must be the exact top k of the items that pass its user's filter. Dropping hits on the primary, as for exclusions, would multiply them by 1 / share, so the test belongs inside the joins.
Times are core-seconds of `filter_join_benchmark` (4,096 searches in 2M `overlapping` items; 30,000 items against 100,000 balls), on a busy AMD EPYC VM with VNNI. Repeats differ by up to 1.3 times. earlier-figures.md has whole snapshots.

## Representation

| Option | Assessment |
|---|---|
| 128-bit hashes in memory, strings in spillable rows | Not built. A hash is as long as a typical label, and two forms would need two stores |
| **One interned copy of the strings, with 32-bit hashes to find them** | Exact without an assumption about hashes. Equal tags are equal pointers, which makes every test for identical rows one comparison. It is all resident, so admission counts it |

A filter belongs to its user's vector row, and so has that row's versions, undo records and erasure. Batches name each distinct tag once. Deltas repeat it per row, so that their size still predicts an export's pages.

## The test

| Search / match, median | `none` | `pass-50` | `pass-10` | `pass-1` | `languages` | `creators` |
|---|---|---|---|---|---|---|
| Each estimated pair loads its tag and tests it (2 runs) | 0.47 / 0.18 | 0.81 / 0.28 | 1.28 / 0.41 | 2.64 / 0.73 | 1.84 / 0.54 | 2.46 / 0.75 |
| **Signatures per strip and per pair without branches, and a cache of results** (3 runs) | 0.49 / 0.20 | 0.71 / 0.28 | 0.94 / 0.30 | 1.31 / 0.45 | 1.21 / 0.48 | 1.58 / 0.60 |

The three parts of the second row were not timed apart. A profile had shown the first row's loop and its comparisons to cost as much as the filter kernels.

A filter that almost nothing passes has a ball that no code prunes. Counts per label would only catch a label that no item has, so the index keeps the rows of rare labels, which also serves a filter of followed creators.
With 1% of the users passing nothing, a snapshot takes 1.03 times as long. Without labels, it took 5.4, 6.0 and 6.4 core-seconds at slice 0.0005, against 5.6, 5.8 and 6.0 of release 0.5.1 in alternation, and 1.02 times the memory.

## Categories

| Search / match | `overlapping` | `separated` |
|---|---|---|
| No labels | 0.49 / 0.20 | 0.18 / 1.53 |
| `languages` | 1.21 / 0.48 | 1.12 / 4.07 |
| `languages`, with categories | 0.30 / 0.09 | 0.34 / 0.07 |
| The same items with categories, and no filters | 1.09 / 0.27 | 1.86 / 1.55 |

The hit checksums are equal with and without categories. The last row is why they need a flag: items usually arrive before any filter shows whether they would pay.
A row never moves between indexes, and every join visits the general one, so members need not agree on their categories.

## What went wrong

- Relays merge small batches, and the first version kept only the first one's tags. The simulation found it. A repeated tag now refers backward, so that the column can be concatenated.
- Balls without codes could empty a table whose generation remained, and the next fit sampled no row.
- The memory gauge is read before a snapshot frees its removed rows, so a full cluster would have stayed full for another snapshot. It is scaled by the live share of the held bytes.
- A round's load first counted label bytes as removed IDs, which reach every node, so rounds were needlessly small. It also ignored the stored labels that an update sends again.
- An independent test found copies that admission did not foresee: a burst with 250 distinct labels per item took ten nodes of 150 MB to 257 MB, and new categories tripled large filters. Hot labels now have a budget, and a large filter is not copied.
- A burst in 50 languages on 90,000 users left a third of its items ordinary, and its takedown cost 3,519 searches and 1.9 core-seconds, against 5 and 0.4 without labels. Counting balls without their filters would instead make ordinary items hot.
