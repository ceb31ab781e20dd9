# Figures of releases up to 0.7.0

The documentation of release 0.7.0 quoted measurements on 14 pages, many from builds up to 0.3.0. They are kept here with their methods, under the names of the pages and sections that had them.
Flags and defaults are those of their time. `bench/plot_scaling.py` draws the two charts that the page on scaling had.

## Performance

This page gives the cost of a snapshot, one run at full size on easy data, and extrapolations for harder data. Benchmarks defines the flags and figures, and shows how to
size a cluster for your own vectors.
Lookups, Scaling, Kernel and Row store have their own measurements.

**Apart from the comparison of releases, the figures that name a later release, the storms, the consuming users and the full-size run, every measurement on this page is from a build up to release 0.3.0.** Later releases limit the size of a round further, so loads and bursts on small nodes may take longer.

### Method

A *slice* has a share of the full 300M users and 2B items, and all of the changes: 100,000 inserts, 100,000 expiries and 15,000 user
updates per snapshot. A *scaled* load reduces the changes too. Vectors have 64 components, k is 50, and the metric is `l2` unless stated.
Unless stated, every run compared 1,000 lists with brute force, and none differed. All machines are virtual, on hosts with other tenants.

### Releases 0.5.1 and 0.6.0

The two ran alternately, four times each, on an otherwise idle VM of 32 AMD EPYC cores. Both workloads ran at once, each on 16 of them. Each cell has the median and the range. The rows have no labels.

```
snapknn bench --slice 0.001 --nodes 1 --threads-per-node 16 --workload overlapping --snapshots 30 --verify-every 100 --lookup-rate 0 --memory-limit 50GB
snapknn bench --slice 0.001 --nodes 1 --threads-per-node 16 --workload flat --snapshots 14 --verify-every 100 --lookup-rate 0 --memory-limit 50GB
```

| | 0.5.1 | 0.6.0 | Ratio |
|---|---|---|---|
| A snapshot of `overlapping`, core-seconds | 20.5 (20.0 to 21.1) | 21.0 (20.6 to 21.2) | 1.02 |
| A snapshot of `flat` | 43.4 (42.3 to 44.5) | 43.9 (42.4 to 45.7) | 1.01 |
| The initial join of `overlapping` | 155 (149 to 168) | 154 (147 to 160) | 1.00 |
| The initial join of `flat` | 381 (364 to 398) | 380 (352 to 384) | 1.00 |
| Peak resident GB, `overlapping` | 4.05 (3.95 to 4.15) | 4.05 (3.90 to 4.16) | 1.00 |
| Peak resident GB, `flat` | 4.08 (4.00 to 4.16) | 3.94 (3.79 to 4.00) | 0.96 |

### One node of 32 threads

One node holds a slice of `overlapping` under the default 30 s schedule, on an otherwise idle machine with 32 AMD EPYC cores. Slice 0.01 is 3M users and 20M items.
The first call of this command loads the directory, and each later one restarts the node and measures its snapshots. Core-seconds cover the node, not etcd.

```
/usr/bin/python3 bench/large_node.py --directory DIR --slice S --snapshots 3
```

| Each cell lists the runs | 0.01, AVX-512 VNNI | 0.01, AVX2 | 0.015, AVX2 | 0.02, VNNI, for one hour |
|---|---|---|---|---|
| Core-seconds per snapshot | 35.5, 35.3 | 103, 88, 89 | 129, 123, 124 | 61 |
| Largest lag, s | 0.33, 0.30 | 0.66, 0.39, 0.41 | 1.10, 0.41, 0.41 | 1.35; the p99 is 1.03 |
| One `KNN.SEARCH`, median, ms | 9, 10 | 15, 10, 10 | 20, 11, 13 | 10 |
| Item load, s (one run) | 21 | 23 | 23 | 41 |
| Initial join, s (one run) | 117 | 261 | 398 | 274 |

At slice 0.01, the load and the join ran beside another load. The hour had forced refits for over half of its time; before them, a snapshot took 54 core-seconds.

At slice 0.015 with AVX2, a restart takes 16 to 22 s with 32 threads (three runs), and 99 s with 2 (one run; `--restart-threads`). A node of a full-size cluster has about 6 times the rows, which extrapolates to 100 to 130 s if
its vectors are in memory.

### Sixteen small nodes

These figures are of requested snapshots on 16 nodes of 2 threads, and on otherwise idle machines of 8 AMD EPYC cores (VNNI). `overlapping` ran on four machines, and its core-seconds cover the nodes. Each other workload ran
on one machine, and covers all processes. Each cell lists three runs of 5 snapshots.

```
snapknn bench --nodes 16 --threads-per-node 2 --slice S --workload W --lookup-rate 0 --snapshots 5 --verify-every 100
```

| | `overlapping` | `separated` | `uneven`, `--metric inner_product` | `isotropic` |
|---|---|---|---|---|
| Slice | 0.01 | 0.004 | 0.003 | 0.001 |
| Core-seconds per snapshot | 41.2, 41.4, 41.7 | 9.2, 10.4, 9.9 | 13.6, 10.5, 12.1 | 24.0, 25.8, 26.4 |
| Initial join | 273 s (one run) | 257, 250, 245 core-seconds | 496, 462, 507 core-seconds | 285, 302, 284 core-seconds |

`overlapping` had 4 regions, 3.7 copies per ball and 38 to 42 GB of resident memory, and its one round took 3.3 to 3.7 s. The planner chooses 8 regions only with spare memory, which saves 6 to 10%.

With a snapshot interval, rounds run ahead of the cutoff, so the lag is shorter. A schedule costs about 0.1 idle cores and up to 18 ms of
CPU time per write batch, whatever the data. Most of that is etcd. A round with almost no changes costs 0.45 core-seconds on 16 nodes.

#### Beside Faiss

Faiss 1.10 (`IndexFlatIP`, OpenBLAS, one thread, the best of six block sizes) was timed on one of the four machines after each run of `overlapping`. It took 888, 1,128 and 1,345 core-seconds, which is 22, 27 and 32
times as much. That covers two scans only: new items against all users, and changed users against all items. It was timed on a sample, and is scaled by the pair count.

Release 0.7.0 ran slice 0.001 (300,000 users, 2M items, all changes) on one node of 4 threads, on a busy AMD EPYC with VNNI. Each cell has two runs of 3 snapshots.

| Core-seconds per snapshot | snapknn, all processes | Faiss, by a timing of a sample | Ratio |
|---|---|---|---|
| `flat` | 12.1, 14.0 | 98, 86 | 8.1, 6.2 |
| `overlapping` | 8.9, 8.6 | Not recorded; it scans the same number of pairs | |

These commands time both alternately on one machine:

```
micromamba create -y -p build/faiss -c conda-forge faiss-cpu=1.10 'libblas=*=*openblas'
build/faiss/bin/python bench/compare_faiss.py --workloads W -- --slice S --nodes 16 --lookup-rate 0
build/faiss/bin/python bench/compare_faiss.py --workloads flat overlapping --repeats 2 -- --slice 0.001 --nodes 1 --threads-per-node 4 --lookup-rate 0 --snapshots 3
```

### Users that consume their lists

A fifth of the users exclude their best 20 items in every snapshot. Three nodes shared three cores of a busy machine, and the lists were verified.

```
snapknn bench --nodes 3 --threads 1 --users 20000 --items 500000 --workload flat --scenario consume --consumers 4000 \
  --exclusions 80000 --zipf-exponent 0 --snapshots 60 --inserts 25 --user-updates 1 --lookup-rate 0
```

