# Exports in pages, and their leases

## Problem

`KNN.EXPORT` loaded a private copy of a whole shard, copied it into one reply, and encoded that on the event loop. A full-size shard has 780,000 users and 5.2 million items,
and its reply 1.6 GB. The node then missed its lease, the client's request timed out, and the tool held each reply several times.

Every call also kept its snapshot for 10 minutes. On disks that were nearly full, writes therefore got `BUSY` long after a `verify` had ended.

## Pages

The snapshot may be older than the two that the live shards can read, so a page must come from the segments. Only the last option was built.

| Option | Why not |
|---|---|
| Keep the loaded copy, and return ranges of its rows | The order of the rows depends on the checkpoint, and a new checkpoint often commits during a backup. A client that fails over would have to discard the shard's pages, which the Parquet writer cannot do |
| The same, in the order of the IDs | The cursor is portable, but each row is a random read of the scratch file |
| Stream the segments newest first, and skip the IDs that were seen | Lists and exclusions can only be replayed forward, and the cursor again depends on the checkpoint |
| Divide the edits into buckets by the hash of the ID, and replay a few buckets per page | |

The buckets are rows of the row cache, written and read in parts of up to 64 KiB. The shard's ID tables are never built, and a backup drops the lists as it reads them. The cursor is a hash,
so a node with other segments or another bucket count continues exactly. The buckets are only a cache, and the protocol has no session.

A reply without a cursor cannot be bounded, because its blobs need their lengths first. It remains for shards of up to a sixteenth of the memory limit.

The tool computed its files' checksums through one mapping, which counted the whole file as resident. It now drops each block after reading it.

## Leases

A count of users per snapshot would not survive a killed tool or a retried release. So each tool names its own lease, renews it every 3 s from a thread, and releases it when it ends.
Calls without a lease share one pin of 10 minutes, as before. A renewal needs no transaction while the committed head covers it, so pages add no load to etcd.

The head stores only the oldest pinned round, and whether all pins are leases. A new coordinator keeps that round for one lifetime, in which every running tool renews its own lease.

## Results

One node of 8 threads on a VM of 8 cores held one full-size shard. It took 1,000 inserts, 1,000 expiries and 150 user updates per snapshot of 3 s, and 10,000 lookups per second.
The backups went to tmpfs. `bench/large_shard_backup.py` is a tidied form of the script. Its one run with 8 GB had lags of at most 0.12 s and a p99 of at most 2.5 ms. The old code ran once, since it took the node out of the cluster.

| Code and memory limit | Backup, s | Peak of the tool, MB | Peak of the node, MB | Largest lag, s | Worst lookup p99 of a snapshot, ms |
|---|---|---|---|---|---|
| Before, 8 GB | 65, with one timeout and a new epoch | 7,289 | 7,615 | Not recorded | Not recorded |
| After, 8 GB | 9.1, 9.5 | 46, 44 | 6,818, 6,825 | 0.11 (second run) | 4.0 (second run) |
| After, 4 GB | 10.1, 11.9, 12.5 | 56, 58, 58 | 3,413, 3,440, 3,441 | 0.15, 0.12 (last two runs) | 5.4, 3.8 (last two runs) |

In the runs with 4.0 and 3.8 ms, the p99 outside the backup was 0.6 to 4.2 ms. In the run with 5.4 ms it was about 0.6 ms, and only the snapshot in which the backup ended exceeded 1.8 ms.
The cause of that one was not isolated; the scratch file's holes are punched at that time.

The last backup was restored into a new cluster of two shards in 36 s. `verify` passed, and a backup of that cluster had the same IDs, vectors and expire times.

Small shards first became slower. With 100,000 users and a million items in 128 shards on four nodes, a backup took 1.3 to 1.7 s instead of 0.65 to 0.71 s, with the cores mostly idle.
The exporter read in the compactor's small batches, and the loader charges a delta the size of its whole shared segment, which left few reads per batch. With batches of `delta_bytes`, three backups
took 0.60 to 0.81 s. The full-size shard then took 10.2 s with 8 GB, at a lag of at most 0.11 s and a p99 of at most 1.8 ms.

## Shards of many small deltas

In a simulation seed, a shard of 3 MB had 4,471 segments, and its export took about 30 s, while the client gives up after 15 s. The first guess was a lost lease. The cause was the loader:
a batch had at most 32 deltas, and waited for two background jobs in sequence, each of 100 ms in that seed.

The limit of 32 now bounds only the concurrent reads. A batch keeps growing, up to the same number of bytes, while the previous one is applied, and runs are unpacked beside the reads.
A limit by bytes alone would be simpler, but nearly every load in the simulation would then have one batch. In `TransferProgressTest`, an export of 300 segments waits for 4 jobs instead of 12.

The seed showed two more weaknesses, which were [fixed later](../fixes/backup/exports-fail-without-a-fault.md):

- A pin keeps a snapshot's data, but not its segments. If a delta run replaces segments that an export has yet to read, the call fails with a retryable error, and the retry loads the shard again.
- An export without `CURSOR` whose client has gone still finishes its load, and the retry waits for that.
