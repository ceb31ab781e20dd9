# The join of users with large filters exceeded the memory limit

**Found by** a model tester of the capacity. Nine nodes of 400 MB admitted users with 1,000 blocked creators each, and their join took `memory_capacity_used` to 1.4.

**Cause.** The model counted the filters that the nodes had measured, which before the join are those of the shards. Neither admission nor the planner gave a ball's copy its filter.

**Fix.** `EstimateBallFilterGrowth` scales the measured memory by the nodes that will hold each filter. The nodes now peak at 351 MB, also after a loss.

**Test.** `CapacityTest.BallsOfUsersThatAwaitTheirSearchCountWithTheirFilters`.

**Cost.** Such a load is refused at the size that its join can hold, and a full one gets one region. The join still raises the gauge from 0.98 to 1.06, by overhead that is measured only afterwards.
`tests/known_issues/test_ball_filters.py` shows that.