In three runs, a snapshot took 0.42 to 0.45 core-seconds, or 0.07 to 0.09 without exclusions. There was one search per 284 exclusions, each user's first ones included. Limits has the rates of fuller clusters.

### Under a memory limit

These figures are of release 0.2.0. 3M users and 20M `overlapping` items run in 13.6 GB, page cache included. Four machines of 8 AMD EPYC cores each run four nodes with
`--threads 2 --memory-limit 850MB`, in a cgroup of 3.4 GB. Each cell lists three sets of machines.

```
snapknn bench --endpoint HOST:PORT --scaled 0.01 --workload overlapping --snapshots 40 --verify-every 20 --retry-timeout 60s \
  --scenario steady,viral,edge,steady
```

| Measurement | Result |
|---|---|
| Resident memory after the initial join, GB | 11.1, 11.2, 11.2 |
| Initial join, s | 352, 341, 293 |
| Initial join, core-seconds | 4,374, 4,317, 4,182 |
| Steady lag: median; worst, s | 0.48, 0.45, 0.44; 0.67, 0.67, 0.61 |
| Core-seconds per steady snapshot | 4.9, 4.3, 4.5 |
| Lag of a viral burst; of its takedown, s | 5.9, 7.0, 4.7; 1.5, 1.5, 1.5 |
| Lag of a window edge, s | 2.6, 3.4, 2.3 |
| Lag after a node is killed, s | 9.3, 11.8, 8.1 |
| Lookup p99 from another machine, ms | 16.3, 11.9, 12.6 |

The network alone takes more than 2 ms per lookup.

In release 0.3.0, with most lists spilled and no network, lookups with scores have a p99 of 1.24, 0.85 and 0.86 ms from about a minute after the join. That is one node
of 8 cores with 500,000 users in a cgroup of 750 MB, at 4,000 Zipf lookups per second and a snapshot every 10 s. With uniformly drawn users, one run gave 5.9 ms.

### Faulty nodes

This is the time from a fault to the epoch without its node, in seconds. Five small nodes share one machine of 8 cores with five other such clusters, under steady writes and with the default failure timeout.

| Fault of one node | Another node | The coordinator | To inject it on a node's own machine |
|---|---|---|---|
| Its peer port drops all packets | 2.2, 2.2, 2.6 | 2.0, 2.1, 2.2 | `nft 'add table ip fault; add chain ip fault input { type filter hook input priority 0; }; add rule ip fault input tcp dport PEER_PORT drop'`; end it with `nft delete table ip fault` |
| Its disk hangs | 2.6, 3.3, 3.3 | 2.5, 2.8, 2.9 | `fsfreeze --freeze MOUNT`, if the data directory has its own file system; end it with `--unfreeze` |
| It runs for 50 ms of every 2 s | 2.5, 4.1, 4.3 | 4.0, 6.0, 6.0 | `while kill -STOP PID; do sleep 1.95; kill -CONT PID; sleep 0.05; done` |

Release 0.7.0 ran on separate machines of 2 cores (VNNI), 8 GiB and 24 GB of free disk, with standby copies and a snapshot every 2 s. One node's machine was destroyed during the steady writes and all lookups of that scale.
Each row is one run. Two later samples of each equalled brute force.

```
snapknn bench --endpoint HOST:PORT --scaled S --workload separated --keep-roles --sparse-share 0.001 --parts 2 --part I ...   # as for the full size below
```

| Nodes; S | Users; items | Disk capacity used | Largest lag | Of that, waiting for the lost node | Lag before the loss, and from 7 s after it | Slowest lookup |
|---|---|---|---|---|---|---|
| 12; 0.024 | 7.2M; 48M | 75% | 3.2 s | 2.7 s | 0.3 to 0.8 s | 2.2 s |
| 13; 0.031 | 9.3M; 62M | 91% | 3.4 s | 2.5 s | 0.2 to 0.8 s | 2.2 s |

### Full size on `separated` data

300M users and 2B items ran once, on release 0.6.0 with default settings. **The data was `separated`, the easiest workload**, with 20M fans of one topic and 0.1% sparse users. Figures for harder data are extrapolated.
**Every target for time was missed.** Every snapshot had the expected counts of users and items. All 16 samples of 1,000 lists equalled brute force. They cover each storm, but not the late snapshot of the destroyed machine; one is from the third snapshot after it.

| Machines | Count | AMD EPYC cores (VNNI); memory |
|---|---|---|
| Nodes, with 24 GB of free disk each | 430 at the start, 419 for the storms | 1; 4 GiB |
| The coordinator, a node with `--threads 2` and the others' memory limit | 1 | 4; 16 GiB |
| Metadata members | 3 | 2; 8 GiB |
| Clients, which shared the load and the lookups | 19, and the one that ran the scenarios | 2; 8 GiB, and 8; 32 GiB |

The network is a tunnel that uses the same cores. Its own round trip has a median of 1.5 to 2.7 ms and a p99 of 10 to 24 ms. The lookups alone kept the median machine 32% busy, of which the node's process took 6%.
The hypervisor stole 4% of a machine's time on average, and over half at times. Core-seconds cover the nodes, not etcd or the tunnel.

```
FLAGS="--endpoint HOST:PORT --scaled 1 --workload separated --keep-roles --sparse-share 0.001 --parts 20"
snapknn bench $FLAGS --part I --threads 21 --load-only items     # on each client, and then users
snapknn bench $FLAGS --part I --lookups-only 3h                  # on clients 1 to 19
snapknn bench $FLAGS --threads 21 --resume --scenario steady,viral,edge,sparse --snapshots 10 --verify-every 10 --record-samples DIR
snapknn bench --threads 32 --verify-samples DIR/*
```

The run needed three interventions:

- **A larger coordinator.** On one core it was saturated, which halved the rate of the item load. The machine of four cores took over after 6 minutes. No setting chooses the coordinator, so the other nodes were cut off from etcd for one election.
- **Drains.** Eleven nodes were quarantined as slow, ten of them while 54 to 81% of their time was stolen. The other had 29% stolen, and may have been healthy. Each passed its tests again within 40 s. They were drained, because the two that returned stalled the load for 40 and 64 s.
- **A patch.** In 0.6.0, lookups kept asking the coordinator after a publication. From the fourth steady snapshot on, the comparison that causes this was disabled in the running processes. Later releases have a fix, which has not run at this size.

A snapshot has 100,000 inserts, 100,000 expiries and 15,000 user updates, every 30 s, beside 400,000 Zipf lookups per second. The sparse users are in every snapshot, so the *undisturbed* rows are also that storm's result.
They cover all 11 snapshots with steady writes between the patch and the destroyed machine that no burst, window edge or quarantine had delayed. Some follow a storm, and have as little as 75% of the writes.

