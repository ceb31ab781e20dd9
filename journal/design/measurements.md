# Measurements of the whole cluster

Every whole-cluster measurement, in order. [docs/performance.md](../../docs/performance.md) has the current figures.

The nodes count their own network bytes. `--count-loopback` adds the kernel's count as a cross-check, which is only meaningful in a
separate network namespace.

## First measurement: commit 21f32c2, AVX2 kernel

A 32-core machine that ran nothing else (AMD EPYC). It lacks AVX-512 VNNI, so **every figure here is for the AVX2
kernel**. Every cluster figure comes from **one run**; only the Faiss and kernel figures have three. All cluster runs used
`snapknn bench --nodes 16 --warmup-snapshots 1 --verify-every 3`, and those that finished verified 1,000 users per check.

### Slice 0.01

`--slice 0.01 --snapshots 3 --lookup-rate 0 --workload <workload>`: 3M users, 20M items; 100k inserts, 100k expiries and
15k user updates per snapshot.

**The overlapping and isotropic runs produced no snapshot figures.** Their timeouts ended them 9 minutes after the user
load began, before the initial join was reported complete. The timeouts assumed the VNNI kernel. The overlapping run was
also the only one with `--scenario steady,viral,edge`, so no storm was measured.

| Separated data | Value |
|---|---|
| Core-seconds per snapshot | mean 43.66, worst 46.80 |
| Lag of the three snapshots | 2,100, 2,001 and 2,264 ms |
| Resident memory; disk after the load | 36.74 GB; 34.42 GB |
| Network bytes per snapshot | 790.7 MB |
| Item fan-out, search fan-out, ball copies per user | 6.813, 1.908, 1.016 (8 regions) |
| CPU skew | 1.324 |
| Refills | 0 |
| Scanned pairs per snapshot | 2.73e10, of 6e11 unpruned |
| Phases of 20 ms or more (ms) | match 1,214, search 415, idle 196, publish 189, finish 176, merge 118, prepare 71, resolve 42, route 41, scatter 23 |
| Item load | 45.0 s, 664.8 core-seconds |
| Initial join | 111.4 s, 2,251 core-seconds |
| Idle cores after the load | 1.133 |

### Faiss

Faiss 1.10 with OpenBLAS 0.3.34, one thread on the otherwise idle machine. `measure_faiss` in `bench/compare_faiss.py` timed
a sample of the two scans and scaled it to the slice's 6e11 pairs. These runs followed the separated run by a few minutes;
they did not alternate with it.

| Workload | Core-seconds per snapshot, three runs | Billion pairs/s |
|---|---|---|
| Isotropic | 1,419.9, 1,529.5, 1,648.8 | 0.423, 0.392, 0.364 |
| Overlapping | 1,385.3, 1,585.1, 1,547.1 | 0.433, 0.379, 0.388 |
| Separated | 1,399.7, 1,427.8, 1,571.2 | 0.429, 0.420, 0.382 |

On separated data Faiss needs 33.6 times our core-seconds (mean over mean), and 29.9 times for its best run over our worst
snapshot. The target is 100 times, so it is missed on this machine. Matching is the largest phase, at over half of the lag.

### Kernel

`build/release/kernel_benchmark --benchmark_min_time=0.3 --benchmark_repetitions=3`, medians in billion pairs/s:

| Kernel | 64 components | 32 | 16 |
|---|---|---|---|
| AVX2 | 1.184 | 1.908 | 2.884 |
| Portable | 0.114 | 0.218 | 0.400 |

### Lookups

`--scaled 0.001 --lookup-rate 400000 --snapshot-interval 2s --snapshots 10` (300k users, 2M items, overlapping; the load
generator shares the machine): p50 0.540 ms, p99 2.182 ms, p99.9 3.651 ms, maximum 14.4 ms. The target is a p99 of 2 ms.
The worst lag was 99 ms, and a snapshot cost 9.382 core-seconds including its lookups. The initial join took 34.72 s and
848.5 core-seconds.

### Failures

`--scaled 0.001 --scenario kill-node,kill-coordinator,kill-node,kill-coordinator`, with 400 lookups per second and the
default failure timeout of 3 s. All four kills ran in one cluster.

| Killed process | Snapshot delay (ms) | Longest lookup (ms) | Core-seconds | Worst delay of the next two snapshots (ms) |
|---|---|---|---|---|
| Node | 3,063 | 7.7 | 2.69 | 80 |
| Coordinator | 5,846 | 1,631 | 4.92 | 93 |
| Node | 3,324 | 7.3 | 3.07 | 72 |
| Coordinator | 5,769 | 1,657 | 4.70 | 65 |

## Scheduled snapshots: commits 4ea83b5 and 4ebc67d

An idle 32-core AMD EPYC (Zen 3, AVX2). The initial join of slice 0.01 would take 9 minutes per run there, so these use
`--slice 0.005 --nodes 16 --workload overlapping`, with 2,000 lookups per second. **One run each**, verified at its last snapshot.
4ebc67d adds the reverse table, huge pages, the page-cache drop and the shorter reserve.

