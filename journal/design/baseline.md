# The baseline

Commit `52d223d817759c895e98b816e970e9f2a07047e9`, tagged `baseline`, is the first on which the whole main job was run and
verified: a real cluster with etcd, all three metrics, the SIMD filter, restarts and stock clients. Later gains are stated
against it, with the same `snapknn bench` command line. It already has groups, hot items, failover and checkpoints, because
the round was built with epochs and durable deltas from the start.

## Figures

One run each, on a 32-core AMD EPYC (Zen 5, AVX-512 VNNI) that other work shared, so lags are only indicative. Every
snapshot had 1,000 users compared with brute force, and none differed.

`snapknn bench --nodes 8 --scaled 0.001 --snapshots 100 --workload W`: 300,000 users and 2M items.

| Data | Core-seconds per snapshot | Network MB | Item fan-out | Ball copies | Median lag, ms | Initial join, core-seconds |
|---|---|---|---|---|---|---|
| `isotropic` | 0.366 | 2.92 | 7.3 | 3.0 | 37 | 445 |
| `overlapping` | 0.363 | 2.89 | 7.3 | 2.9 | 163 | 269 |
| `separated` | 0.269 | 2.81 | 6.6 | 1.0 | 71 | 116 |

`--users-file` and `--items-file`, 20 snapshots of a sliding window. Core-seconds per snapshot:

| Data | Users | Live items | `l2` | `cosine` | `inner_product` |
|---|---|---|---|---|---|
| GloVe | 44,000 | 149,000 | 0.224 | 0.230 | 0.192 |
| Fashion-MNIST | 10,000 | 30,000 | 0.161 | 0.192 | 0.170 |

With `--nodes 64 --scaled 0.0002 --inserts 2000 --workload isotropic`, a new item reached 12.85 nodes, all copies counted.

At `--slice 0.01 --nodes 16 --workload separated` (14 snapshots, unverified), a snapshot took 21.3 core-seconds and 779 MB of
network traffic, with 37.1 GB resident. The item load took 825 core-seconds and the initial join 1,335.

The filter ran at 4.95 billion pairs per second on 64 components, 82% of the measured `vpdpbusd` rate of 6.0 ([kernel](kernel.md)).