| Measurement | Result | Target |
|---|---|---|
| Item load | 965 s | |
| Writing the users, and the initial join | 2,537 s; 285,000 core-seconds | |
| Busy time in the join: the machines; the nodes' processes | 38%; 26% | 75%, missed |
| Lag of the ten snapshots of `steady`, during which four nodes were quarantined | 9 to 58 s. The two before the first quarantine, without the patch: 17 and 16 s | 1 s, missed |
| Undisturbed lag: median (range) | 8.2 s (5.6 to 14.1) | 1 s, and 5 s with sparse users, missed |
| Undisturbed core-seconds per snapshot, over half of them for lookups and background work: median (range) | 1,130 (680 to 1,360) | |
| Lag of a snapshot without writes | 0.3 to 0.6 s | |
| Lag of a viral burst, whose 50,000 items a cutoff divided between two snapshots; of its takedown | 26.8 and 29.9 s; 13.6 s | 5 s, missed |
| Lag of a window edge of 2M items, in two snapshots | 13.9 and 11.1 s. Writes then waited up to 20 s | 5 s, missed |
| Lag after a machine is destroyed about 15 s before a cutoff; of the next snapshot | 15.7 s; 9.5 s | 5 s, missed |
| Lag after a quarantine of one node; of three within 16 s | 45 s; 58 s | |
| Undisturbed lookups of the largest client: median; p99 | 5 to 16 ms; 49 to 134 ms | 2 ms, missed |
| The same on the other clients, whose tunnels were near saturation | 25 to 77 ms; 73 to 346 ms | |
| Serial lookups beside that load, from an idle machine; over a node's loopback: median and p99 | 1.8 and 17 ms; 0.2 and 4.7 ms | |
| The slowest lookup: when the machine is destroyed; when etcd was overloaded | 2.2 s; 8.7 s. None failed after its retries | |
| Nodes per new item, outside the burst; copies per ball | 9.7 to 10.3; 2.97 | 33.6; 25.6 |
| Peak resident memory; peak disk use, on the fullest machine | 3.0 GiB; 15.5 GB. No node crashed | |
| Peak capacity used: memory; disk | 73%; 90% | |

Every step waits for the slowest of the machines. A typical one ranked its fans in 4 s, and the slowest in 14 to 17 s. After the machine was destroyed, detecting that and loading its shards took 4.7 s, and rebuilding its partitions 14.3 s.
The journal has the other bottlenecks.

#### Nodes of one core on loopback

This run has the same one-core nodes without that network and that stolen time, but with an eighth of the rows per node. Four nodes of release 0.6.0 with `--memory-limit 620MB`, which spills many rows, were each pinned to one core of a busy machine.
They were 28% busy, with a snapshot every 15 s and the full size's 930 lookups per second each.

```
snapknn bench --endpoint HOST:PORT --scaled 0.0012 --workload separated --keep-roles --sparse-share 0.001 --resume \
  --inserts 40000 --user-updates 6000 --lookup-rate 3720 --snapshots 6 --sample-size 0
```

In four runs, the lag was 0.20 to 0.63 s. Lookups had a median of 0.21 to 0.29 ms, and a p99 of 1.6 to 6.1 ms per snapshot. The lists were not verified.

### Memory and disk

The model is for 64 components and k = 50, with U users, P nodes and B copies per ball. Every run had 6.7 items per user, which the figures include.

| Resource | Model |
|---|---|
| Memory with cold rows on disk, for B = 4 | 4 KB U + 0.1 GB P |
| Memory with every row resident | U (8.7 KB + 0.38 KB B) + 0.3 GB P |
| Disk after a load, three copies | 10.5 KB U, and then deltas until the next checkpoints. The disk capacity requires room for several times that |
| Scratch files | The second memory figure, less the memory that the nodes have |

### Full size (extrapolated)

**Only `separated` data has run at 300M users and 2B items.** For harder data, `snapknn bench --estimate` builds the indexes of one node per region of a 12-node cluster, and times their joins. These runs had
8 cores (VNNI) and all vectors in memory, with one run per size. The largest had 50M items per node, which is 0.3 of the full size.

| | `overlapping` | `flat` |
|---|---|---|
| Measured joins per snapshot at slices 0.011, 0.033, 0.1 and 0.3, core-seconds | 29, 67, 159, 365 | 116, 305, 879, 2,296 |
| Slice 0.3 as predicted from the other three | 375 | 2,421 |
| Extrapolated snapshot without lookups, core-seconds: if pruning keeps improving; if not | 940; 1,220 | 6,960; 7,660 |
| Extrapolated initial join, core-seconds | 8.4M | 66M |
| Machines of 32 cores and 128 GiB | 9 to 10, for memory (arithmetic from the row sizes) | 14 to 15, for CPU time |

The table is of a build without cones. At slice 0.1 they made the joins of `flat` 1.5 times (AVX2, three runs) to 1.8 times (VNNI, one run) faster, which extrapolates to 3,900 to 5,100 core-seconds per snapshot.

Lookups add about 130 core-seconds. The estimate leaves out the network and the reads of spilled rows, and that few machines would spill most of their rows. It is also
optimistic for a node whose 32 virtual cores are all busy: the joins of slice 0.01 take about 25 core-seconds in the index alone on 8 cores, against the figure for
a whole node above.

## Scaling and storms

This page measures clusters of 16 to 1,000 nodes, and three storms: a viral topic, sparse users and a window edge.
Benchmarks defines the sizes and the figures. Every run verified sampled lists against brute force, in each
storm snapshot. Figures are from one run unless a range is given. They are from builds up to release 0.3.0, many from 0.1.0, and were not measured again on later releases.

| Hardware | Description |
|---|---|
| One machine | 32 cores of an AMD EPYC (Zen 5) and 125 GB, shared with other work |
| Virtual machines | 2 AMD EPYC cores and 8 GB each, up to 100 of them, plus 3 for metadata and one for the client. A round trip takes 2 ms, and the network is a tunnel that uses those cores |

```
python3 bench/run_scaling.py build/scaling 'scale-*-64' 'storm-viral*'    # experiments by name, on one machine
python3 bench/plot_scaling.py build/scaling docs/images                   # needs matplotlib
```

The runs on virtual machines gave the same workload flags to `snapknn bench --endpoint`.

### Node count

Experiments `scale-*`, on virtual machines: scaled 0.0002, with 20,000 inserts, 20,000 expiries and 3,000 user updates per
snapshot. G = 1 broadcasts the items, and G = P gives each of the P nodes one region. Above 100 nodes, several share a machine, so
lag grows with the total work. Isotropic G = P was not measured on 1,000 nodes.

| Data | Nodes | Regions | Nodes per item | Copies per ball | Nodes per search |
|---|---|---|---|---|---|
| `isotropic`, GloVe | 64 | 8 | 12.9 | 8 | 63 |
| `isotropic`, GloVe | 500 | 22 | 28.6 | 22 | 499 |
| `isotropic`, GloVe | 1,000 | 32 | 37.2 | 32 | 999 |
| `separated` | 64 | 32 | 7.0 | 3.0 | 6.4 |
| `separated` | 500 | 215 | 9.1 | 4.6 | 16.7 |
| `separated` | 1,000 | 475 | 8.9 | 7.9 | 54 |

GloVe (`glove-*`, with a tenth of the changes) is within 1% of `isotropic`. An item's count includes its durable copies and relays.
The targets are 1.25 sqrt(P) + 8 nodes per item and 1.25 sqrt(P) copies per ball.

With 20,000 inserts and no other writes (`inserts-500`, one machine), the kernel counts 215 MB per snapshot on 500 nodes: 8.4% of a
broadcast of the vectors.

Three things still reach every node:

- A search, on data that does not prune. It is about half of the bytes of `isotropic` on 1,000 nodes.
- A removed ID, as 8 bytes.
- A hot item.

### 1,000 nodes

Ten nodes of one thread ran on each of 100 virtual machines with 2 AMD EPYC cores, and a round trip of 2 ms. The figures are from one run, with verified lists.

```
snapknn bench --endpoint HOST:PORT --scaled 0.001 --workload overlapping --snapshots 10 --verify-every 10 --lookup-rate 400 \
  --scenario steady,all-storms,all-storms,all-storms,viral
```

| Figure | Value |
|---|---|
| Writing the users and the initial join | 52 s |
| Steady lag | 0.49 to 0.75 s |
| Core-seconds per steady snapshot | 8 to 15 |
| Lag with all three storms | 6.7, 6.8 and 8.2 s |
| Lag with the 50,000 viral items alone | 8.8 s |
| Lag of their takedown | 1.2 to 1.5 s |