| | 4ea83b5, 1 s | 4ebc67d, 1 s | 4ebc67d, 30 s |
|---|---|---|---|
| Snapshots; rounds per snapshot | 45; 1 | 45; 1 | 3; 4 |
| Core-seconds per snapshot, mean and worst | 6.20, 6.71 | 5.07, 5.37 | 106.6, 107.7 |
| Lag p50 and maximum, ms | 283, 339 | 243, 271 | 284, 286 |
| Visibility p99, ms | 1,296 | 1,246 | 30,210 |
| Lookup p99, ms | 5.0 | 4.7 | 2.4 |
| Resident GB after the load; disk GB | 22.0; 18.6 | 22.2; 17.2 | 22.2; 17.9 |
| Network MB per snapshot | 35.8 | 32.3 | 846 |
| Match; search, ms | 99; 105 | 93; 100 | 1,822; 1,761 |
| Merge; publish; finish, ms | 37; 22; 15 | 14; 15; 13 | 160; 175; 171 |
| Item load; initial join, core-seconds | 329; 4,211 | 199; 3,505 | 196; 3,634 |

Thirty 1 s snapshots cost 152 core-seconds, 1.43 times one 30 s snapshot. The join is 85% of the 30 s run's busy time: cells
prune only 53% of the 3e11 pairs, and the rest go through the filter at about 1.5 billion per core-second.

## The baseline against commit 0e2b78b

The same machine type, three alternating runs of `--slice 0.001 --nodes 16 --lookup-rate 0 --snapshots 3 --warmup-snapshots 1
--verify-every 3`. Faiss followed each run of 0e2b78b.

| Data | Core-seconds per snapshot, baseline | 0e2b78b | Faiss | Scanned pairs of 6e10, baseline; 0e2b78b |
|---|---|---|---|---|
| `isotropic` | 127.8, 127.6, 132.3 | 62.2, 60.3, 65.6 | 136.1, 135.4, 139.2 | 6.0e10; 6.0e10 |
| `overlapping` | 90.5, 89.8, 91.1 | 31.5, 31.6, 31.9 | 138.3, 137.9, 147.5 | 5.5e10; 3.5e10 |
| `separated` | 13.8, 13.6, 13.9 | 9.6, 9.1, 9.3 | 141.0, 144.8, 138.7 | 3.8e9; 2.0e9 |

On AVX2 the baseline was no faster than Faiss on `isotropic` data. The new code runs there at 0.96 billion pairs per
core-second overall, against 1.18 for the bare 64-component kernel. On `separated` data 2e9 pairs explain under 2 of the 9.3
core-seconds: at this size, the rest is the cost of moving and storing 215,000 changes.

What got worse: resident memory, from 6.6 to 6.8 GB to 8.0 to 8.9 GB. The lag on `separated` data did not improve (medians of 697 to
765 ms before, 567 to 849 ms after).

## Scheduled snapshots at slices 0.01 and 0.02: commit 7b2b705

The AVX2 machine again. An `overlapping` run takes 9 to 11 minutes, so each setting ran **once**, and no older commit alternated
with it. The 30 s runs had `--warmup-snapshots 0`. The figures are in [earlier-figures.md](earlier-figures.md).

| Phase, ms per snapshot | match | search | merge | publish | finish | prepare |
|---|---|---|---|---|---|---|
| `overlapping`, 0.01, 30 s | 2,939 | 3,245 | 244 | 199 | 153 | 102 |
| `overlapping`, 0.01, 1 s | 143 | 174 | 15 | 24 | 13 | 5 |
| `separated`, 0.02, 30 s | 434 | 673 | 356 | 134 | 184 | 106 |
| `separated`, 0.01, one round | 151 | 226 | 112 | 90 | 130 | 51 |

- Doubling slice 0.005's 22 GB predicted 44 GB; it was 39.8, because about 5 GB belong to the 16 processes and not to the data.
- Thirty 1 s snapshots cost 1.36 times one 30 s snapshot.
- `separated` at slice 0.02 and 30 s cost 51 core-seconds, 3.3 times the one-round slice 0.01, for twice the scanned pairs. Idle
  time explains about 6. The rest was not profiled; four smaller rounds and 240,000 lookups are the candidates. The sizing
  model misses this run by 4 times.

## Slice 0.01 on an idle machine: commit b73ddea

The figures are in [earlier-figures.md](earlier-figures.md). Since 1b47e4b, the join had gained about 12% on one core and the merge a third,
so I expected 42 core-seconds on `overlapping` and 8.5 on `separated`. The runs gave 49.9 and 10.9, against 51.5 and 10.8 before: **no gain beyond
the noise**. On the AVX2 machine, three alternating runs against a20d780 agree: 31.0 against 32.6 core-seconds for `cosine`, 30.5 against 31.5 for
`inner_product`, 57.5 against 59.0 at 128 dimensions, and no difference on GloVe.

A profile of all 32 cores on `overlapping` shows why. The code filter takes 27 core-seconds, and about 18 when each node's share runs alone. Virtual cores
share their multipliers with a sibling, and no change reduced the multiplications.

Faiss has the same effect, which explains its spread. One thread took 827 to 1,189 core-seconds, presumably depending on another tenant's use of the sibling.
With a copy on every core it took 1,088 to 1,245. Against that figure all three targets are met in every run, but the targets name one tuned thread, so
the ratios keep it.

The `isotropic` passes were meant to follow the fault tests, which instead took 14 minutes and overlapped them.

**Runs that verified nothing.** With 1 s snapshots at scaled 0.001, `bench` looked for changed users for longer than the previous snapshot was readable,
dropped the sample on `GONE`, and exited with 0. Every soak up to b73ddea was affected; the last two were checked with `snapknn verify` instead. It now
keeps the users that it has found, and a scenario without any sample fails.
