# One round per burst

The pacer priced a burst like ordinary items. Its second request then waited, a waiter starts a round, and each round pays for every fan.

| Option | Result |
|---|---|
| A credit for any large write after a pause | One round in a prototype, but costly ordinary items pass too |
| Test each request alone for near-identical items | Not built. It misses requests of one item |
| **Each node compares new items with its last 16, on the scale of its older items** | Chosen |

Up to 131,072 such items are exempt from the budget at a time, and waiters start no round while the burst grows. Once near-identical items have had to wait,
nothing is exempt for 40 s, so a bulk write gains the exemption once. A node without items older than 10 s uses an item's length as the scale, which misjudges data far from the origin.