Every node receives and indexes the viral items, so at this size the burst moves 13 GB.

### An old cluster

`build/release/coordinator_benchmark` runs a real coordinator on the metadata of a month-old, full-size cluster. Its nodes and its metadata store are mocks without data, so the
durations leave out the disks and the network. A *stall* is CPU time during which the event loop serves no timer. The figures are the worse of two runs, on a busy VM of 8 AMD EPYC cores.

| Task | 12 nodes: longest stall | Duration | 384 nodes: longest stall | Duration |
|---|---|---|---|---|
| Loading the metadata at a failover | 11 ms | 0.7 s | 30 ms | 0.7 s |
| The first inventories | 20 ms | 0.7 s | 16 ms | 1.1 s |
| Heartbeats and periodic inventories | 3 ms | | 10 ms | |
| `KNN.STATUS` | 1 ms | 0.1 ms | 2 ms | 0.8 ms |
| Repairing an empty disk | 9 ms | 6.5 s | 5 ms | 1.3 s |
| A restart of all nodes, with their manifests | 26 ms | 5.3 s | 34 ms | 3.3 s |
| Rounds with their commits, checkpoints, delta runs and trims | 31 ms | | 43 ms | |
| An erasure pass that a failover interrupts | 27 ms | 9.2 s | 17 ms | 11 s |

| State | 12 nodes | 384 nodes |
|---|---|---|
| Segments | 241,000 | 209,000 |
| Files per node | 60,000 | 1,600 |
| Most segments that the load of one shard reads | 5,533 | 200 |
| Stored bytes per live byte, without deletions | 1.60 | 1.07 |
| Bytes written per byte of deltas, for one copy | 2.9 | 10.3 |

A cluster from a release without delta runs has up to 475,000 segments on 12 nodes, and 1,170,000 on 384. It packs them once rounds run. Until then, one manifest can stall the loop for 130 ms.

### Storms

| Storm | Remedy | Turned off by |
|---|---|---|
| 50,000 near-identical items enter the balls of 1/15 of the users | Hot items | `--hot-item-limit 0` |
| 7.5% of the users have balls that cross every region | Resident copies, at most one per region | Not possible; `--region-count` P removes the limit on copies |
| 0.1% of the items expire at once | The reserve | `--reserve 0` |

#### Viral topic and window edge

The first columns are for 64 nodes on one machine, scaled 0.001, `overlapping` (`storm-viral`, `storm-edge`, `storm-all`). The last
are for 16 virtual machines, slice 0.01, `separated` (`storm-slice`). Skew is the busiest node's CPU time over the mean. Searches
leave out changed users.

| Snapshot | Lag, s | Skew | Searches | Slice: lag, s | Skew | Searches |
|---|---|---|---|---|---|---|
| Steady | 0.14 | 2.5 | 0 | 1.0 | 1.3 | 0 |
| Burst | 0.7 to 1.0 | 1.4 | 0 | 3.0 to 3.6 | 1.4 | 0 |
| Burst of exact duplicates | 1.2 | 1.3 | 0 | | | |
| Burst over 5 snapshots | 0.46 | 1.5 | 0 | | | |
| Takedown, whole or in parts | 0.13 to 0.34 | 1.4 to 2.6 | 0 | 1.3 | 1.5 | 0 |
| Expiry of the burst | 0.30 | 2.1 | 0 | 1.4 | 1.3 | 0 |
| Uniform edge | 0.13 | 2.5 | 0 | 2.2 | 1.8 | 0 |
| Edge in a few topics | 0.15 | 2.1 | 88 | 1.2 | 1.4 | 5,894 |
| All three storms | 1.1 | 1.3 | 0 | | | |
| The same, and a node is killed | 4.0 | 1.8 | 0 | | | |

Where the skew exceeds 2, the busiest node used under 0.16 core-seconds.

#### Sparse users

500 nodes on one machine, scaled 0.001, `separated` (`sparse-*`), as the kernel counts bytes. Sparse users raise the mean copies of a
ball from 2.3 to 18.

| Changes per snapshot | MB without them | MB with them | Ratio |
|---|---|---|---|
| Scaled rates | 7.8 | 9.9 | 1.28 |
| 20,000 inserts | 106 | 109 | 1.03 |
| 20,000 inserts, 20,000 expiries, 3,000 user updates | 278 | 356 | 1.28 |

#### Turnover and drift

64 nodes on one machine, scaled 0.001, `overlapping` (`storm-turnover`). Each turnover replaces every item within 10 snapshots.

| Mean of 10 steady snapshots | Core-seconds | MB | Top-up searches |
|---|---|---|---|
| Before | 2.0 | 4.8 | 0 |
| After a turnover | 1.8 | 60 | 49 |
| After another one with strongly drifting topics | 2.0 | 61 | 76 |

Most of the added bytes are checkpoints, which replace the turnover's deltas at up to 64 shards per round and then end.

## Other pages

### Benchmarks: The accuracy of an estimate

On generated data and builds up to release 0.3.0, slices of tens of millions of items predicted the joins of a three times larger one within 8%. Files of 300,000 items, with a `size_ratio` of 7,500, gave
0.9 to 3.3 times the core-seconds that those slices give, and a `linear` column that was at least twice too high. With such a ratio, plan for a count between the two columns.

The figures of the page on lookups and searches are from builds up to release 0.3.0, many from 0.1.0.

### Labels and filters: Cost

`snapknn bench --filters NAME` draws labels independently of the vectors, which leaves the index the least to prune.

These are core-seconds per steady snapshot on one node of a busy AMD EPYC VM with VNNI. Each run's figure is its median, and every run was verified.

```
snapknn bench --slice 0.001 --nodes 1 --threads-per-node 2 --workload overlapping --snapshots 5 --lookup-rate 0 --filters NAME
snapknn bench --slice 0.0005 --nodes 1 --threads-per-node 3 --workload flat --snapshots 4 --lookup-rate 0 --filters NAME
```

| Filters | `overlapping`, each run | Median, relative | Peak resident GB | Initial join, core-seconds | `flat`, one run | Relative |
|---|---|---|---|---|---|---|
| `none` | 7.2, 7.5, 7.5, 7.4 | 1 | 3.4 | 57 | 9.2 | 1 |
| `mistyped` | 7.7, 7.6, 9.2 | 1.03 | 3.4 | 54 | 9.2 | 1.0 |
| `pass-50` | 10.0, 9.7, 9.1 | 1.3 | 3.3 | 71 | 11.2 | 1.2 |
| `pass-10` | 11.0, 10.7, 11.6 | 1.5 | 3.3 | 90 | 12.0 | 1.3 |
| `pass-1` | 12.8, 12.1, 12.4 | 1.7 | 3.2 | 122 | 19.8 | 2.2 |
| `languages` | 11.7 | 1.6 | 3.3 | 94 | 16.2 | 1.8 |
| `languages`, with categories | 3.8, 4.4, 4.0 | 0.54 | 3.4 | 30 | 3.6 | 0.4 |
| `creators` | 17.0 | 2.3 | 3.7 | 146 | 19.0 | 2.1 |
| `creators`, with categories | 6.5 | 0.9 | 3.5 | 43 | | |

On an idle VM of 32 AMD EPYC cores, release 0.6.0 took this on a larger slice of `flat`, in one verified run each:

```
snapknn bench --slice 0.001 --nodes 1 --workload flat --snapshots 5 --warmup-snapshots 1 --verify-every 5 --lookup-rate 0 --filters NAME
```

