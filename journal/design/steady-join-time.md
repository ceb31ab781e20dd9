# Where the time of a steady snapshot goes

Profiles on a busy AMD EPYC (Zen 4) VM, one run each. There, `vpdpbusd` issues 3.57 billion times per second, and `kernel_benchmark` filters 3.48 billion pairs of 64 coordinates.
With AVX2, it filters 2.2 billion, as a bare loop does ([tiles](burst-time.md#what-did-not)).

| Run | Core-seconds per snapshot | Block and strip filters | The largest other parts |
|---|---|---|---|
| One node, `bench --slice 0.001`, `overlapping`, VNNI | 14.3 | 29% | The operating system 20%, cache misses on stored rows 5%, estimates 4%, copies 3% |
| The same on `flat` | 24.8 | 51% | The operating system 8%, stored rows 4%, copies 2% |
| `join_benchmark flat --slice 0.03 --nodes 12`, VNNI: match | 18.1 | 79% | The products with the cones' axes 3%, boxes 3% |
| Its searches | 11.6 | 63% | Estimates 10%, boxes 7%, the tail bound's terms 5%, the axes 3% |
| The same at slice 0.1 with AVX2: match | | 79% | Boxes 5%, the tail bound's terms 3% |
| Its searches | | 74% | Estimates 7%, boxes 5%, the tail bound's terms 3% |

A slice has the full size's changes, so a small one overstates everything but the filters: the 10 to 12 core-seconds outside them mostly follow the 115,000 changes, and the filters follow the rows. In the whole nodes,
no function outside the filters had 5%. At a tenth of the full size, the join on `flat` is within 1.3 to 1.4 times the time of its filters. Only fewer pairs or shorter prefixes would gain much, and nothing was changed.

These settings alternated in one process, twice each, on a match of 4,096 items at slice 0.1 with AVX2. The planner's costs had been measured on a Zen 5 with VNNI, so the first was expected to gain.

| Setting | Core-seconds | Unchanged, beside it |
|---|---|---|
| The planner's cost per query and word, 6.5 cycles for a block and 1.7 for a strip instead of 2 and 0.75 | 8.6, 9.0 | 8.4, 9.0 |
| The same with 4.5 for a block; with 9 | 9.5, 8.9; 9.9, 9.5 | The same |
| Classes of slack from 0.2 and 0.32 instead of 0.14 and 0.25 | 8.7, 9.0 | 8.3, 8.9 |
| Classes from 256 queries instead of 768, four times | 8.2, 8.3, 8.4, 9.6 | 8.3, 8.9, 8.5, 8.5 |
| The layout [query][word] for lists four times as long | 8.5, 8.5 | 8.3, 8.9 |
