# Exclusions, ad hoc searches and changed users in the engine

## Exclusions

| Option | Result |
|---|---|
| Keep an excluded item in the list as a flagged entry | Not built. A list would grow to 4,096 entries on both copies, each with a posting in the reverse table, and a search would have to fetch all of them |
| **Omit excluded items from the list** | Chosen. The IDs are one spillable row of 8 bytes each, on the primary alone. It is read when its user has a hit or a search |

The price of omitting is an ID that falls out of the limit: the list must get that item back if it is live and inside the ball. A search for each would cost the most
active users one search per exclusion, since they are always at the limit. Instead the resolve step sends the user's vector to the item's primary, which answers
with a hit in the route step. No step was added. A user that drops over 256 IDs in one round is searched.

## Ad hoc searches

`KNN.SEARCH` must see the newest snapshot, while the indexes already hold the unpublished rounds. Letting the item shards supply the difference fails, because two nodes
answer at different points of a round. So each index keeps its own published view, and a rebuild also sends the items that are removed but still published.

## Changed users

| Option | Result |
|---|---|
| Derive them on request from the durable deltas | Not built: a request would cost the size of the shard |
| Keep them in memory on both copies | Not built: a new backup has no history, so two moves would lose it |
| **One small segment per node and snapshot** | Chosen |

Comparing every edited list with its published version would read it twice. An undo record therefore says whether its edit touched the first k entries, and only users with
several such edits, or with a replaced row, are compared.

This is the only feed work that a cluster does unasked, apart from the indexes' published view. A build without it ran at the same time as the full one, three times, on `separated`
data with three nodes on a loaded machine. Resident memory differed by at most 3% in either direction.

| Users per node | Core-seconds per snapshot, without and with | Overhead |
|---|---|---|
| 187,500, a node's share of slice 0.01 | 2.773 and 2.815; 2.716 and 2.826; 2.629 and 2.672 | 1.5%, 4.1%, 1.6% |
| 33,000 | 0.522 and 0.536; 0.554 and 0.594; 0.481 and 0.497 | 2.5%, 7.3%, 3.3% |

The larger share at the small size is probably the fixed cost of one more segment per node.