| Filters | `none` | `mistyped` | `pass-50` | `pass-10` | `pass-1` | `languages`, with categories |
|---|---|---|---|---|---|---|
| Core-seconds | 39.6 | 38.4 | 41.8 | 48.5 | 53.1 | 9.0 |
| Relative | 1 | 0.97 | 1.06 | 1.23 | 1.34 | 0.23 |
| Peak resident GB | 4.8 | 5.1 | 4.8 | 4.7 | 4.8 | 4.4 |

The match and search steps are about 80% of a snapshot of `none` in the first table, and more in a larger slice. Their joins alone take 1.4, 1.8 and 2.6 times as long with 50%, 10% and 1% passing
(`build/release/filter_join_benchmark`).

- A filter is cheap if the labels of one clause are rare or absent. If few items pass only because of several clauses together, or of `none_of`, each search of that user scans all items.
- An item is hot only by the users who accept it. In a small cluster, the rare languages of a burst therefore stay ordinary, and their takedown costs their fans a search.

### Labels and filters: Loading

`bench/label_throughput.py --rows 100000` loads items of 64 dimensions into one node, without labels and with three each, until a snapshot shows them. These are medians of three runs, in
seconds, on three cores of a busy AMD EPYC VM. The slowest run took up to 1.4 times the median wall time.

| Interface | Wall time | With labels | Client's CPU time | With labels | Node's CPU time | With labels |
|---|---|---|---|---|---|---|
| RESP, prebuilt commands | 0.62 | 1.01 | 0.01 | 0.02 | 0.70 | 1.18 |
| HTTP, prebuilt bodies | 1.53 | 1.70 | 0.03 | 0.03 | 1.32 | 1.62 |
| Python | 0.51 | 1.10 | 0.02 | 0.36 | 0.70 | 0.99 |
| `import` of Parquet | 1.12 | 1.20 | 0.50 | 0.62 | 0.67 | 0.98 |
| `import` of JSON Lines | 0.65 | 0.86 | 0.26 | 0.35 | 0.61 | 0.85 |
| `import` of CSV | 0.69 | 1.10 | 0.24 | 0.43 | 0.54 | 0.99 |
| `backup` | 0.24 | 0.31 | 0.10 | 0.14 | 0.10 | 0.12 |
| `restore` | 0.67 | 0.86 | 0.16 | 0.19 | 0.68 | 0.87 |

### Guarantees: Recovery times

The times on this page were measured on builds up to release 0.3.0, and not again on later releases.
Seven nodes ran on separate virtual machines with 2 AMD EPYC cores each, with the default failure timeout, a snapshot every second and the full-size write rates.
`python3 -m tests.fault.measure_outages` generates that load, measures it and verifies lists. With `--fault`, it injects a fault into a local cluster.

| Event | Runs | Largest lag | Pause of default lookups |
|---|---|---|---|
| The coordinator is killed or frozen | 6 | 2.5 to 3.3 s | See below |
| The coordinator gets `SIGTERM` | 3 | Under 1 s | Under 0.1 s |
| A node has 2 Mbit/s, 300 ms of delay, or 2.5% of its CPU time | 12 | 3.5 to 8.5 s | Under 0.2 s on the other nodes |
| The coordinator has 2 Mbit/s | 2 | 4.4 and 9.6 s | 0.7 and 1.0 s, before nodes asked the metadata store |
| Two pairs of nodes cannot reach each other | 6 | 3.3 to 6.9 s | Some users are unavailable on the nodes that are cut off |

After a series of partitions, or a power loss on all machines followed by packet loss, the next snapshot came 1.6 to 3.3 s after the last fault had ended.

Standby copies keep the lag after the loss of a node short. Without them, recovery takes longer with more data. On 35 to 37 machines of 4 cores that held 8.5 GB each (`snapknn bench --scaled 0.1 --workload separated`), a destroyed machine made
a snapshot 8.5, 8.9 and 9.6 s late, and a restart of all nodes took 92 s.

### Import and export: Throughput

The figures are from builds up to release 0.3.0. The table has the medians of `taskset -c 24-27 python3 bench/client_throughput.py --repeats 5`, for items of 64 dimensions. Three
nodes, three metadata members and the import shared four cores of an AMD EPYC (Zen 5) VM, whose 32 cores had a load of about 55
from other work. The check pass cannot overlap with sending, so an import takes the raw time plus that pass.

| Input | Size | 1,000,000 rows (slowest run) | Share of the raw rate | Decoding alone | 100 rows |
|---|---|---|---|---|---|
| Prebuilt commands on raw sockets | | 1.46 s (1.76) | 100% | | 15 ms |
| `.npy` | 245 MiB | 1.60 s (2.03) | 91% | | 53 ms |
| Parquet, 8 files | 255 MiB | 2.27 s (3.48) | 64% | 0.44 s | 506 ms |
| Parquet, one row group | 250 MiB | 2.74 s (3.68) | 53% | 0.94 s | 372 ms |
| JSON Lines | 1.3 GiB | 2.61 s (4.49) | 56% | | 53 ms |
| JSON Lines, one zstd file | 538 MiB | 3.75 s (9.85) | 39% | 1.72 s | 49 ms |
| JSON Lines, 8 gzip files | 614 MiB | 4.50 s (10.06) | 32% | 2.61 s | 149 ms |

For CSV, `import --dry-run` checks 500,000 such rows (338 MiB) in 0.22 to 0.24 s and 0.9 CPU seconds, on all 32 cores at a load of about 20.

A row group and a compressed file are each decoded on one core, so divide a large input into several.
In the same run, `snapknn lookup` took 31 ms for one user and 94 ms for 10,000 users at k = 50.

### Import and export: Export

`bench/large_shard_backup.py --directory DIR --memory-limit 4GB` backs up a full-size shard of 780,000 users and 5.2 million items to tmpfs, beside writes and 10,000 lookups
per second. On a VM of 8 cores and builds up to release 0.3.0, three such backups took 10 to 13 s and under 60 MB in the tool. In the two that recorded them, the lag was at most 0.15 s, and the lookup p99 of the worst snapshot 3.8 and 5.4 ms.

### Import and export: Join

For 100,000 users and 2 million items of `bench --workload flat --write-vectors`, with `--k 100` on three cores of a busy AMD EPYC VM with AVX-512 VNNI, three joins took 16.6 to 17.3 s and
43 to 46 core-seconds, checking, indexing and writing included. Per pair, that is 1.11 times the CPU time and 1.15 times the wall time of the index's search alone, by the medians of
`join_benchmark DIR --nodes 1 --phases initial --initial-users 100000 --threads 3`.

### Operations: Losing a node

| Largest lag, one run each | With standbys | Release 0.6.0 |
|---|---|---|
| A killed node, rows in memory | 2.9 s | 8.4 s |
| A killed node, rows spilled | 2.3 s | 10.6 s |
| A paused coordinator, rows in memory | 3.0 s | 7.6 s |

Five nodes of one thread shared 5 cores of a busy machine, with 1.5 million users and 10 million items of the `separated` workload, a snapshot per second, and writes and lookups. Their files were in tmpfs, so a disk adds the time to read the images.

### Operations: Stopping a node

The table has the largest lag during a restart of one node or of the coordinator, in six restarts each. Five nodes of one thread shared 4 cores of a busy machine, with 230,000 users and
1.45 million items of the `separated` workload, a snapshot per second, and writes and lookups. `snapknn history` shows these lags on your own cluster.

| Rows | With the handover | With `--stop-timeout 0` |
|---|---|---|
| In memory | 0.2 to 0.6 s | 0.4 to 1.7 s |
| Spilled, at 78% of the memory capacity | 0.6 to 1.3 s | 2.6 to 3.9 s |

