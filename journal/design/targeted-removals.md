# Removed IDs: a broadcast against targeted messages

## Problem

Every removed ID goes to every node, and every shard looks it up in its reverse table ([removals.md](removals.md)). The cost grows with the
node count: a window edge of 2M items moves 8 GB on 500 nodes.

## Designs

`bench/alternatives/targeted_removals` has all four.

| Design | When an entry joins a list | When an item is removed |
|---|---|---|
| `broadcast` (the engine's) | The shard logs it in its reverse table | The ID goes to every node |
| `shards` | The shard also reports its index to the item's primary | The ID goes to those shards, which use their reverse tables |
| `slots` | The shard reports its index and the user's slot. There is no reverse table | The ID goes to those lists |
| `expire-times` | The list stores the item's expire time, and the user stores the list's earliest one | Nothing is sent. Each shard reads the lists whose time has passed |

## Method

**This is a benchmark in one process, not a patched engine.** One thread runs each node's part in turn. It uses the engine's `Outbox`, `Inbox`, relays, `Rpc`,
`ItemShard`, `IdFilter` and `ReverseTable`, and the default shard counts. The transport copies each message once and makes no system call, so the CPU times
omit the kernel's cost per message and per byte. The lists are plain vectors of IDs, whose edits are not measured. Every round checks that the design
removed exactly the entries that the generator made for the removed items, so all designs gave the same lists.

The figures are from the reverse table that was rebuilt from the lists. [Its successor](removals.md#a-table-that-is-never-rebuilt) scans a much shorter log and must be told of removals.

There are 10M items and 1.5M users, which is scaled 0.005. An item is in 0 to 24 pseudorandom lists, and a list has 80 entries. 30% of the items are replaced
before the measurement, and each round inserts as many items as it removes.

```sh
ninja -C build/release compare_removals
for nodes in 12 16 500; do for design in broadcast shards slots expire-times; do
  build/release/compare_removals --nodes $nodes --design $design
done; done
```

A run took 46 to 211 s and up to 4.7 GB. Bytes and times are sums over all nodes, per round. Times are medians of three alternating runs on a 32-core machine
at a load of 60 to 90. The slowest of three runs typically took 1.4 times as long as the fastest, and at most 1.9 times.

## Rates scaled to the data

A steady round replaces 500 items, and the window edge removes 10,000. "Refill" is the insertion of as many items. In production that cost is paid earlier, spread over a day.

| Nodes | Design | Steady MB | Messages | CPU ms | Edge MB | CPU ms | Refill MB | CPU ms | Heap bytes per user |
|---|---|---|---|---|---|---|---|---|---|
| 12 | `broadcast` | 0.049 | 130 | 28 | 0.89 | 81 | 0 | 2.1 | 446 |
| | `shards` | 0.12 | 260 | 24 | 1.1 | 43 | 1.1 | 15 | 763 |
| | `slots` | 0.14 | 260 | 5.0 | 1.3 | 13 | 1.3 | 14 | 501 |
| | `expire-times` | 0 | 0 | 18 | 0 | 150 | 0 | 28 | 818 |
| 16 | `broadcast` | 0.07 | 240 | 38 | 1.2 | 90 | 0 | 1.7 | 444 |
| | `shards` | 0.13 | 480 | 38 | 1.1 | 64 | 1.1 | 23 | 803 |
| | `slots` | 0.16 | 480 | 5.5 | 1.4 | 17 | 1.4 | 18 | 568 |
| | `expire-times` | 0 | 0 | 12 | 0 | 130 | 0 | 26 | 820 |
| 500 | `broadcast` | 2.2 | 2,400 | 110 | 40 | 410 | 0 | 5.5 | 440 |
| | `shards` | 1.2 | 16,000 | 120 | 7.1 | 300 | 7.0 | 170 | 771 |
| | `slots` | 1.2 | 16,000 | 77 | 7.3 | 170 | 7.3 | 160 | 556 |
| | `expire-times` | 0 | 0 | 17 | 0 | 110 | 0 | 21 | 820 |

The heap bytes of `shards` and `slots` vary with the spare capacity of their arrays. All but 8 of those of `expire-times` would lie in the lists' spillable rows, on both copies.

## Full rates

A steady round replaces 100,000 items, and the window edge removes 2M. The bytes equal those of the full load, since an item is in as many lists. The CPU times
of `broadcast` are too low for it, because these small shards scan their lists instead of looking up every ID.

| Nodes | Design | Steady MB | Messages | CPU ms | Edge MB | CPU ms | Refill MB | CPU ms |
|---|---|---|---|---|---|---|---|---|
| 12 | `broadcast` | 8.8 | 130 | 620 | 180 | 7,800 | 0 | 160 |
| | `shards` | 22 | 260 | 510 | 220 | 3,600 | 220 | 7,800 |
| | `slots` | 26 | 260 | 270 | 260 | 2,900 | 260 | 7,300 |
| | `expire-times` | 0 | 0 | 650 | 0 | 2,000 | 0 | 670 |
| 16 | `broadcast` | 12 | 240 | 810 | 240 | 9,000 | 0 | 150 |
| | `shards` | 22 | 480 | 320 | 230 | 3,700 | 230 | 6,900 |
| | `slots` | 27 | 480 | 230 | 270 | 2,200 | 270 | 6,400 |
| | `expire-times` | 0 | 0 | 570 | 0 | 2,300 | 0 | 800 |
| 500 | `broadcast` | 400 | 3,800 | 1,700 | 8,000 | 41,000 | 0 | 190 |
| | `shards` | 68 | 63,000 | 920 | 470 | 4,800 | 470 | 2,900 |
| | `slots` | 77 | 63,000 | 870 | 560 | 3,500 | 560 | 2,800 |
| | `expire-times` | 0 | 0 | 580 | 0 | 1,900 | 0 | 570 |

## Decision

The engine keeps the broadcast, because the full load is meant for 12 machines.

- **`slots` is the best targeted design, and it wins on 500 nodes.** There the edge moves 14 times fewer bytes, or 7 times fewer with the reports. By arithmetic, its
  bytes equal the broadcast's on 36 nodes. It does send 7 to 17 times as many messages in a steady round.
- On 12 nodes, `slots` sends 3 times the bytes and holds 55 more bytes per user. It saves 23 ms per steady round, which extrapolates to 4.6 core-seconds at full size,
  or 0.6 cores of the cluster at four rounds per snapshot.
- The benchmark omits two costs of both targeted designs. A search replaces a whole list, so 15,000 changed users need as many reports as 100,000 new items, and as
  many retractions. A lost node's directories can be rebuilt only by reading every list of the cluster, whereas a reverse table needs only its own shard.
- `shards`, the design that removals.md calculated, needs both structures, and saved little or no CPU time in a steady round at scaled rates. The guess had been that the lookups of the IDs
  dominate there. But a reverse table scans its whole log, however few IDs it receives.
- `expire-times` cannot serve `EXPIRE` or a replaced item, so the broadcast and the reverse tables would have to stay beside it. Its zero bytes omit the 8 bytes that each hit
  and each delta entry would gain. That is 96 bytes per item for the hits alone, against 88 for the broadcast on 12 nodes.
