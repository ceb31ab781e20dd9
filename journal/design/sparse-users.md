# Sparse users: resident copies or a separate group

## Problem

A user far from every topic has a ball that crosses nearly every region. On `separated` data with 500 nodes, 10%
of such users raise the mean ball copies from 2.3 to 17. If balls were shipped in every snapshot, as in a
MapReduce join, the shuffle would grow by that factor.

## Options

1. **Resident copies.** A wide ball has a copy in each region that it crosses. Copies cost traffic only when the
   user changes or the ball grows. The planner lowers G until the mean is at most sqrt(P).
2. **A wide group.** W nodes hold each wide ball once, and receive every new item.

`build/release/compare_wide_group separated --balls 30000 --sparse-share S` (bench/alternatives/wide_group) runs
the match phase of both on 500 ball indexes in one process, with 20,000 items, and checks that the hits are
equal. A ball is wide if it crosses more than half of the regions. The wide group was not built into the engine.

| Sparse users | Placement | Item copies | Ball copies | Most balls on a node | Pairs, millions | Most pairs on a node, millions | Traffic, 0.15 users per item | Traffic, inserts only |
|---|---|---|---|---|---|---|---|---|
| None | Resident copies | 2.4 | 2.3 | 443 | 6.6 | 0.05 | 2.7 | 2.4 |
| 5% | Resident copies | 2.0 | 16.5 | 1853 | 35.2 | 0.14 | 4.5 | 2.0 |
| 5% | Wide group of 2 | 4.4 | 2.2 | 744 | 35.4 | 14.88 | 4.7 | 4.4 |
| 5% | Wide group of 8 | 10.3 | 2.2 | 427 | 35.6 | 3.92 | 10.6 | 10.3 |
| 5% | Wide group of 32 | 34.2 | 2.2 | 533 | 35.4 | 1.18 | 34.5 | 34.2 |
| 5% | Wide group of 128 | 130.0 | 2.2 | 770 | 35.8 | 0.38 | 130.3 | 130.0 |
| 10% | Resident copies | 3.7 | 16.6 | 1643 | 68.4 | 0.20 | 6.2 | 3.7 |
| 10% | Wide group of 2 | 4.4 | 2.1 | 1501 | 65.7 | 30.02 | 4.7 | 4.4 |
| 10% | Wide group of 8 | 10.3 | 2.1 | 407 | 65.7 | 8.14 | 10.6 | 10.3 |
| 10% | Wide group of 32 | 34.2 | 2.1 | 501 | 65.7 | 2.30 | 34.5 | 34.2 |
| 10% | Wide group of 128 | 130.0 | 2.2 | 715 | 66.2 | 0.72 | 130.3 | 130.0 |

The last two columns are arithmetic: vectors sent per new item, as item copies plus changed users times ball
copies. Searches are left out; they go to the regions' items in both designs.

## Choice

Resident copies. A wide ball meets every item in either design, so the pairs are about equal, and the wide
balls have nine tenths of them. Resident copies spread these over all 500 nodes. A wide group does them on W
nodes, or else costs W more copies of each item: no W is good at both. Its one cheap size, 2, saves a quarter of
the traffic at the steady ratio, and has a node with 150 times the pairs. It also needs a second routing path
and a rule for balls that change width.

The price is memory. With 10% sparse users there are 7 times as many copies, about as many as isotropic data has
without them (22 per ball), which the cluster must be sized for anyway.

Neither design changes that a sparse user's search reaches nearly every node: the mean rises from 7 to 65 nodes.

## On a cluster

`bench/run_scaling.py DIR 'sparse-*'`: 500 nodes, scaled 0.001, `separated`, on a 32-core machine that other work shared. 7.5% of the
users turn sparse, and each then has a copy in every region. Means of 5 snapshots before and after; bytes as the kernel counts them.

| Changes per snapshot | G | Network, MB | Ratio | Ball copies | Nodes per search |
|---|---|---|---|---|---|
| Scaled rates | 215 | 7.8, 9.9 | 1.28 | 2.2, 18.3 | 12, 46 |
| 20,000 inserts | 215 | 106, 109 | 1.03 | 2.3, 18.3 | |
| 20,000 inserts and expiries, 3,000 user updates | 215 | 278, 356 | 1.28 | 2.3, 18.4 | 8.5, 59 |
| The same with G = P | 500 | 289, 424 | 1.47 | 5.8, 43.2 | 12, 84 |

The mean stayed below 1.25 sqrt(P) = 28 copies, so no replan followed. What remains is the searches of changed sparse users. The
first snapshot after the change also carries its checkpoints; at the scaled rates, the other four average 8.2 MB.

The records' `network_bytes` gave 5.0 and 13.6 MB at the scaled rates, which looked like a miss. That count runs from one snapshot
to the next, so it includes those checkpoints in full, and the heartbeats during the benchmark's sampling.
