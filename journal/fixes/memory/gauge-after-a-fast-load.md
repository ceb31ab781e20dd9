# A fast load counted twice in the memory gauge

**Found by** an intermittent failure of `test_copies_for_new_categories_stay_within_the_capacity`. The gauge exceeded the test's bound in 1 of 2 runs of CI, and in 4 of 24 runs at once.

**Cause.** The gauge added a node's reported memory less the estimate of its rows from 5 s earlier, whereas a report is the minimum of 2 to 4 s. So the last seconds of a fast load counted twice.

**Fix.** In release 0.7.1, the test waited for the gauge to settle. Now a report only [bounds the overhead](../../design/memory-overhead.md), and the test reads the gauge at once again.

**Test.** `CapacityTest.FastLoadCountsOnce`.

**Cost.** During a load, growing overhead is noticed up to 5 s later.
