# A recency component made ordinary items hot

**Found by** an independent model tester. With the manual's recipe, 28 to 80% of the items became hot, and a steady feed at 0.8 of the memory capacity got `BUSY`.

**Cause.** The test compared a new item with the mean item, but every new item is inside many more balls than that. Hot items shrink no ball, so the balls then grew stale and made further items hot.

**Fix.** If a component grows over time, a hot item must also be [unusual among the new items](../../design/hot-items-under-recency.md).

**Result.** With the weight 0.3, at most 0.2% of the items were hot through three turnovers. The feed was accepted throughout.

**Test.** `ArrivalBaselineTest`.

**Cost.** Under `inner_product`, each node counts the sampled balls of 64 new items per round, and reads up to 128 stored vectors if that count is high. With large weights in a small cluster, a topic needs more fans to be hot.
The few remaining hot items keep some memory: that feed peaked at 0.92 of the capacity, against 0.85 with `--hot-item-limit 0`.
