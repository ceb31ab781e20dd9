# Partitions in pages

## Problem

A rebuild sent whole shards in alternating send and install steps, which is 2 GB per node and step on a target node. A planned move used the same
steps, so no round ran meanwhile: on six nodes of 1.2 GB, a replan or a returning node delayed snapshots by 7 to 14 s.

## Who holds a row during a move

| Option | Result |
|---|---|
| Ownership by a cursor over a hash of the ID | Not built. It needs no state, but each page scans the whole shard, and reads one spilled row per disk block |
| Ownership by a cursor over the primary's rows | Not built. Each page must be committed like a round, and a lost primary takes the cursor with it |
| A separate index for the incoming rows | Not built. Under the same regions, the switch would have to merge two indexes |
| Hidden rows in the serving index | Chosen. The old owner stays complete, so a page needs no commit and may be lost or repeated |

Hiding needs no change in the search. A match discards the hits of hidden balls. A search discards hidden items *after* it has applied its limit, which is
exact because every hidden item exists and its owner reports it. That requires all item removals to apply to hidden rows, which is free, because they reach every node.
Ball removals do not, so the leftover balls of a partition that returns are erased first. That is the one pass over a whole index that remains.

A renewed item changes no index, but it moves to another row of its shard, possibly from ahead of the cursor to behind it. Incoming owners therefore get renewed items too.

## What a page is

A cursor with a byte count cannot bound a receiver of many senders, and an estimate from the plan is wrong after drift. So a page takes the same share of every
shard, in runs that the golden ratio spreads evenly. The coordinator sizes each page from the rows that the earlier ones read and delivered. With uniform regions, with
all rows in one region, and with only the newest tenth there, no page exceeded 1.25 times its limit (`partition_transfer_test.cc`).

The sample also suffices to fit a new index for its final size, so it is fitted once, and a node can index a page while the next one travels.

The cursor is stored on the primary, because only it knows the order of its rows. The first design restarted a move in every epoch, but shard copies that
arrive in the background cause an epoch about once a second.

## Measurements

All figures are from one virtual machine of 8 cores, with `separated` data, and single runs unless several are listed. The largest lag in seconds, for six nodes of one thread,
6M items and 250,000 users; at least 3,000 lists per run were verified:

```sh
python3 -m bench.move_partitions --items 6000000 --users 250000 [--shard-count 6 --memory-limit 1100MB]
```

| Event | 192 shards: before | After | 6 shards: before | After |
|---|---|---|---|---|
| Replan | 6.8 | 1.2 | 7.8 | 1.6 |
| Returning node | 7.4 | 0.6 | 14.1 | 0.3 |
| Lost node during a replan | | 7.3 | | 9.6 |
| Lost node | 5.0 | 6.2 | 8.7 | |

"After" includes the background loads of shards and the new choice of owners. With six shards, the nodes peaked at 947 MB before and after, so this size does not show the
bound on memory. A replan now takes about 25 s instead of 10, because pages take turns with rounds and nothing overlaps within a page.

**The cost of a row.** A restart of one node of 8 threads with 6.9M rows takes 7 to 8 core-seconds per million rows, reading and locating included. The profile is flat: 18% is the matrix
product that finds a row's region and its cluster, 8% appends to leaves, and 10% page faults. An item whose hint names one region now skips its half of that product.

| Change | Restart's rebuild, in seconds |
|---|---|
| Reading a page, and then indexing the previous one | 10.8, 9.7, 9.4 |
| Both at once | 9.2, 8.7, 9.4 |

About a quarter of the cores' time is still idle. No single serial section causes it: page faults in the serial appends to the row table, the fit, and the grouping of a batch by leaf each cause 5 to 15% of it.

**Sorting.** A leaf is sorted after a sixth of it has changed, so the pages sorted each row several times. Now only the last eighth of the pages sort. The rebuild of 6M rows on
six nodes fell from 8.4 to 7.6 s, and that of a lost node from 2.9 to 2.7 s. The table above precedes this change.

**A lost node became slower here.** Its rebuild took 2.9 s, against about 2 s before. The likely cause is that the fan-out bound now admits fewer receivers, and the busiest receiver
decides the time: about 5.5 s per million rows and thread, plus a fit of about 0.5 s. The share of the smaller batches and of the barriers was not measured.

**Dropping** takes about 1 µs per row on one thread. The leaves of an index all fall below half of their rows within a few pages, and their rebuilds are the likely cause of the lags of 1 s in the middle of a replan.
They now use all threads.

## A move's share of the time

At first, exactly one page ran between two rounds that followed each other without a pause. A simulation seed found the consequence: its rounds took 520 ms, a page of a move
about 80 ms, and a page of a drop about 25 ms. A drain got 3 to 15% of the time, and had not ended after 130 s. The longer the rounds, the longer it would take.

Pages now continue for a quarter of the time since the previous page, so they get at least a fifth of the time. With the rule switched on only from the drain's last epoch before the move, the same history
passes. In `TransferProgressTest`, a drain of 25 pages takes 5 or 6 snapshots instead of 30 or 31. The cost is a snapshot period up to a quarter longer, during a move in a cluster whose rounds never pause.
No other share was tried, and the rule was not measured on real machines.

## A lost node of 8.6 GB

Six machines of 8 cores, `--scaled 0.018 --workload separated`, a snapshot every 2 s, and a tunnel of roughly 100 MB/s as the network. The aim is a lag of 10 s. With 7 GB, commit 90152e1 had 8.7 s for a hung disk, 12.6 s for a dropped peer port and 19.7 s during a replan.

| Largest lag, s | Hung disk | Dropped peer port |
|---|---|---|
| Each member has the shards of one residue | 18.3 | 15.4 |
| Each member has shards of every primary | 12.8 | 11.9, 16.1 |

Consecutive shards have different primaries, so in a group of two, the lost member's shards lay on two of the five survivors, and their links took 12 s. With all five sending, that is 5 s, and 9 s in the last run.
Finding the fault takes 2 to 3 s. The promoted backups load their items for 5 to 7 s, and one node alone does so for most of that time. That suggests that a primary's backups are unevenly spread after a node has returned; it was not confirmed.
Each survivor must receive about 0.3 GB of item shards and 0.4 GB of partitions, so this network allows about 10 s at best. The aim is missed.

## Not done

- The rebuild does not overlap with the loads of the lost shards, which took 0.4 to 1.5 s here. On nodes of one core, both are bound by the CPU.
- Above 2,048 shards, a member owns the shards of one residue, which few primaries hold, so few nodes send after a loss.
- An epoch frees a region that a node no longer serves in one piece.