### Python client: Throughput

Write in batches: one row takes as long as a hundred, because both wait for the same disk syncs. Threads that each write
single rows are limited to about 1,300 calls per second by the interpreter.

`bench/client_throughput.py --repeats 5` compares the client with prebuilt commands on raw sockets.
These are its medians for 64 dimensions and k = 50, from builds up to release 0.3.0. Three nodes, three metadata members and the client shared four cores
of a busy AMD EPYC (Zen 5) VM, where the slowest large write took up to 1.6 times the median.

| Operation | Raw protocol | Python client |
|---|---|---|
| Write 1,000,000 items | 1.49 s | 1.54 s |
| Write 100 items | 11 ms | 16 ms |
| Write 1 item | 9.4 ms | 10.2 ms |
| Look up 4,000 users | 3.9 ms | 5.5 ms |
| Look up 1 user | 0.11 ms | 0.15 ms |

### Redis Cluster clients: Cost

A `GET` costs a node as much as a `KNN.GET` of a user that it holds. The figures are lookups per core-second of one node, in three alternating runs with
50 connections and lists of 50 items, on a busy virtual machine (AMD EPYC, Zen 5). Lookups has the cost of forwarding.

```
/usr/bin/python3 bench/compare_redis.py --own-get --users 100000 --depths 1 16
```

| Pipeline depth | `GET` | `KNN.GET` | Ratio, median | Ratio, worst |
|---|---|---|---|---|
| 1 | 76,000 to 79,000 | 75,000 to 79,000 | 1.00 | 0.99 |
| 16 | 616,000 to 706,000 | 595,000 to 694,000 | 1.02 | 0.99 |

### Switching between clusters: `snapknn switch`

The pause is that of steps 2 to 4. The table has the longest time without an answer per switch, between two clusters of 3 nodes that follow one log. All processes shared 3 cores of a heavily overloaded
virtual machine (AMD EPYC). `python3 -m pytest -s tests/tools/test_switch.py -k report` measures the second row.

| Clusters | Switches | Reader | Median | Maximum |
|---|---|---|---|---|
| A snapshot per 5 s; 400,000 items and 50,000 users of dimension 64 | 20 | Python | 14 ms | 33 ms |
| A snapshot per 0.2 s, so that step 2 usually needs another one | 3 times 40 | Python, redis-py's cluster client, HAProxy | 0.17 to 0.24 s | 0.61 s |

### Switching between clusters: Restoring with new vectors

It needs about the memory of `import`, and reads the backup's columns in the order of your files. For 2,000,000 items of dimension 64 in another order than the backup's, it sent the rows in 6.3 to 6.9 s with 162 MB, and `import` in 5.6 to 6.7 s
with 147 MB. With two labels each, the times were 10.9 to 13.7 s and 9.3 to 13.3 s. These are three alternating runs into one node, on 3 cores of a busy virtual machine.

### Index images: Costs

`index_benchmark --benchmark_filter=MeasureImage` measures one thread with 64 dimensions. On a busy virtual machine, a load took 0.4 µs per row into reused memory and about 1 µs into
new pages, against 3 µs for the indexing alone. A rebuild with its transfer takes 8 µs or more.

### Kernel and indexes: Cones

In `join_benchmark flat --slice 0.1 --nodes 12`, the joins took 1.5 times less CPU time with cones on an idle machine with `avx2` (three alternating runs), and 1.8 times less on a busy one with `avx512_vnni` (one run).
Searches gain more than matches. The journal has the runs, and those of data without cones.

### Kernel and indexes: Speed

The figures in this section are from builds up to release 0.3.0, on one core of a shared AMD EPYC (Zen 5) VM, in 64 dimensions. Other load changed a run's time by up to 2x.

`build/release/kernel_benchmark --benchmark_repetitions=9`, medians in billion pairs per second. The roofline, the issue rate of
`vpdpbusd`, was 5.0 for 64 coordinates in the same run.

| Kernel | 64 coordinates | 32 | 16 |
|---|---|---|---|
| `avx512_vnni` | 5.1 | 11.7 | 19.7 |
| `avx_vnni` | 3.0 | 4.4 | 6.9 |
| `avx2` | 2.3 | 2.7 | 6.4 |
| `portable` | 0.3 | 0.6 | 1.2 |

The `amx` kernel has not been timed in its present form. On an Emerald Rapids VM, its prototype took 2.5 times less CPU time than `avx512_vnni` on `flat`,
and 1.4 times less on `overlapping` (journal).

`build/release/join_benchmark DATA` times one node's share of a snapshot, with balls of about 100 items. `--nodes`, `--slice`, `--threads` and `--batches` set the
cluster, the size, the node's threads and the rounds per snapshot. The table gives core-seconds for a node of 16 at slice 0.01, where the match and the search
have 1.9e10 pairs each before pruning. Each is the median of seven repeats with `--threads 2`.

| `DATA` and options | Match | Search at home | Search for other regions |
|---|---|---|---|
| `overlapping` | 0.97 | 0.64 | 0.34 |
| `separated --region 3` | 0.07 | 0.10 | 0.00 |
| `uneven --metric inner_product` | 0.13 | 0.28 | 0.08 |

On `overlapping`, a match reads 1.4 vectors per hit, and a search 1.9.

### Kernel and indexes: Limits

- Distinct items whose distances to a user differ by less than about 10^-5 are indistinguishable in float32, so each of them is read and
  scored. Under `l2`, that applies to a zero user and items of equal length.
- Conditioning assumes that at most a quarter of the axes need it. Before its first search, an index of items knows no users, and conditions only axes that are
  4 sqrt(d) times larger than typical. If another axis needs it, that search may read most vectors. Under `l2` and `cosine`, a component's scale changes the ranking, so none is rescaled.
- Only penalties are limited. A large bonus for a tag, or a penalty on an axis with more than two values, leaves the other components few bits, so most vectors are read. Use filters for those.
- An index is rotated only from 8,192 and from d^2 / 2 rows on. Below that, prefixes and boxes prune less.
- The start of a refit takes about 1.5 core-seconds on all threads, at any size. Each of its rounds then takes 0.1 to 0.2 s longer, for about 320
  rounds with 167M rows and 32 threads. Meanwhile the index needs 5% more memory, and a search reads up to 1.7 times as many vectors.
- Cones are chosen from the rows alone, and they gain less the larger the balls are. Only the background cell gets them. Rows that drift from the axes are pruned less until the next fit.
- A rotated cell has coarser codes, so its searches read 1.2 to 1.6 times as many vectors.
- A search with `AFTER` estimates every item before that key, so deep pages cost more than the first.

### Memory and disk limits: Memory

`bench/memory_limit.py --limit-mb 300 --items 1500000 --users 150000` takes four nodes to 85% of their capacity, and through a
load, a join, the largest requests, a replan, a lost node and the removal of half the items. In one run on a VM of 8 cores, the
largest resident set of any node was 287 MB.

1,000 local nodes on a machine of 32 cores and 125 GiB get 116 MB each. With the workload of `bench/run_scaling.py DIR capacity-1000`, which is 200 snapshots of scaled 0.001, the
coordinator's required memory stayed at 68 MB from snapshot 25 on, a typical node's at 40 MB, and the capacity at 57%. No resident set exceeded 106 MB.
This run and the previous one used builds up to release 0.3.0.

### Memory and disk limits: Clients

The kernel's buffers between nodes are not counted, so they must fit into the margin. With 24 local nodes of 100 MB that each received 10 MB of items at once, with and without pauses of one node, `ss -tm` showed
at most 3.6 MB of input and 2.1 MB of output per node. Slow links were not measured.

