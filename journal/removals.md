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
