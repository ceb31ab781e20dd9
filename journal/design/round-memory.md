# Bounding the memory of a round's hits

## Problem

A round was bounded by the bytes of its writes, but its memory followed its hits. Under `l2`, 500 items near the mean of the data are nearer to every user than
all other items. That write of 100 kB took nodes with a limit of 400 MB to 568 MB.

| What follows the hits | Bytes |
|---|---|
| The collectors of a match, its result, and the copy that combines the tasks' results | Up to 32 + 24 + 24 per hit |
| Messages at the sender and at the receiver, and the receiver's sorted copies | 24 + 24 + 48 per hit |
| Deltas at the primary, in the messages to the backup, and at the backup | 3 times 16 per new entry |
| The new balls of shortened lists, until the commit | The vector plus 24, per copy |
| The postings of a takedown, and their sorted copy | 32 per removed entry |
| Undo records | About 50 per edit, and at most 200. The replaced lists were spillable already |

## Options

Only the last option was built. The others were rejected by argument.

| Option | Why not |
|---|---|
| Estimate the hits from a sample, and take fewer items per round | One request may hold all 500. With one item per round, each list changes about 58 (1 + ln(500/58)) = 180 times |
| Beyond a budget, drop the hits and search those users again | The searches are bounded already, but at full size they repeat the initial join |
| Alternate match and merge steps, a budget of hits at a time | Every producer must be able to pause: the scan, the search for a burst, the repair. New balls must still wait for the commit |
| Let the buffers spill | It needs no new step, and a round within the budget runs as before |

## Design

Messages with hits, balls or deltas, and the deltas themselves, are `Buffer`s. The heap holds a 32nd of the memory limit of them, and each further one becomes a
small row store in the row cache. It reaches the disk only if memory is short, and then it is checksummed and erased like any row. One store per buffer needs
no lock. With a shared store, the event loop would have waited for a writer's disk access whenever it freed a message.

A receiver acknowledges a message once it is stored, and a link that carries spillable messages has two in flight, so the disk paces the sender. Hits, limits and
deltas commute or carry their order, so the merge and prepare steps read them in pages.

A task of a match covers up to a million balls, and tasks that are small enough for any input would encode the queries again and again. So a task runs as before, and only
one whose state overflows is stopped and repeated in small parts. Emptying the collectors at an overflow would have been simpler, but a ball would then get its best hits
once per chunk of queries.

A takedown whose postings exceed a task's share reads all lists of the shard instead. That path existed for mass expiries, but it also listed its postings first.

## Results

Each node ran in its own memory cgroup, of the size of its limit, on a VM of 8 cores. The vectors had 48 Gaussian dimensions, and ten lists were compared with brute force
after each step. No process was killed, and no list differed. Each cell is the largest `VmHWM` of a node in MB, in one run.

| Step | 4 nodes, 2 threads, 200 MB; 110,000 users, 150,000 items | The same with `--hot-item-limit 0` | 2 nodes, 32 threads, 1 GB; 60,000 users, 3M items, no hot items |
|---|---|---|---|
| Initial join | 180 | 180 | 885 |
| 500 items near the mean | 181 | 178 | 867 |
| Their takedown | 176 | 178 | 867 |
| 20,000 such items | 179 | 181 | 877 |
| Their takedown | 179 | 176 | 864 |
| Three quarters of the items expire at one cutoff | 177 | 175 | 861 |

The load that had reached 568 MB under a limit of 400 MB now reaches 356 MB. The regression test reached 171 MB with hot items and 230 MB without, under a limit of 150 MB. It now
reaches 131 to 138 MB, on two cores that other tests share.

One node with 32 threads and a limit of 32 GB may take rounds of 256 MiB. While it loaded 10 million items, its peak was 6,058 MB, and it later settled at about 5,500 MB.
The margin above the row cache is 4,800 MB there. That node was far from full, so this shows only the size of the transient memory.

A steady snapshot pays one more copy of its deltas. Three alternating runs of `snapknn bench --nodes 4 --threads-per-node 2 --slice 0.0003 --workload separated` had these medians:

| | Core-seconds | Lag, s |
|---|---|---|
| Before | 6.98, 6.80, 6.65 | 1.22, 1.14, 1.16 |
| After | 7.07, 6.84, 6.80 | 1.19, 1.12, 1.18 |

## The margin of a small node

On a loaded machine, the test of a full cluster with a limit of 100 MB failed in 2 of 60 runs, at 100.8 and 101.7 MB. Its usual peak was 90 to 97 MB. Nodes of 100, 120 and 150 MB all
passed the purge threshold by 8 to 17 MB, so the overshoot does not follow the limit, and 15% of a small one is too little.

| Change | Runs | Largest `VmHWM` of a run, MB |
|---|---|---|
| A margin of at least 28 MB | 20 | 81 to 93 |
| The same, and the allocator releases freed memory at once. Rejected | 10 | 80 to 93 |
| The margin, and the training of an index copies one cluster of its sample at a time | 12 | 79 to 88 |

The guess behind the second row was a monitor thread that purges too late. A heap profile showed live memory instead: three copies of a training sample of 5 MB.

## What is not bounded

The reverse table needs 4.5 bytes per list entry, and a burst can add 58 hot entries to every list, or 260 bytes per user. That is required memory, like the undo
records. The capacity rule sees it only afterwards, so the margin between 65% and 85% of the limit must absorb it.
