# Index images

## Problem

A lost node's partitions were rebuilt from the shards, at 8 to 19 core-µs per row. At a tenth of the full size, that was 18 s of a 31.6 s delay, and no rebuild from rows
can take less than 11 s at the full size, because of the spilled vectors that the primaries must read. A restart of all nodes rebuilt every index.
Standby indexes in memory would need 146% of the memory. Only 0.6% of the rows change per hour, so a copy on disk may be hours old.

## Decision

An image is a base and a log. Own and standby images share the format, the log, the replay and the verification, and differ only in what writes the base.

| Question | Choice | Rejected, and why |
|---|---|---|
| The base of indexes in use | Slices under the state lock. A bitmap has the rows that changed after they were written, and the last call writes them again | A dump of the structures, which the prototype used: it needs the lock for all 79 GB. `fork`: the scratch file changes, and the simulation cannot run it. Own images built like standby ones: every row is indexed twice, and a restart leaves a dozen indexes per region. An idempotent replay from the start of the writing: an item that is replaced after the last publication but before it is written becomes published |
| What a base stores | Rows and codes. The loader rebuilds the ID table, the locator, the postings and the inner boxes, and encodes the rows whose codes are missing | Those tables too. Rebuilding them lets a load skip shards, drop duplicates and close gaps, and leaves fewer structures to keep in step |
| The vectors | Copied into the row cache at the load | Left in the image as spilled chunks, which is how the prototype reached 0.12 µs per row. The file would then outlive its image, chunks would need a read-only state, and the first rounds would read at random from a cold disk. Not built |
| Filling a standby image | A page is one more frame, and the background merge builds the first base | Building it like an incoming partition: that indexes rows while the rounds wait, and holds all slices at once. An unmerged image can also be promoted |
| Catching up | The log, written beside the match and prepare steps | Reconciling with the primaries: the 16-bit row checksums would miss one changed vector in 65,536 |
| Verification | On the node, against the owner's incremental digests | Digests from the primaries at the promotion. A promoted or restarted primary has no region hints, so it would read and locate every vector |
| Syncs | None for the log | One per round and image. A killed process loses nothing, and a power loss costs only the rebuild |
| A restored slice | A further index of the region, merged by the node between rounds | A planned move to merge it, which needs the coordinator and the network. Never merging: each loss would add an index to every join |
| Disk space | Images yield, and are left out of the reported usage | A term in the admission model, which would refuse writes for the sake of derived data |
| Foreign images | The executable's build ID seeds the checksums | A format version, which a change of the encoding can forget. The price is one rebuild if all nodes change their binary at once |

There is no fuzzer for the loader, because a checksum precedes all parsing. A test flips every byte of a small image.

## Measurements

Five nodes of one thread on four cores of a busy machine, `separated` data with 4.0M items and 1.0M ball copies, a snapshot per second, and the files dropped from the page cache before each event.
Each binary ran two events of each kind. They did not alternate, because a finalized cluster cannot return to 0.6.0.

| | 0.6.0 | With standby shards and images |
|---|---|---|
| Largest lag after a kill | 6.7 and 6.0 s | 2.5 and 2.9 s, of which the detection is 2.4 s |
| Its partitions | 3.0 and 2.6 s | 1 to 89 ms after the epoch, since the bases load during the silence |
| Largest lag after a restart of all nodes | 16.7 and 17.5 s | 7.9 and 10.4 s |
| Its shards; its partitions | 3.3 and 4.1 s; 11.5 and 11.0 s | 4.9 and 6.9 s together. A node's 1M rows take 0.8 to 1.2 s of that |
| CPU time in 8 s of steady load | 2.42 core-s | 2.37 core-s |
| Required memory per node | 390 MB | 437 MB, a few seconds after the first merges |
| CPU time from a kill until the cluster is healthy | 26 core-s | 36 and 39 core-s, with the new standby copies |

With 1.4M items on nodes of 300 MB, at 73% of the memory capacity and with 382 MB spilled per node, two kills cost 2.4 and 3.0 s. A restart of all nodes cost 9.8 s, of which the shards
and the images took 6.2 s. 0.6.0 was not run on that data.

`index_benchmark --benchmark_filter=MeasureImage`, 4M items of 64 dimensions, one thread, two runs:

| Build | Load into new pages | Load into mostly reused pages (one run) | Bytes |
|---|---|---|---|
| 2.9 and 3.1 core-µs per row | 0.94 and 1.15 | 0.42 | 351 per row |

The goal of 0.12 µs per row is missed. Clearing new pages takes more than half of even the faster load on this virtual machine, and three quarters of those pages hold vectors.

## Images near the disk capacity

Images are outside the admission, so a cluster that an earlier release admitted stays writable. Three things were wrong near the capacity.

| Fault | Change |
|---|---|
| Only a segment made the images yield at once. The scratch file relied on a periodic check, which needs the state lock and so cannot run while a step spills. A round could fail for space that images held | Each extension of the scratch file releases them like a segment (`ImageDirectoryTest`). The spilling thread waits for that removal |
| No standby image started above a fill of 0.65. By arithmetic, 32 nodes of 4 GiB at their capacity have a fill of 0.64 with an eighth of obsolete rows, and 0.74 with the standby images | They start up to 0.75, and are deleted above 0.8. Beyond that, a node could not allocate its reserve |
| The status showed nothing before the images were gone | `image_capacity_used` reaches 1 when the fullest disk has no room for them, and `image_bytes` has their size |

Mostly items, or much memory and many nodes, give a higher fill at the capacity. Such clusters lose their standby images below a `disk_capacity_used` of 1, and then rebuild a lost node's partitions.
Reserving the images would cost 3.2 KB per user, and make a cluster above 90% of its capacity refuse writes after an upgrade.

These are single runs on eight nodes of 1 GB and a busy machine. Each restarted without images at the given share, and then lost a node. At this size a rebuild is short, so every lag was the detection's 2.8 to 3.0 s.

| Users; items | `disk_capacity_used` | `image_capacity_used` | Partitions without a standby image | The same in 0.7.0 | Rebuild, s |
|---|---|---|---|---|---|
| 40,000; 270,000 | 0.90 | 0.68 | 0 | Not run | 0 |
| | 0.99 | 0.76 | 0 | Not run | 0 |
| 2,000; 400,000 | 0.75 | 0.89 | 0 | 255 | 0 |
| | 0.85 | 0.98 | 124 | 979 | 0 |
| | 0.99 | 1.16 | 957 | Not run | 0.09 |

The gauge assumes equal shares, so a node with a larger one loses images slightly below 1. `problems` reports that.

## What went wrong

- The first version logged a round in a job before each of the two steps. With slow jobs, the simulation paced a steady load. The log now runs beside the steps.
- A round without item changes has no match step, but the first version started its log there.
- A standby image kept a partition after it had moved. A node that returns takes partitions from all others, so its second loss made each standby owner read 3 or 4 bases for the rows of one.
  A moved partition is now sent again, once the moves have ended.
- The sampled queries of an index are users' vectors, and unused columns keep the codes of removed balls. Neither is saved.
- A bulk change ended with the first window of 3 s without a round. In a load of the full size, rounds were 5 to 9 s apart, and each node wrote its own image 28 times in the first 65%: 11.6 GB for 1 GB of rows.
  It now ends after three times the recent pause between its rounds (`BulkLoadImageTest`).
