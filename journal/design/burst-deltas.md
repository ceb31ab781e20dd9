# The bytes and reads of a fan

On separate machines, a burst took 6 s to finish and 7 s to prepare. Each fan's delta had 973 bytes, and its backup read a spilled list.

## The delta

| Option | Bytes per fan (arithmetic) | Verdict |
|---|---|---|
| 16-bit item indices without distances | 161 | Not built. Backups, loads, compactions and exports would need the user's spilled vector and the round's hot vectors. A table of those per segment takes 13 MB, against a node's 28 MB of packed edits |
| Offsets from each edit's smallest ID | 470 to 820 | Not built. It gains nothing for hashed IDs |
| **An item table per delta, and the differences of the distances** | About 520 | Chosen. A section stays self-contained. A shard with 1,650 fans needs about 620, because its table is shared less |
| The backup as a holder of the segment | Two sends instead of three | Built later: [below](#two-sends) |

The first table was an `absl::flat_hash_map`, which cost 3.5 µs per fan with its growth. A fixed array of 16-bit indices, probed without a branch on new IDs, costs 0.7.

That arithmetic was too low for small nodes. A delta was closed at a segment's size over the node's primaries, so with 32 shards and 2 GB, a shard had several tables. A burst's delta now stays open up to 4 MB,
since only one shard per thread is being edited. On three nodes with 158,000 fans, that took the traffic of the burst and of the checkpoints that follow it from 751 MiB to 665 and 686.

## Two sends

On 420 one-core machines, the finish step of a burst took 5.7 s. A typical node was busy for 2.5 s, mostly in the kernel with the network and the page cache, and never waited for its disk. So bytes cost CPU time there.

| Option | Verdict |
|---|---|
| Send the backup only item indices, and let it score them | Not built. The backup would read the fans' spilled vectors: 200 MB per node, to save 20 MB |
| The backup writes its copy from the rows that it has received | Not built. It needs a second way to write a segment, and the write could start only after the last row |
| **The backup holds a copy of the segment, and reads it in the prepare step** | Chosen. If it has no copy, it reads another holder's, so a slow or full disk needs no further rule |

On three nodes, the same traffic fell from 665 MiB to 594, in one run each.

The costs: up to one segment per shard in place of one per node, which is 150 KB of metadata at 4,096 shards; a read from the disk, because a written segment leaves the page cache; and more node triples whose loss loses data.
Each backup has one fixed third holder, so a node with 10 primaries adds 10 triples to its 8. Only a shard whose delta is mostly hot edits, and at least a 64th of a segment, takes this path. The rounds of an initial join would multiply the segments.

## The list

A packed edit names its entries' indices in the new list. A patch can therefore hold those entries as an overlay, and drop them again, without the list row. A backup reads no list in a burst or its takedown.
Primaries use the overlay too, which halves a fan's new memory. The cost is that a lookup of a fan merges two rows until the user's next ordinary edit.

A takedown edited each list twice: once for the removals and once for the repair. The last pass of the merge now queues such lists and stores them once, and reads no vector if no hot item remains.
On three nodes with 158,000 fans, these two changes took a takedown from 4.0 to 2.6 core-seconds, in one run each on a busy machine.

Postings cost about 3 µs per fan in a burst and 6 in a takedown, until [they were omitted](burst-lists.md).

## Two errors of measurement

`bench/storms.py` averaged a stage's snapshots, although release 0.5.1 spreads a burst over several. That understated its cost, and the script now sums them.

One run of release 0.6.0 took 28 core-seconds instead of 10, and one of this design searched 30,000 fans per snapshot. The machine's disk was nearly full, so the rounds probably had the smallest delta quota, which
suits one fan in 15 but not this setup's 44%.

## Disk requests

The merge reads one vector in 15, and each read was a request of its own unless its neighbor was within 4 KiB. A standalone program repeated that pattern on a cold file of a busy virtual disk, with 8 requests in flight, twice.

| Largest skipped range | Vectors: requests; µs per row | Lists: requests; µs per row |
|---|---|---|
| 4 KiB | 16,897; 15.8, 8.8 | 16,268; 29, 22 |
| 8 KiB | 6,249; 7.4, 3.8 | 13,221; 31, 26 |
| **16 KiB** | 3,391; 7.2, 2.4 | 8,878; 18, 22 |
| 32 KiB | 3,222; 7.3, 2.8 | 5,663; 20, 20 |
