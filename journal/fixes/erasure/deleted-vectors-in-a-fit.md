# Index images revealed the vectors of deleted users

**Found by** an independent model tester, who decoded 68 of 200 deleted users from the cell centers of the images, at float32 precision.

**Cause.** A user far from every topic gets a cell of its own. The cell outlived the user's ball, so each rewrite stored its center again.

**Fix.** Dropping small cells would not suffice: the origin of a transform is a median of few rows, a center of two rows reveals either one, and dense cells, rotations, cones and boxes also come from rows. So an image
stays outdated until its ball indexes have been fitted after the removal. A rewrite refits them if their fit may be older than an eighth of `--erase-timeout`, and otherwise passes that time on to the new base, whose log stores it.

| Other fitted structure | What it takes from users |
|---|---|
| Region map | Its centroids and origin come from items. A sample of users only decides which axes it ignores |
| Item index | Under `inner_product`, a power of two for each unbalanced axis, from the spread of a sample of queries |
| Ball sample, join history | They are only in memory |

**Result.** None of the 200 could be decoded, against 60 with the unfixed build in the same run. The images had the same size.

**Tests.** `ImageErasureTest.RewritesEraseTheFitOfADeletedUser` deletes the users that it can decode, also across a restart. `IndexImageTest.RefitOfTheBallsKeepsTheJoinResults` and
`ImageReplayerTest.BaseWithAnOutdatedFitKeepsItsTimeThroughARestart` cover the parts.

**Cost.** A refit of the ball indexes at most once per eighth of the timeout, 3 hours by default, and one with the first own image after a start or a promotion. On four nodes with 30,000 users and a timeout of 8 s, the median merge
of a standby image took 56 instead of 39 ms, in one run each. No capacity.
