# A fan's edit without postings

After the search, a fan cost 6.5 µs: a copy of its list, a union with the hits, a trim with 82 lookups in the hot index, a difference from the old list, and 58 postings.
A takedown then spent 6 µs per fan on finding and removing those postings. The figures are from profiles of three one-thread nodes with 158,000 fans, on a busy Zen 5.

## The edit

`BurstEdit` merges the hits into the list in one pass, and writes the edit itself. Ordinary entries never change in it, so it stops after the last hot one. A repair uses the same pass,
and queues only the removed indices of a list. Once the lookups in the hot index exceed four per hot item, a Bloom filter of the hot IDs replaces them (1.4 µs per fan to 0.2).

## The postings

| Option | Verdict |
|---|---|
| No postings, and a removal reads the list of every fan | Not built. One deleted item would read 50 MB of patches per node, partly from disk |
| 16-bit indices into a table of the burst's IDs | Not built. It halves the memory, but each entry needs a hash lookup, and tables need lifetimes |
| The hashes of a list's burst entries in one array, scanned in every round with removals | Not built. By arithmetic, it adds 100 ms per round and node if all users are fans of some topic |
| **The same, scanned only if the round removes a hot item** | Chosen. Adding takes 0.13 µs per fan instead of 2, and the memory is that of postings |

The choice needs the invariant that such an entry's item is still hot. A demotion would break it unnoticed: the ordinary copy has the same key, so an edit that is computed as a difference does not name the entry.
That path therefore first turns the list's hashes into postings. An aborted round, a promotion and a load give postings too, so the takedown after those costs what it did before.

The takedown's merge step took 614 ms before and 417 ms after, in one run each. A quarter of the rest was the binary search in the filter of the removed IDs, whose branches kept the cache misses from overlapping.
That filter now first compares a window of 16 members without a branch.

## Not built

A takedown reads every fan's vector if any hot item remains, however far away. The region hints of the balls would avoid that only while few regions have hot items. A sphere around the removed topic
would do so for `l2` and `cosine`, but needs the removed vectors.

The merge waits for each batch of spilled vectors before it searches them. Overlapping the two needs a second thread, or prefetches from inside the scan that ignore the limit on reads in flight which protects lookups.
On 420 one-core machines, typical nodes read 170 to 200 MB in that step but showed no I/O wait, so it would have gained nothing there.

## The window edge

The guess was that at full size, 2.1M removed IDs would make each node read all its lists. `engine_benchmark --benchmark_filter=MergeAndReplicate/shards:10/` has such a node's 780,000 users in 10 shards,
all in memory, and as many hits as removed entries. Each row is the mean of three rounds on a busy core, with the backups' edits. No shard was scanned.

| Removed items of 2B | Lists that lose an entry | Time, ms | µs per such list |
|---|---|---|---|
| 100,000 | 3,251 | 32 | 9.8 |
| 2.1M | 67,254 | 360 | 5.4 |
| 21M | 603,343 | 2,621 | 4.3 |