### Memory and disk limits: Disk

| `snapknn bench` | Users | Items | Disk space after the load | After the snapshots |
|---|---|---|---|---|
| `--nodes 4 --slice 0.004 --workload flat` | 1.2M | 8M | 12.7 GB | 18.4 GB |
| `--nodes 1 --slice 0.01 --workload overlapping --snapshots 5 --warmup-snapshots 1 --verify-every 5 --lookup-rate 0` | 3M | 20M | 10.7 GB | 11.8 GB |

### Lookups and searches: Latency

```
snapknn bench --nodes 16 --slice 0.01 --snapshot-interval 30s --snapshots 3 --lookup-rate 400000 \
  --scenario steady,steady,steady,viral,kill-node
```

16 nodes with 2 compute threads each, etcd and the load generator share one otherwise idle virtual machine with 32 AMD EPYC cores (Zen 5). The data is
`overlapping`. The load is 400,000 single-user default lookups per second, Poisson and Zipf(1), sent to the users' owners. A latency runs from the time a
lookup was due, so it includes the generator's own queueing and all retries. Times are in ms, from one cluster at commit b73ddea.

| Snapshots | p50 | p99 | p99.9 | Maximum |
|---|---|---|---|---|
| Steady, three passes | 0.27, 0.27, 0.25 | 0.79, 0.81, 0.79 | 6.5, 6.4, 6.6 | 35, 37, 33 |
| A viral burst | 0.26 | 2.0 | 11.6 | 53 |
| While its items are hot | 0.27 | 2.1 | 7.8 | 33 |
| Its takedown | 0.26 | 2.0 | 7.2 | 36 |
| A node is killed | 0.27 | 1.0 | 5.8 | 186 |
| The next two, with repair and the replan that followed a loss at that commit | 0.26 | 10.0 | 23 | 43 |

The quantiles cover whole snapshot intervals. They are higher in these cases:

- **A compute thread on every core, all busy.** With rounds back to back, 3 nodes of 2 threads and the load generator on 6 cores, p99
  was 2.2 to 8.3 ms in nine runs. The median snapshot had 2.7 ms, and 7.6 ms without the yields.
- **A busy hypervisor.** When the vCPUs waited for the host for 6% to 40% of their CPU time, with rounds back to back, p99 was 12 to 88 ms.
- **A failed coordinator.** Default lookups pause until the next one takes over.

Lookups at this rate cost the nodes about 4.5 cores, 11 µs each. Most of that is waking threads and TCP on loopback.

With most lists spilled, lookups with scores had a p99 of 1.24, 0.85 and 0.86 ms in three runs, from a minute after the join. That was one node with 500,000 users and
`--memory-limit 750MB` in a memory cgroup, on 8 virtual cores, with 4,000 Zipf lookups per second and a snapshot every 10 s. Uniformly drawn users, most of which need the disk, had a p99 of 6 ms on a busy host.
The journal has the command.

### Lookups and searches: Throughput per core, beside Redis

```
/usr/bin/python3 bench/compare_redis.py [--secure] [--nodes 8]
```

`redis-benchmark` with 50 connections reads 200,000 uniformly drawn users or keys. Replies have 420 bytes, and each server is
pinned to one core. Redis is 7.0.15. The machine is a virtual one (AMD EPYC, Zen 5, Linux 7.3) whose other cores were busy. That
slows Redis more than snapknn, so an idle machine may give lower ratios. Figures are lookups per core-second of the server, as medians of
three runs, each of which alternates between the servers 8 times. They exclude etcd, which uses 0.1 cores at any lookup rate.

| Setup | Pipeline depth | snapknn | Redis | Ratio, median | Ratio, worst |
|---|---|---|---|---|---|
| One node | 1 | 63,800 | 55,600 | 1.15 | 1.09 |
| | 16 | 534,000 | 239,000 | 2.13 | 2.08 |
| | 64 | 1,231,000 | 380,000 | 3.18 | 2.98 |
| TLS and a password | 1 | 43,600 | 39,300 | 1.11 | 1.06 |
| | 16 | 340,000 | 205,000 | 1.66 | 1.55 |
| 8 nodes on the one core; 3 of 4 lookups are forwarded | 1 | 25,900 | 53,800 | 0.44 | 0.44 |
| | 16 | 157,000 | 253,000 | 0.57 | 0.53 |

A repeat beside only 10 busy cores gave 1.09 at depth 1, and a median of 2.15 and a worst run of 1.98 at depth 16.

At depth 16, the kernel takes about 1.0 µs per lookup in both servers. Redis's own code takes 2.5 µs, and snapknn's 0.7 µs.

### Lookups and searches: HTTP and TLS

On the same machine. HTTP was measured by `wrk -t5 -c50` with one user per request, in three runs.

| Path | Plaintext | `--secure` |
|---|---|---|
| HTTP lookups per core-second | 36,900 to 40,100 | 17,200 to 25,600 |
| Core-seconds per snapshot, with its writes | 1.54 to 1.76 | 1.53 to 1.83 |
| Core-seconds to load 400,000 items | 7.0 to 10.4 | 7.0 to 9.6 |

One write of 50,000 items to three nodes takes 128 ms over RESP (13 MB) and 384 ms over HTTP (36 MB of JSON). These are medians of five, with
worst runs of 270 and 572 ms, from `bench/compare_write_protocols.py` while all cores were busy.

The table's last two rows are three alternating runs of `snapknn bench --nodes 4 --users 60000 --items 400000 --inserts 30000
--user-updates 2000 --lookup-rate 0 --snapshots 6 --workload separated`. The difference is within their noise. In a profile of
those snapshots, which send 130 MB each, OpenSSL has 10% of the user-space time.

### Lookups and searches: Searches

```
build/faiss/bin/python bench/compare_search_faiss.py --items 2000000 --nodes 4 --batch-sizes 1 16 256
```

The data is `overlapping`, with 64 dimensions and 50 results. Each node has one thread, and the peer is flat search in Faiss 1.10. All 32 cores of the
virtual machine (AMD EPYC, Zen 5) were busy with other work. That slows Faiss more than snapknn, so an idle machine may give lower ratios. Times are
CPU ms per query, as medians of three alternating runs.

| Items | Nodes | Concurrent calls | snapknn | Faiss | Ratio, worst run |
|---|---|---|---|---|---|
| 2M | 4 | 1 | 12.0 | 52 | 3.5 |
| | | 16 | 2.3 | 12.9 | 2.3 |
| | | 256 | 0.61 | 3.0 | 4.2 |
| 2M | 16 | 1 | 17.5 | 64 | 2.7 |
| | | 16 | 2.8 | 7.8 | 1.9 |
| | | 256 | 0.65 | 3.6 | 5.1 |
| 20M | 1 | 1 | 71 | 591 | 6.4 |
| | | 16 | 24 | 98 | 4.0 |
| | | 256 | 4.9 | 30 | 5.7 |

### Metadata members: Recovering with a majority

`bench/metadata_recovery.py` measures the time from a member's restart to a verified snapshot, on four local nodes with default
timeouts. These are three runs each, of builds up to release 0.3.0, on a busy machine with 32 cores. The logs were short; with 64 MB, a restart of all
members takes 2.9 to 4.6 s instead of about 1 s.

| Lost before the restart | Seconds |
|---|---|
| A member, 5 s earlier | 5.2 to 5.9 |
| A member and the coordinator, 5 s earlier | 4.3 to 5.5 |
| A member and the coordinator, at the same moment | 8.5 to 9.0 |

### Partitioning: Lost and joining nodes

Over 200 random changes on 4 to 384 nodes (`partition_owners_test.cc`), a change moved 1.0 to 1.2 times the node's partitions on average, and at most
2.2 times. None needed new regions. With shards, backups and segments, one run on 8 cores moved these multiples of a node's data:

```
snapknn bench --nodes N --workload W --threads-per-node 1 --users 100000 --items 1000000 --inserts 2000 --user-updates 300 \
  --scenario add-node,drain-node,lose-node --snapshots 2
