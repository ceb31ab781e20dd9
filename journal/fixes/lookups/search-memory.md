# Searches exceeded the memory limit

## How it showed

Model testers of the engine, of the coordinator and under stress found two cases in plain use. Under a container's limit the first was a crash loop, since each recovery
repeated the round.

| Write | Peak before | Peak after |
|---|---|---|
| 4,000 users near a topic of 50,000 hot items, dimension 1,024, limit 250 MB | 353 MB | 221 MB |
| 1,200 users near 70,000 hot items, dimension 768, limit 300 MB | 348 to 367 MB | 274 MB |
| 16,000 users of one topic on 38 nodes of 100 MB | 111 to 116 MB | 75 MB |

## Causes and fixes

A round limited the number of its searches, but not their bytes.

| Allocation | It followed | Now |
|---|---|---|
| The vectors of all hot hits, to count near-identical items once | The hot items and the dimension | Each list reads 64 vectors at a time |
| The state of one search of an index | Up to 65,536 queries per thread, and k | A search takes queries for a sixteenth of the limit |
| The queries that a member receives, and their exclusions | The searches of up to 40 nodes, and the dimension | They spill, and are read in pages. The excluded IDs stay on the heap, at 8 bytes each |
| The hits of all searches of a primary | The group size and k | They are read in pages |
| One user per shard, whatever its exclusions | The shard count | A shard's excess reduces the share of the next ones |

## Tests

`tests/regression/test_round_memory.py` checks the kernel's peak and the lists. On 0.3.0, its searches near a hot topic reached 191 of 150 MB, and its users on 24 nodes
154 of 100 MB.

## Cost

A hot vector is read once per list instead of once per round. A small node searches in more batches, each of which scans its codes. Neither was timed.
