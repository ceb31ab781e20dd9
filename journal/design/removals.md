# Removals: finding the lists that hold a removed item

## Problem

The first design sent each removed ID to every node, and read every list behind a Bloom filter. That costs about 0.3 µs per
list per round, however few items are removed. It was 4.6% of a slice 0.01 snapshot on `separated` data with one round, but
a scheduled interval has four rounds, 1 s snapshots have thirty, and full size has 100 times the lists.

## Options

| Option | Result |
|---|---|
| Match the removed items against the balls, like new ones | Not built: it doubles the matching, the largest cost |
| Remove lazily, and filter at lookup | Not built: nothing would prove that a list still has k live entries |
| Per item, the shards that list it, kept at the item's shard | [Built and measured later](targeted-removals.md); these figures are arithmetic. It saves the broadcast of 8 bytes per ID and node, but each of an item's 12 entries must be reported to its shard, at 16 bytes. That saves 0.2 KB per removal on 50 nodes and 8 KB on 1,000, about what an insert's deliveries cost there. The shard would still have to find the lists |
| A hash multimap per shard, updated in place | Not built: a viral item is in 1/15 of the lists, so open addressing makes each insertion linear, and chaining doubles the memory |
| **Per shard, a sorted table built from the lists, and a log of later additions** | Chosen |

The table is a superset, so removals, aborts and reused slots need no bookkeeping. It takes 4.5 bytes per entry, and the log
8 bytes for an eighth of the entries on average; a list entry takes 16 bytes on each of two copies. Only primaries have one.

## Measurement

`build/release/engine_benchmark`: microseconds per shard and round, including the log and the rebuilds, one run on a shared
32-core AMD EPYC (Zen 5). The scan here lacks the engine's prefetching.

| Shape | Users per shard | Removed IDs | Scan | Reverse table |
|---|---|---|---|---|
| Scaled 0.001 | 1,172 | 100 | 328 | 21 |
| Slice 0.01, 1 s snapshots | 5,860 | 3,333 | 1,221 | 272 |
| Slice 0.01, a round ahead of the cutoff | 5,860 | 15,000 | 1,771 | 871 |
| | 5,860 | 40,000 | 1,972 | 1,756 |
| Slice 0.01, one round | 5,860 | 100,000 | 2,190 | scans: 2,418 |
| Full size on 50 nodes | 187,500 | 100,000 | 73,620 | 5,815 |
| Full size, most of a window edge | 187,500 | 1,400,000 | 220,139 | 56,068 |

Over 1,600 shards, the full-size row extrapolates to 118 core-seconds per round for the scan and 9 for the table.

The guess was that the table always wins. It does not in the headline benchmark: a slice has the full removal rate on 1% of
the users, so 39% of the lists lose an entry and must be read anyway. The two meet at about 8 removed IDs per user of the
shard, and above that the shard scans and never builds the table.

## A probe without branches

The probe's loop over a bucket of 8 to 16 postings mispredicted once per ID. It now compares a fixed window of 32 postings with
vector instructions, and walks the bucket only after a match. It also returns the matching item with the slot, so a list is
searched for that one ID instead of passing through the Bloom filter and a hash set. If colliding hashes yield more pairs than the
shard has entries, the shard scans.

The same benchmark, one run. The scan now reads 8 bytes per entry, and the table's column no longer includes reading the lists.

| Users per shard | Removed IDs | Scan | Reverse table |
|---|---|---|---|
| 5,860 | 3,333 | 1,424 | 114 |
| 5,860 | 15,000 | 1,489 | 256 |
| 5,860 | 40,000 | 1,641 | 492 |
| 5,860 | 100,000 | 1,812 | 1,382 |
| 187,500 | 100,000 | 55,404 | 3,002 |
| 187,500 | 1,400,000 | 92,656 | 14,243 |

By extrapolation the two meet at about 24 removed IDs per user, which is the new threshold. Slice 0.01 in one round has 17, so it now
builds the tables, at about 1.3 GB in total (arithmetic). A table per node would need 32 times fewer probes, but its rebuild would
read 500M entries at once at full size; not built.

## A table that is never rebuilt

A target node's shard has 780,000 users and 64M entries. Its table was rebuilt inside the merge step, on one thread, for 1.4 to 2.9 s and from all
lists, spilled ones included. With 384 shards that would delay about one snapshot in seven (arithmetic). Between rebuilds every round scanned
a log of up to 32M entries.

| Option | Result |
|---|---|
| One table per range of slots, each rebuilt alone | Not built. Every removed ID needs one probe per range |
| An old and a new table, with a cursor that moves a few lists per round | Not built. It doubles the probes, and still reads every spilled list once per cycle |
| A rebuild on another thread | Not built. The lists have one writer, the old and the new table exist together, and the log is still scanned |
| Small sorted blocks that are edited in place | Not built. A viral item puts one hash into most lists, so its insertions would take quadratic time |
| **Log removals too, and merge the logs into stripes of the hash range, in turn** | Chosen |

The table is now the exact multiset of the pairs, so no list is read again to drop stale ones. A merge checks that each removed pair was there, which
lets the simulation find a missed edit. Each logged change pays for copying 8 postings, and each scanned change for one. The first bounds the logs
at an eighth of the table during a join. The second makes the logs shrink in steady rounds, to about sqrt(changes per round x entries / 2), or 0.5% of a target
shard (arithmetic). The price is that a reset user's old list must be read. A full recompute starts from an empty table instead.

`engine_benchmark`, per shard and round, on a virtual machine of 8 Zen 5 cores. Each figure is one run. The first of two used glibc's allocator and 64 stripes,
and the second jemalloc and 16 stripes. The old table's largest rounds did not reach a rebuild.

| Users per shard | Removed IDs | Rebuilt table, µs | Stripes, µs |
|---|---|---|---|
| 1,172 | 100 | 12, 11 | 46, 20 |
| 5,860 | 3,333 | 130, 85 | 236, 126 |
| 5,860 | 15,000 | 304, 341 | 358, 299 |
| 5,860 | 100,000 | 1,045, 910 | 1,172, 1,803 |
| 780,000 | 25,000 | 7,255, 7,985 | 1,306, 1,583 |
| 780,000 | 100,000 | | 5,338 |

The slowest round of the large shard took 12 ms. 64 stripes left too few IDs per stripe for the probe's prefetching.

The guess was that a merge, which mostly copies, would cost less than a rebuild. On small shards it costs more, because a change takes about 35 ns to log, sort
and merge, where the counting sort took 4 ns per entry. With the shard size of slice 0.01 (`separated`, slice 0.002, 4 nodes), three alternating runs took
6.29, 6.68 and 6.34 core-seconds per snapshot before, and 7.53, 6.67 and 6.51 after. A profile of another pair puts the difference at 0.17 core-seconds.

An initial join fills the table as it stores its lists. A node that becomes a primary builds it in the placement step: a promoted backup while its items load,
and any other after its lists have loaded. Backups keep none, since that would double the memory. A target shard's build takes 3.7 to 5.2 s on one thread, and 1.4 to 1.5 s
on eight, of which 1.2 s are the serial scan.
