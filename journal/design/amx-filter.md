# The block filter on AMX tiles

## Problem

On `flat`, the index scans 98% of the pairs, and the block filter is 76% of a join. With VNNI it joins 3.5 to 4.3 billion pairs per core-second on a CPU
that issues 4.2 billion `vpdpbusd`, so only another instruction can make it faster. One `tdpbsud` covers 16 queries, 16 rows and 64 coordinates.
It takes 7 ns, as does the store of its sums: a roofline of 36 billion pairs per core-second.

## What was measured

**All timings are of the prototype**, on a shared Emerald Rapids VM whose other load moved the AMX rate by a factor of 2. The finished kernel could not be
run on AMX, because the available machines were AMD EPYCs. It has the prototype's tile instructions and schedule. Its vector code is now generic, and the planner's
cost per query differs. To time it, alternate `SNAPKNN_KERNEL=amx` and `avx512_vnni` with

    join_benchmark DATA --slice 0.1 --nodes 12 --threads 3 --phases match,home,remote,initial --initial-users 32768

| Core-seconds, VNNI > AMX, means of two alternating runs | Match | Search | Initial join |
|---|---|---|---|
| `flat` | 58.3 > 23.1 | 66.2 > 26.9 | 50.5 > 20.1 |
| `overlapping` | 12.1 > 8.8 | 10.8 > 7.3 | 16.0 > 10.6 |
| `isotropic`, slice 0.02 | 15.7 > 4.8 | 15.5 > 5.1 | 12.8 > 4.6 |
| `flat`, 128 dimensions, slice 0.01 | 12.8 > 6.1 | 13.7 > 6.6 | 11.5 > 5.8 |
| `separated`, slice 0.02 | 0.24 > 0.23 | 0.26 > 0.26 | 0.50 > 0.51 |

## Options

The kept variant has the four strips in registers, zeroes the sums, and adds the biases in vectors.

| Variant | Rate relative to the kept one |
|---|---|
| Biases loaded as the initial sums | 0.75; 0.6 under load |
| Rows as the left factor with packed queries; strips reloaded to free a fourth sum tile | 0.8; 0.55 and 0.7 under load |
| Two query tiles and two sum tiles | 0.9 to 1.0 |
| One threshold per 16 queries (needs sorted queries); no gather (loses the blocks' boxes); both | 1.0 to 1.15; 1.05 to 1.15; 1.15 to 1.25 |
| No comparison and no gather, which bounds any folding of terms into the product | 1.4 |
| An int8 GEMM of MKL or oneDNN, without any comparison | 0.37 |

Tiles of 2 by 2 above 64 coordinates were not tried.

## The planner's costs

Tiles cost more per call and less per query, so the planner keeps one cascade for each filter, and the number of queries from which tiles pay.
Its unit is the cost that it already gives VNNI. The rates are the means of the medians with one thread and with four.

| Coordinates | 64 | 128 | 256 |
|---|---|---|---|
| Billion pairs per core-second: VNNI; AMX | 3.2; 13.3 | 1.55; 5.55 | 0.7; 2.25 |
| Cost of a query with VNNI | 35 | 67 | 131 |
| Cost with AMX that follows from the rates | 8.4 | 18.7 | 40.8 |
| `kTileQueryCost` | 7.4 | 18.6 | 41.0 |
| The prototype's cost, a wrong guess above 64 coordinates | 7.4 | 13.8 | 26.6 |

The value for 64 coordinates stays the one with which the joins above were timed. `kTileCallCost` is an estimate: the cost of a VNNI call, plus the pipeline's latency.

## Testing without the hardware

- `tile_filter.h` takes its instructions as a template argument. The model in `src/testing/tile_model.h` needs only SSE2, and throws where an instruction raises #GP or #UD.
  The index's brute-force tests include it as one more kernel, and the sanitizers see its memory accesses, which they cannot in assembly.
- That leaves the assembly's operands untested. So on a CPU with AVX-512 and without AMX, a SIGILL handler decodes each tile instruction of the real kernel, and executes it on the model.
- Linux grants the tile registers per process. If `arch_prctl` fails, the kernel is not listed; a test makes it fail with a seccomp filter.