```

| Nodes | Data | Regions | Added | Drained | Lost |
|---|---|---|---|---|---|
| 4 | `separated` | 2 | 0.5 | 1.2 | 1.0 |
| 12 | `overlapping` | 3 | 0.6 | 1.1 | 1.0 |
| 38 | `separated` | 19 | 0.4 | 1.1 | 1.2 |

### Partitioning: Moving partitions

With `separated` data on one virtual machine of 8 cores, a rebuild costs 7 to 8 core-seconds per million rows. One node of 8 threads rebuilt 750,000 rows per second. Six nodes
of one thread, with 6M items and 250,000 users, rebuilt 790,000 in all, and moved 150,000 to 550,000 beside the rounds. Their largest lags, in one run each:

| Event | 192 shards | 6 shards |
|---|---|---|
| Replan | 1.2 s | 1.6 s |
| Returning node | 0.6 s | 0.3 s |
| Lost node | 6.2 s | Not measured |
| Lost node during a replan | 7.3 s | 9.6 s |

```
python3 -m bench.move_partitions --items 6000000 --users 250000 [--shard-count 6 --memory-limit 1100MB]
```

### Partitioning: Measured plans

`build/release/evaluate_plans DATA` plans from a sample and measures on all items and on 4,096 other users,
whose balls hold 100 items. `DATA` is a generator (2M items) or a directory written by
`bench/download_datasets.py` (GloVe: 297k items). `--baselines` adds G = 1, sqrt(P) and P.

| Data | P | G | Item copies | Ball copies | Nodes per search | Busiest node's memory / mean |
|---|---|---|---|---|---|---|
| `separated` | 16 | 8 | 2.0 | 1.1 | 2.1 | 1.05 |
| `separated` | 64 | 32 | 2.0 | 1.2 | 2.4 | 1.11 |
| `separated` | 500 | 215 | 2.4 | 2.1 | 5.9 | 1.55 |
| `separated` | 1000 | 380 | 2.7 | 3.3 | 13.2 | 1.50 |
| `overlapping` | 16 | 4 | 4.0 | 3.8 | 15.0 | 1.02 |
| `overlapping` | 64 | 8 | 8.0 | 7.4 | 59.8 | 1.03 |
| `overlapping` | 500 | 22 | 22.7 | 19.6 | 452.3 | 1.04 |
| `overlapping` | 1000 | 32 | 31.2 | 28.3 | 897.7 | 1.05 |
| `isotropic` | 16 | 4 | 4.0 | 4.0 | 16.0 | 1.01 |
| `isotropic` | 64 | 8 | 8.0 | 8.0 | 64.0 | 1.02 |
| `isotropic` | 500 | 22 | 22.7 | 22.0 | 500.0 | 1.03 |
| `isotropic` | 1000 | 32 | 31.3 | 32.0 | 1000.0 | 1.02 |

On one core of an AMD EPYC (Zen 5), in 64 dimensions:

| Plan | Cells | `CreatePlan` | Locating an item | Testing a ball |
|---|---|---|---|---|
| `isotropic`, P = 16 | 64 | 0.4 s | 0.1 µs | 0.2 µs |
| `isotropic`, P = 1,000 | 512 | 1.6 s | 0.7 µs | 1.7 µs |
| `separated`, P = 16 | 1,012 | 0.5 s | 1.2 µs | 2.7 µs |
| `separated`, P = 1,000 | 2,561 | 4.5 s | 2.4 µs | 5.6 µs |

The machine was shared, and repeats differ by up to 2x. The largest of these maps takes 0.7 MB.

### Row store: Speed

These figures are from builds up to release 0.3.0.

`build/release/compare_file_reads --batches 60` reads random 256-byte rows of a 1 GiB file. These are the medians of three runs, in
microseconds per row, on the virtual disk of a busy AMD EPYC (Zen 5) VM.

| Row | Elapsed time | CPU time |
|---|---|---|
| On the disk, in a batch of 256 | 13.2 | 8.9 |
| On the disk, alone | 132 | 41 |
| In the page cache, in a batch | 2.7 | 2.6 |

`build/release/row_store_benchmark` measures the cache, here on a VM of 8 cores. With the 3.2M chunks of a node of 25M users, the pass over all chunks takes about 0.15 cores, and
the longest of 32 threads' evictions 4 to 10 ms. Eight threads reload 7,300 chunks of lists per second, which is 330 MB/s.

### Writes: Pacing

A snapshot contains every acknowledged write, so a cluster with a schedule acknowledges writes no faster than it can process them. It
measures the fixed time of a round and the time per row, and limits the unfinished work to the largest of these budgets:

| Budget | Purpose |
|---|---|
| 1.6 s | Bounds the lag of a snapshot |
| Half of the time until the next cutoff, up to 5 s | Admits a burst at once, and lets a steady load run in few rounds |
| Four times the fixed time of a round, up to one interval | Admits a steady load on a cluster with slow rounds |

A requested snapshot waits for all of this work. The prediction follows the recent rounds, so rows that are suddenly several times as
expensive can make one snapshot late, and a sudden large fixed time paces a steady load until some rounds have measured it.

- A write that does not fit waits at its node, together with the later writes of its connection. After 20 s it gets `BUSY`.
- Item writes and user writes each have a reserved share. `EXPIRE` and `DELUSERS` never wait, except behind a write of their own connection.
- Up to 131,072 near-identical items at a time are exempt from the budget, so a viral burst takes one round, however it is split into requests and nodes. Each node recognizes
  them by comparing new items with its last 16. Once such items have had to wait, none is exempt for 40 s, so a bulk write gains the exemption only once.
- A request that exceeds the whole budget is admitted once no other of its kind is unfinished, and can make its snapshot late.
  `paced_item_count` and `paced_user_count` in `KNN.STATUS` give the rows that a request should hold at most (0: no limit). The Python
  client and `snapknn import` follow them.

| Refresh, with a 1 s interval | Runs | Share of the unpaced throughput: median, worst | Largest lag | Slowest takedown afterwards |
|---|---|---|---|---|
| 100,000 users | 3 | 106%, 100% | 2.9 s | 1.7 s |
| 400,000 items | 4 | 93%, 82% | 2.6 s | 1.8 s |

During the user refreshes, another client's item writes were acknowledged within 0.1 s, and visible within 3.2 s of the attempt.
A refresh that lowers all scores refills the lists for every snapshot on its way, so it takes several times as long as with one snapshot at its end.
The command is `python3 bench/bulk_refresh.py --users 100000 [--refresh items|decay]`. It ran 3 nodes of one thread under `inner_product`, on a
virtual machine of 8 cores, beside a second cluster of the same size.

### Writes: Request tokens

`python3 bench/token_writes.py` sent 20,000 single-item writes with tokens per second for an hour, through two coordinator failures, to
4 nodes on the same machine. No resource grew after the first 12 minutes, apart from the disk use after a failure, which receded.

| Peak | Value |
|---|---|
| Files and disk space of all nodes | 12,100 files; 2.7 GB, or 3.3 GB after a failure |
| Memory of one node | 0.3 GB |
| Disk space of all three metadata members, and memory of one | 1.9 GB; 1.3 GB |
| Delay of a write, retries included | 5.0 s, or 7.3 s through a failure |
