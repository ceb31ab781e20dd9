# 3 million users and 20 million items under a real memory limit

## Question

The row cache was designed to run this load in 13.6 GB instead of 39 GB. On a machine with spare memory, the page cache would hide every read of a spilled row, so
the test needs a limit that counts it.

## Method

Each of three sets had four virtual machines of 8 AMD EPYC cores, and a client machine that also ran the metadata members. A machine ran four nodes with
`--threads 2 --memory-limit 850MB`, together in a memory cgroup of 3.4 GB. Commit b9c0f8e ran on the same machines without a limit; its run on set 2 was stopped before its join had ended.

```sh
snapknn bench --endpoint HOST:PORT --scaled 0.01 --workload overlapping --snapshots 40 --verify-every 20 --retry-timeout 60s \
  --scenario steady,viral,edge,steady
```

One node was killed during the second steady scenario. Every sample of 1,000 users equalled brute force, and the kernel killed no process for memory.

## Results

Each cell lists the sets in order. Snapshots ran back to back.

| | b9c0f8e, sets 1 and 3 | Limited, first version | Limited, with the change below |
|---|---|---|---|
| Resident after the join, GB | 38.7, 39.6 | 11.2, 11.3, 11.3 | 11.1, 11.2, 11.2 |
| Initial join, s | 325, 275 | 350, 327, 295 | 352, 341, 293 |
| Initial join, core-seconds | 4,999, 4,727 | 4,477, 4,499, 4,345 | 4,374, 4,317, 4,182 |
| Steady lag, median, s | 0.27, 0.18 | 0.49, 0.40, 0.40 | 0.48, 0.45, 0.44 |
| Steady lag, largest, s | 0.53, 0.32 | 0.84, 0.56, 0.71 | 0.67, 0.67, 0.61 |
| Core-seconds per steady snapshot | 2.2, 1.9 | 4.8, 4.4, 4.6 | 4.9, 4.3, 4.5 |
| Viral burst, lag in s | | 6.4, 9.0, 5.0 | 5.9, 7.0, 4.7 |
| Its takedown | | 1.7, 1.6, 1.2 | 1.5, 1.5, 1.5 |
| Window edge | | 2.4, 2.8, 2.7 | 2.6, 3.4, 2.3 |
| A killed node | | 11.1, 11.1, 8.5 | 9.3, 11.8, 8.1 |
| Lookup p99 from the client machine, median snapshot, ms | 15.6, 7.8 | 15.5, 9.2, 10.6 | 16.3, 11.9, 12.6 |

In the storms and after the kill, a write's first attempt was visible at most 0.7 s later than the lag.

## What remains slow

- **The burst.** Its merge step took 2.9 to 3.6 s and its finish step up to 3.5 s. The engine then stopped scanning all lists in the former and reading lists again in the latter, which left
  2.5 to 2.6 s and up to 2.7 s. Two of the three runs still exceed 5 s.
- **A lost node.** The rebuild takes 3.5 to 5.4 s for a node of 0.7 GB, which is more than for a node of 8.5 GB with ample memory ([recovery](recovery.md)). One of three runs exceeds 10 s.
- **Steady CPU time** more than doubles. While 200,000 users were searched, 16% to 36% of the profile's samples were in kernel spinlocks, probably those of the page cache.
- **A lookup p99 of 2 ms is not shown.** The network alone exceeds it. To avoid the network, a Python client on one of the machines sent 1,000 default lookups per second
  with scores, open loop and Zipf distributed, for users whose primary was there. Its medians were 0.6, 1.0 and 0.6 ms, and its p99 146, 479 and 180 ms. That client had one request in flight, was
  probably near its own limit, and shared the cores with the nodes, so each stall also delayed its queue. Whether spilled lists, the wait for a prepared snapshot or the client causes the tail was not separated.

## Lookups on one idle machine

To take the network and the Python client out, half of the load ran on 8 local nodes with `--memory-limit 850MB`, in one cgroup of 6.8 GB that also held etcd and `bench`. Each node
had the same share as above. The lookups were 2,000 per second, without scores; scores lie in the same row as the IDs.

```sh
snapknn bench --nodes 8 --threads-per-node 4 --region-count 4 --scaled 0.005 --memory-limit 850MB --disk-limit 20GB \
  --snapshot-interval 15s --snapshots 2 --warmup-snapshots 0 --scenario steady,steady
```

