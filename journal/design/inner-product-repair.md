# Which lists to repair after release 0.7.0

That release skipped balls whose tolerance was clamped, which needs `inner_product` and a ball's score far above the typical one of its index.

| Option | Result |
|---|---|
| Search only users with an extreme ball, or only if an item has an extreme length | Unsound. The scale is that of the rows at the time of the fit. On 0.7.0, items of lengths 1e-37 and 1 to 20 gave 3,200 wrong lists of 8,000. All stayed wrong after the short items had expired, when every live component was from 1 to 20 |
| Skip clusters that 0.7.1 created | The metadata does not tell the two releases apart |
| Start when a new node becomes the coordinator | An old node may still compute a wrong list behind the cursor, and the roll would stop the snapshots |
| Start at the finalization | Sound, but it stops the snapshots for as long as a join takes |
| **Start once all live nodes support version 9, and hold back snapshots only from the finalization on** | Chosen |

The first option was the first guess. Because of its counterexample, no user of such a cluster can be ruled out. The other metrics cannot reach the clamped tolerance, and need no search.

The progress is in `Head.inner_product_verification`, apart from `list_verification`, which an old coordinator would continue while it publishes nothing. That coordinator drops the new field, and a new one clears it
in any round with an old node. So a rollback restarts the repair, and stored progress is never out of date.

Before the finalization, each round that may search verifies one quota of users. The snapshots of that time may still have wrong lists, as did the one that readers would otherwise keep.
