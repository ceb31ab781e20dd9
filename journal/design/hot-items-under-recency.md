# Hot items under a recency component

A [recency component](../fixes/memory/recency-made-items-hot.md) puts every new item inside many balls. The threshold must follow the new items, but a burst, which may be all of a round's items, must not raise it.

These are single runs on 4 nodes with 100,000 items and 8,000 users. A cell has the largest number of hot items. The burst has 5,000 items, and 7% of the users are its fans.

| Feed | Mean item only | First attempt | 6 times the median | 8 times | 10 times |
|---|---|---|---|---|---|
| 64 dimensions with topics, weight 0.5, 8 rounds of 2,500 | 5,489 | 0 | 695 | 287 | 141 |
| Searches in the takedown of a burst after that | 0 | 569 | 0 | 0 | 566 |
| The same feed with the weight 2 | 19,115 | 0 | 80 | 16 | |
| Searches in the takedown | 0 | 613 | 613 | 613 | |
| 4 uniform dimensions, weight 2, 20 rounds of 300 | 6,000 | 6,000 | 0 | | |
| A gap of one week in the feed, weight 2, 20 rounds of 1,000 | 19,326 | 17,000 | 1,000, for one round | | |
| Peak `memory_capacity_used` of a feed of 300,000 items that starts at about 0.8 | `BUSY` | | 0.98 and 1.02 | 0.92 | 0.93 |

**The first attempt** raised the threshold to 16 times the mean of the recent items below it, until that was stable. It passed the feed that had shown the fault. It never starts if all new items exceed the old threshold,
and 16 times their mean is more than a real topic reaches.

**The choice** tells drift from a burst by the vectors. The median of 64 new items counts only if they are as diverse as the stored items on at least half of the axes, and lie beyond them on some axis. A burst fails the first
condition, and leaves the threshold as it was. A cluster without such an axis keeps the old test, and so do the other metrics. With the weight 0, the burst was hot as before.

With the factor 6, three turnovers had at most 258, 732 and 38 hot items for the weights 0.1, 0.3 and 2. With the chosen 8, the weight 0.3 had 182.

**Limits.** With the weight 2, the burst is not unusual enough to be hot, so its takedown searches its fans. It was hot before only because nearly everything was. Sparse vectors, whose quartiles are equal on the other axes, keep the old test.