| One run each | Median, ms | p99, ms | p99.9, ms | Largest lag, s |
|---|---|---|---|---|
| Idle machine, right after the join | 0.32 | 0.99 | 25 | 0.10 |
| Idle machine, second pass | 0.34 | 0.94 | 1.2 | 0.10 |
| Machine at a load of 33 to 37, with 3 threads per node: both passes | 0.78, 0.44 | 13.9, 7.8 | 29, 16 | 0.86, 0.13 |

The largest node peaked at 745 MB. The slow lookups of the first pass are probably those of lists that the join had evicted.

## Lookups with scores while most lists are spilled

The run above hid the disk, because its primaries' lists fitted into memory. So did a first attempt with three nodes, whose cgroup left room for the page cache. One node has no second copy to ask, and may fill more of its limit
with data that cannot be spilled. This one had 800 MiB in its scratch file, in a memory cgroup of 1,100 MiB that also held etcd and `bench`, on a VM of 8 AMD EPYC cores.

```sh
snapknn bench --nodes 1 --threads-per-node 6 --workload separated --users 500000 --items 100000 --inserts 50 --user-updates 300 \
  --memory-limit 750MB --snapshot-interval 10s --snapshots 4 --scenario steady,steady --warmup-snapshots 0 --lookup-rate 4000 --lookup-scores --threads 2
```

The figures are those of the second pass, which starts about 55 s after the join. Every snapshot was verified. The runs alternated, except that the last two of the old code were consecutive, and *steal* is the share of the CPU time that the host withheld.

| | Before | After |
|---|---|---|
| Median, ms | 0.22, 0.52, 0.25 | 0.23, 0.23, 0.19 |
| p99, ms | 1.9, 7.6, 1.9 | 1.24, 0.85, 0.86 |
| p99.9, ms | 5.8, 13.6, 5.1 | 3.3, 3.3, 2.3 |
| Steal | 0%, 8%, 0% | 0%, 0%, 0% |

Three changes went in together: the [ranked queues](row-store.md), threads for lookups alone, and a limit on the reads in flight. A separate process timed direct reads of the same disk. Their p99 was about 0.3 ms between
rounds, and up to 6.6 ms in a second with a round (14 ms beside uniform lookups), when each compute thread announced 256 reads at once. A thread now keeps about 8 in flight while lookups arrive, and that p99 was up to 3.3 ms, in single runs. The idle I/O class was not tried:
`mq-deadline` serves it only when nothing else is in flight, so steady lookups would starve the rounds.

With `--zipf-exponent 0`, about two thirds of the lookups read the disk, and 2 ms is not shown. Single runs had a p99 of 4.0 ms before, without steal and with an older schedule of rounds, and 5.9 ms after, with up to 21% steal.

Without a memory limit, at 100,000 lookups per second on two nodes, a snapshot took 2.00, 1.96 and 2.09 core-seconds before, and 1.91, 1.99 and 2.11 after. The p99 was 1.2, 1.2 and 3.5 ms, and 0.7, 1.0 and 3.9 ms; the third pair had 3% to 4% steal.

## The Python client's tail

`bench/serial_lookups.py` sends Poisson lookups with one in flight, and times each call as well as the latency from its due time. It ran beside the first pass of the runs above.

| Load of `bench`, and code | Rate per second | Time in calls | Call: median, p99, ms | From the due time: p99, ms |
|---|---|---|---|---|
| Uniform, after, with steal | 500 | 42% | 0.62, 3.4 | 15 |
| | 1,000 | 77% | 0.58, 3.5 | 95 |
| | 2,000 | 96% | 0.32, 2.7 | 1,432 |
| Uniform, before | 1,000 | 46% | 0.34, 2.1 | 88 |
| Zipf, after, three runs | 1,000 | 30% to 44% | 0.24 to 0.32, 0.9 to 2.0 | 5.6, 8.1, 1.5 |

So a tail of that size is the client's own queue. With medians of 0.6 to 1.0 ms at 1,000 lookups per second, the earlier client was at or near saturation. Any period in which the calls take over 1 ms, such as a round that fills the disk's queue,
then delays all later lookups. The original four-machine setup was not run again.
