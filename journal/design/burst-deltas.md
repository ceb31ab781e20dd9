# The bytes and reads of a fan

On separate machines, a burst took 6 s to finish and 7 s to prepare. Each fan's delta had 973 bytes, and its backup read a spilled list.

## The delta

| Option | Bytes per fan (arithmetic) | Verdict |
|---|---|---|
| 16-bit item indices without distances | 161 | Not built. Backups, loads, compactions and exports would need the user's spilled vector and the round's hot vectors. A table of those per segment takes 13 MB, against a node's 28 MB of packed edits |
| Offsets from each edit's smallest ID | 470 to 820 | Not built. It gains nothing for hashed IDs |
| **An item table per delta, and the differences of the distances** | About 520 | Chosen. A section stays self-contained. A shard with 1,650 fans needs about 620, because its table is shared less |
| The backup as a holder of the segment | Two sends instead of three | Not built. It needs a segment per backup, and ends the rule that copies go to 8 successors, which bounds the node triples whose loss loses data |

The first table was an `absl::flat_hash_map`, which cost 3.5 µs per fan with its growth. A fixed array of 16-bit indices, probed without a branch on new IDs, costs 0.7.

## The list

A packed edit names its entries' indices in the new list. A patch can therefore hold those entries as an overlay, and drop them again, without the list row. A backup reads no list in a burst or its takedown.
Primaries use the overlay too, which halves a fan's new memory. The cost is that a lookup of a fan merges two rows until the user's next ordinary edit.

A takedown edited each list twice: once for the removals and once for the repair. The last pass of the merge now queues such lists and stores them once, and reads no vector if no hot item remains.
On three nodes with 158,000 fans, these two changes took a takedown from 4.0 to 2.6 core-seconds, in one run each on a busy machine.

Postings still cost about 3 µs per fan in a burst and 6 in a takedown. Omitting them for a burst's entries was not built: the removal of one item would then read the list of every fan.

## Disk requests

The merge reads one vector in 15, and each read was a request of its own unless its neighbor was within 4 KiB. A standalone program repeated that pattern on a cold file of a busy virtual disk, with 8 requests in flight, twice.

| Largest skipped range | Vectors: requests; µs per row | Lists: requests; µs per row |
|---|---|---|
| 4 KiB | 16,897; 15.8, 8.8 | 16,268; 29, 22 |
| 8 KiB | 6,249; 7.4, 3.8 | 13,221; 31, 26 |
| **16 KiB** | 3,391; 7.2, 2.4 | 8,878; 18, 22 |
| 32 KiB | 3,222; 7.3, 2.8 | 5,663; 20, 20 |
