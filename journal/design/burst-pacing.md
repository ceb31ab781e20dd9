# One round per burst

The pacer priced a burst like ordinary items. Its second request then waited, a waiter starts a round, and each round pays for every fan.

| Option | Result |
|---|---|
| A credit for any large write after a pause | One round in a prototype, but costly ordinary items pass too |
| Test each request alone for near-identical items | Not built. It misses requests of one item |
| **Each node compares new items with its last 16, on the scale of its older items** | Chosen |

Up to 131,072 such items are exempt from the budget at a time, and waiters start no round while the burst grows. Once near-identical items have had to wait,
nothing is exempt for 40 s, so a bulk write gains the exemption once. A node without items older than 10 s uses an item's length as the scale, which misjudges data far from the origin.

## The takedown of a growing topic

Removals counted as a burst only beyond the recent rate of all item changes. After a topic had grown for three snapshots, the first of its takedown's four requests stayed below that rate and started a round at once.
That round repaired every fan from the items that the next one removed. Removals now also have their own rate. On three nodes, that took the takedown from 2.7 s and 12.3 core-seconds to 1.0 s and 4.2, in one run each on a busy machine.

A comparison with release 0.5.1 first showed it to be faster on one node, with 2.3 s against 3.9. Its snapshot had only 12,500 of the 50,000 items, because pacing had moved the rest behind the cutoff. `bench/storms.py` therefore also prints the following stage.
