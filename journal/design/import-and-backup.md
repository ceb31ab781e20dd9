# Import, resuming and backup

## Problem

A bulk load is parallel, can fail halfway and is then run again, while other clients keep writing. Three things can go
wrong without any error: two rows of one ID race each other, a resumed run overwrites newer writes, and a resumed run
skips a file that was corrected in between.

## Decisions

Options without a number were rejected by argument, not by measurement.

| Question | Options | Choice |
|---|---|---|
| Bad rows | Check while sending; check everything first | First. A NaN in the last file would otherwise leave half a data set. It costs a second read, and a second parse of JSON Lines beyond 1 GiB of rows |
| Duplicate IDs | Refuse; send in order on one connection; drop all but the last row before sending | Drop. Each ID is then in one request, so order, parallelism and retries cannot change the result. Increasing IDs skip the hash set |
| What a resumed run skips | Files by size and modification time; row offsets; batches by content hash | Content. `cp -p` and edits in place defeat the other two |
| Where progress is stored | Always, under the home directory; only with a flag | A flag. Hidden state would outlive a recreated cluster. The file also holds the cluster ID |
| Backup format | A framed stream of write requests; .npy files with a manifest | .npy. Backup is then export and restore is import, and NumPy reads a backup |
| Lists in a backup | Store; recompute | Recompute: no command installs lists. A restore therefore repeats the initial join, which is its main weakness at full size |

Content hashes have a trap. Run 1 sends batch A, the input changes, run 2 overwrites its IDs with batch B, and the input
changes back. Run 3 must send A, although A was acknowledged and its token may still be known. So a run whose plan differs
drops the acknowledgments that it does not need, and draws a new token prefix.

Restoring the backup's own snapshot number is not enough for "never backward": the original cluster ran on, and its readers
carry larger numbers in `MINSNAPSHOT`, for which they would get `TRYAGAIN` until the new cluster caught up. `restore` skips
ahead by a bound on what the original can have used.

## Wrong results without an error

| Fault | Options | Choice |
|---|---|---|
| A backup right after an import held no items | Wait for the next scheduled snapshot; take one | Take one, unless the coordinator's last position is published. With an interval of an hour or of 0, waiting is no option. `KEEPTIME` leaves a replay's clock alone |
| A second import without IDs overwrote the first | Read the newest record; take a snapshot first; ask the coordinator | Ask: `has_items` and `has_users` include unpublished writes. The record misses those, and a snapshot would publish a half-loaded cluster |
| `items/N.npy` and `ids/N_ids.npy` sort differently | Sort both by number; match the varying parts of the paths | Match. Sorting would pair 0..11 with 1..12, and does nothing for `eu` and `eu_east` |
| An endpoint list spanned two clusters | Compare IDs on each connection; also connect to all endpoints first | Both. The first alone lets one cluster receive some batches before the error |

## Pacing

A serving cluster states how many rows a request should hold, and that number changes within a second. Batches cannot follow it,
because a resumed run recognizes them by their contents. So a batch keeps its bounds and is sent as several ranges. The progress
file records each range before it is sent, so that a resumed run repeats the same range with the same token.

A refresh of 100,000 users against 200,000 items, on three nodes that shared four busy cores, alternating:

| Interval | `import --wait` | Requests | Largest lag |
|---|---|---|---|
| 1 s (paced) | 6.6, 9.8, 11.9 s | 20, 21, 15 | 1.7, 3.4, 4.3 s |
| 0 (not paced) | 7.9, 7.8, 9.6 s | 7 | 7.6, 7.3, 9.2 s |

## JSON numbers

Boost.JSON 1.81 returned another float64 than the one printed for 118,015 of 1,000,000 normal samples. None of those changed
after rounding to float32, but 29,745 of 1,000,000 values next to a float32 midpoint did. The reader therefore takes the
text from the event parser and, next to a midpoint, calls `std::from_chars`. simdjson would be less code, but Debian ships it only as a shared
library, which would be a further run-time dependency. [Tables](table-import.md) later replaced this reader.

## Throughput

`bench/client_throughput.py`, 1,000,000 items, with the client and the cluster on four cores of a machine that other work
shared. Each figure is the median rate as a share of the raw protocol's in the same run. The Python client did not change
between the runs, so its column shows the noise.

| Version | Repeats | Python | .npy | JSON Lines |
|---|---|---|---|---|
| First | 3 | 94% | 77% | 21% |
| Parsed rows cached; `from_chars` only next to a midpoint | 5 | 78% | 68% | 25% |
| Four times the text per request; vectorized .npy conversion | 5 | 97% | 86% | 43% |

The client's user CPU time separates the changes better:

| Change | Input | Before | After |
|---|---|---|---|
| `from_chars` only next to a midpoint | One pass over 500,000 lines | 2.23 s | 1.81 s |
| Caching the parsed rows, with that change | An import of those lines | 4.54 s | 1.86 s |
| A constant stride, and the finiteness check as its own loop | One pass over 1,000,000 .npy rows | 0.12 s | 0.08 s |

Halving the CPU time hardly moved the JSON import. `--batch-size` counted text, so a request held only 0.8 MB of rows, and
four connections spent their time waiting for syncs. What remains is Boost.JSON's number parser, at about 55 ns per value
in a pass that cannot overlap with sending.

No other parser closes that gap. On 300,000 lines of 64 values with about 17 digits each, in CPU time on a shared machine:

| Parser | ns per value |
|---|---|
| The whole check pass with Boost.JSON, user time | 41 to 44 |
| The same, with vector elements taken by `std::from_chars` | 38 to 42 |
| A bare loop of `std::from_chars`; of fast_float 3.9 | 34; 35 |
| A bare loop of simdjson 3.0: DOM; On Demand | 37; 26 |

The expected threefold gain from `std::from_chars` was 6%, so that change was dropped. simdjson On Demand would save at most 40% of a
pass that already runs on all cores, at the cost of a dependency and of the error messages' byte offsets. Large loads should use .npy.

A write of one row takes 3 ms with the data directories on tmpfs and 8 to 12 ms on disk. Starting the `snapknn` process takes
20 ms, which explains most of a small import's gap.

## Wrong guesses

The first version warned about expire times before the newest *cutoff*. A new cluster's cutoff is 0, so times in seconds were
accepted silently and the items expired in the first snapshot. It now compares with the clock. The same run over 45
variants of one JSON Lines file showed that `.JSONL` was read as .npy, and that an empty file gave no warning.
