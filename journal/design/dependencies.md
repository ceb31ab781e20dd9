# The code against what it relies on

## etcd 3.4.23

Read against Debian's source of that version (`golang-etcd-server-dev`), and etcd's changelog.

| Topic | What etcd does | Finding |
|---|---|---|
| Range pages (`mvcc/kvstore_txn.go`) | Limits a page by key count only | **Fixed**, see below |
| Space quota (`quota.go`, `apply.go`) | Refuses every put until the alarm is cleared. The alarm is in the database, and the quota counts free pages | **Fixed.** Every transaction puts the head, so all writes stopped for good while the members reported `SERVING`. It takes a long `--history-retention`. The supervisor now compacts, defragments and clears the alarm. Reacting to the alarm alone failed with a 32 MiB quota: one member cleared each alarm before the others saw it, so they also watch their size |
| Request size (`v3_server.go`, `wal/decoder.go`) | 1.5 MiB by default; cannot read a WAL record of 10 MiB | **Fixed.** By calculation, a placement of 4,096 nodes with 70-character names exceeds it, and would be retried forever. Now 8 MiB |
| Versions | One member alone could lose an acknowledged write before 3.4.21 | **Fixed.** The package accepted any version from 3.4, although the supervisor refuses 3.5 |
| Removing a voter | The quorum is a majority of the remaining voters | **Documented.** While two of five members rejoin, two disks commit a write. Refusing the second removal would lock a member out whenever another one died as a learner |
| Operations per transaction | At most 128 | The largest has about 66 |
| Unknown outcomes | A proposal may apply after its timeout, and after `NOSPACE` | Safe: no head value recurs |
| Leases | Not used | The coordinator's lease is an unchanged head, timed by the nodes, so etcd's TTL rules do not apply |
| Learners (`server.go`, `membership/`) | Promotes at 90% of the log. An ID hashes the URL and the second, so it can recur, but a removed ID is refused | The supervisor checks the applied index itself, and retries |
| Compaction (`periodic.go`) | Keeps one to two retention periods | A compacted read fails and is retried |
| WAL and snapshots (`wal/`, `raft.go`) | Frames, checksums, purging, and the order of snapshot and database | `raft_log.cc` agrees |

**Pages.** The key count of a page grew on small snapshot records, and the next page held every token row: 167 MB of JSON
for 3.9 million tokens. Decoding it and indexing the tokens blocked the new coordinator's event loop for seconds. With 3 nodes
and 3 members on two cores, started and then failed over once, a coordinator lost its term while loading in 2 of 4 runs, and
calls to it timed out in 3. Ending pages at table boundaries left a timeout in 1 of 2 runs, from the indexing. With yields there
too, 3 runs had neither. The failover itself took 7 to 12 s before and 8 to 9 s after. Only the paging has a regression test.

In those runs the metadata members took up to 16 s to restart, much of it in Boost's bytewise CRC-32C of the WAL. That is unchanged.

## Files

Read against fsync(2) and rename(2), at every place that writes a file. Segments, the revision file, replicas and `member.json`
are written, synced, renamed, and their directory synced; a failed sync is never retried.

| Mismatch, now fixed | Effect |
|---|---|
| Only the parent of a data directory was synced, and for a metadata member only if it had created the directory itself. Certificate directories, and the ancestors of an export, were not | A power loss could drop a new directory with everything in it. ext4 probably hides this; it was not reproduced |
| The import's progress lines were not synced | After a power loss, more batches than documented were sent again |
| rename replaces a device or a pipe | `bench --output` or `--progress-file` on such a path replaced it with a file |

## Redis protocol

Forty byte sequences went to a node and to Redis 7.0.15: inline and framed commands, empty and negative lengths, `HELLO`, `AUTH`,
`CLIENT`, `SELECT`, `MULTI` and `QUIT`. `redis-cli --pipe`, `redis-benchmark` and a half-closed connection work. Apart from
error texts and unsupported commands, a node differs in that inline commands have no quoting, `AUTH` succeeds when no password
is set, `CLIENT SETNAME` needs no name, and `*-1` is a protocol error. No code changed; docs/internals/protocol.md lists the first two.

## .npy and text files

NumPy wrote all 132 combinations of 11 dtypes, both byte orders, both memory orders and versions 1 to 3. Each imported bit for bit
as `astype(float32)`, and so did `datetime64` from days to nanoseconds. Of six handwritten headers that NumPy reads, three were
refused. Tabs and newlines are now accepted. `'float32'` and `u'<f4'` remain refused, since `numpy.save` writes neither.

None of 24 variants of a JSON Lines file and 28 of a settings file (line ends, encodings, notations) was misread.

## systemd 252

The package was installed in a Debian 12 root under `systemd-nspawn`. The units pass `systemd-analyze verify`, start with the shipped
settings and with TLS, restart after SIGKILL and stop cleanly. Fixed: after five failed starts, such as 10 s without the
credentials file, systemd gave up for good; and a purge left the units' symbolic links behind.

## CLI11 2.1 and TOML

The 28 variants above missed that CLI11's reader is not a TOML parser: it cut a string at `#`, kept the first of two equal keys,
and refused multi-line arrays. toml++ now reads the file. CLI11 also converts integers with base 0, so `020` was 16, and `-1`
wrapped in a 64-bit unsigned flag. One pass over all commands' options now normalizes them, which also covers flags added later.

## Kafka

The example is tested against librdkafka's mock cluster. A consumer
that was changed to resend applied messages restored 427 removed items in that test.
