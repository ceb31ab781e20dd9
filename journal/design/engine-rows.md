# Shards on the row cache

## Problem

A user cost 11.6 KB, of which the two copies of its shard took 4.2 KB and the shard's items 2.4 KB. A steady round reads almost none of
that: the join never reads a shard's vectors, and at full size a snapshot edits 0.8% of the lists. Three things besides the rows
themselves could also exceed any limit: undo records held whole old lists, a checkpoint was encoded in one piece, and a shard was
loaded 32 deltas at a time.

## Options for the lists

| Option | Result |
|---|---|
| Shorter distances or delta-coded IDs in memory | Not built. `WITHSCORES` needs all 64 bits, sorted distances share only about 14 of them, and hashed IDs do not compress |
| The best k entries in memory and the reserve on disk | [Measured separately](cold-lists.md) |
| Backups that apply their deltas lazily, on promotion | Not built: lookups could not continue from a backup while its primary is down |
| **One spillable row per list, in size classes of 128 bytes** | Chosen. The cache decides by reads, so the initial join can evict lists in favor of item vectors, and nothing is written with ample memory |

## Undo records

Copying the list on every edit would have doubled the lists' memory in slice 0.01, which edits 63% of them per snapshot. Editing in place
with an inverse edit, as before, keeps 1.6 KB per user in memory when every user is searched again. So an edit of at most 8 entries that
fits its row happens in place, and any other edit writes a new row and leaves the old one to the cache. A record has 40 bytes plus 16 per
removed entry. A row that no snapshot contains is freed at the commit, which also keeps the vector of a user that was added and deleted between
two snapshots out of the scratch file.

## What the first run under a limit showed

4 nodes with a node's share of slice 0.01 each, `--memory-limit 850MB`, in a cgroup of 3.6 GB, on a machine at a load of 45 to 70. The
largest node peaked at 753 MB and every list was right, but the storms waited for the disk:

| Snapshot | Lag, s | Largest phases, s |
|---|---|---|
| Steady | 0.73 | search 0.12, match 0.11, prepare 0.10 |
| Viral burst | 8.0 | merge 4.6, prepare 1.5 |
| The next one | 16.4 | finish and resolve |
| Takedown | 8.9 | prepare 6.2 |
| Window edge | 5.4 | prepare 2.7, merge 2.0 |

The guess had been that random reads would dominate. It was the random writes: each edit of a backup's spilled list read a page and wrote it
back, a new row filled a hole in a spilled chunk, and the cache erased every freed row while it held its mutex.

- Small edits of a spilled list now collect in a 128-byte patch, so about one edit in ten reads the list.
- New lists never go into a spilled chunk, so all list writes are sequential.
- Only users' vectors are erased from the file.

## Other findings

- Lists diffuse out of the size class of their first search, and the holes kept their chunks allocated: 7.5 to 8.1 GiB in 20 snapshots at a quarter
  of slice 0.01. An edit now moves a list that lies beyond the dense part of its store.
- A rebuild located every item of a shard to find the one region that was lost. With spilled vectors that reads the whole shard, so a primary now keeps
  a 4-byte region mask per item and ball.
- One `EXPIRE` of 6M IDs took about 60 bytes per ID on every node, in a hash set and two copies of the IDs. The filter now keeps only the sorted IDs, 17 bytes each.

## Typed batches

An item's vector was copied five times per hop: into rows, a protobuf field, a message, a parsed field and rows again. A batch is now written once into
an 8-byte-aligned message, which all of its destinations share if it has 256 KiB, and the receiver reads the columns in place.
