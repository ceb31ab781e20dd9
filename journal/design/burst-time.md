# Where the time of a burst goes

All figures are from a busy AMD EPYC (Zen 4) VM, whose speed varied by a quarter between runs. The setups `one` and `three` are those of `bench/storms.py`: 53,000 fans per one-thread node, an interval of 10 s,
the burst 1 s before the cutoff, and verified lists. *AVX2* means a copy of the binary whose CPU detection reports no AVX-512. `SNAPKNN_KERNEL` would switch only the filters.

## Against release 0.5.1

One run each. The core-seconds are those beyond steady snapshots, including the following checkpoints. Release 0.5.1 splits most bursts among snapshots and makes writes wait, so its lag understates the delay.

| Setup and burst | Lag, s: 0.5.1; now | Core-seconds: 0.5.1; now | Write p99, ms: 0.5.1; now | Takedown, core-seconds: 0.5.1; now |
|---|---|---|---|---|
| `three`, `viral` | 2.6; **3.1** | 30.1; 9.1 | 9,744; 70 | 5.2; 1.5 |
| `viral-loose` | 3.1; 2.6 | 35.4; 8.0 | 10,596; 100 | 5.9; 1.2 |
| `viral-duplicates` | 1.4; 0.7 | 5.6; 2.1 | 2,834; 83 | 3.8; 1.1 |
| `viral-two-topics` | 2.6; 2.3 | 16.5; 7.2 | 126; 120 | 3.9; 2.2 |
| `viral-sustained` | 3.4; 2.4 | 29.8; 20.3 | 89; 70 | 3.0; 2.7 |
| `three` with AVX2, `viral` | 4.1; **4.4** | 39.2; 12.0 | 12,507; 113 | 6.1; 2.0 |
| `viral-loose` | 9.7; **5.5** | 72.3; 14.7 | 17,275; 125 | Not reported; 1.9 |
| `one`, `viral`, two runs of the new code | 2.6; **3.0, 3.1** | 7.7; 2.4, 2.3 | 8,945; 63, 89 | 1.0; 0.6, within the noise |

The bold lags miss the target of 3 s. Release 0.7.0, before the changes below, had 2.4 s for `viral` and 2.7 s for `viral-loose` in `three`, and a build with only some of them had 3.8 s with AVX2. So the machine's
load moves a single run by more than these changes do. In that run of 0.7.0, the snapshots after the burst had a write p99 of 205 ms. `viral-slow` was not run.

## A fan beside the limit

Profiles of `three`, in µs per fan, from 1.5 s before the first scan until the checkpoints have ended. They include 6 to 8 µs of steady work.

| Part | VNNI, release 0.7.0 | AVX2, before the bitmap below |
|---|---|---|
| Products and their tests | 16.7; a bare loop needs 14.0 | 32.3; a bare loop needs 22 to 24 |
| Exact scores | 4.2 | 3.4 |
| The rest of the search | 5.7 | 5.4 |
| The operating system | 17.7 | 18.0 |
| Indexing and matching the burst, lists, deltas, copies and checksums | 15.4 | 17.1 |

Beyond a steady snapshot, a fan costs 44 to 51 µs with VNNI. The target is 35, and the limit on this CPU is 19: the bare loop, and 5 for the scores and the list.
In `one`, the core was never idle during the merge, and never waited for the disk. The operating system took a fifth of it, and lookups about a tenth.

## What gained

Old and new ran at the same time on one core, three times, which cancels most of the noise. `index_benchmark`, `l2`, 50,000 items, µs per fan:

| Step | `avx512_vnni` | `avx2` |
|---|---|---|
| Release 0.7.0 | 26.7, 27.4, 26.7 | 49.5, 51.8, 42.2 |
| Each tile issues a share of the next block's prefetches | 25.8, 26.0, 25.3 | 48.5, 50.3, 41.4 |
| And a tile stores its masks in a bitmap, instead of appending records | 24.3, 24.9, 23.8 | 46.8, 48.9, 40.7 |
| Release 0.7.0, when the machine was less busy | 23.5, 23.1, 23.9 | 33.7, 33.6, 35.3 |
| Both changes, beside it | 21.6, 21.1, 22.0 | 30.6, 30.6, 32.3 |

The prefetches were expected to cost nothing between the products, but still take 5% of that loop, probably for their TLB misses.

Every node also indexes the burst. The farthest-first traversal computed its distances with SSE, and now takes about 0.8 µs per fan instead of 1.2 (two profiles). The rotation spilled its sums with AVX2:
two rows at a time instead of three took 736 samples instead of 1,249, side by side.

Two whole nodes with 53,000 fans each, which shared one core, took 2.58, 2.97 and 2.30 core-seconds per burst before all four changes, and 2.35, 2.73 and 2.30 after.
The new node's write p99 was 205 to 340 ms there against about 100, probably because its writes arrived during the other node's round.

## What did not

**AVX2 tiles.** A bare loop of `vpmaddubsw` and `vpaddw` ran at 1.9 to 2.4 billion pairs per second with tiles of 6 by 2, 4 by 2, 3 by 3, 2 by 4, 3 by 4 and 1 by 8, with rows as memory operands, unrolled twice, and without any broadcast.
The present 6 by 2 is among the fastest.

**Batches of 1,920 fans** gained at most 3%, within the noise, and double the buffer of hits.

**Page faults.** The three nodes touch about 1,400 MB of new pages in a burst, and keep about 600. A small page costs 3.7 µs here, and 0.7 to release it, so that is about 1.5 core-seconds, or 9 µs per fan.

| First touch by | MB |
|---|---|
| Received messages | 350 |
| The rows of lists and items | 200 |
| Assembling segments | 195 |
| Deltas | 150 |
| The scan's buffers of hits | 147 |
| Copies of the burst's vectors | 165 |

The guess was that the allocator's compact mode returns these pages too early. It was mostly wrong: when the nodes first reached their purge threshold, each held 90 to 165 MB of freed memory that it had not reused.

| Allocator | MB of page faults per burst |
|---|---|
| As released | 1,479, 1,392 |
| No release of a copied string's pages | 1,393, 1,341 |
| And a decay time of 10 s instead of 2 | 1,304, 1,332 |
| And freed memory may take a further 3% of the limit | 1,161, 1,094 |
| One arena and `lg_extent_max_active_fit:64`; and no release of strings | 1,265; 1,183 |
| The same without the arena for oversize blocks | 1,143; 861 |

None was kept. The best saves about 0.6 core-seconds by arithmetic, which the runs' times could not show. It would undo the gain of that arena in [item loads](item-load.md), and the fourth row shrinks the margin below the memory limit.
`MADV_POPULATE_WRITE` costs 2.4 to 3.3 µs per page in a test program, and huge pages 0.4. But the compact mode disables huge pages, because a partly used one counts in full.

## What stands in the way of twice the limit

Twice the limit is 38 µs with VNNI. The search alone takes 21 to 25, and is mostly at the rate of the multiplier. About half of the gap to the limit is the operating system's, mostly for a delta: it is written twice in user space, sent twice,
written through the page cache three times and read once, mostly in fresh pages. A pool of huge pages for messages and segments, counted as required memory, and direct I/O for segments would remove much of that. Neither was built.

With AVX2, the bare products take 1.2 s per node. A burst's round also starts 0.5 s after its last request, so that it gets all parts.
