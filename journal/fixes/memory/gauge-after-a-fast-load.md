# A test read the memory gauge before it had settled

**Found by** an intermittent failure of `test_copies_for_new_categories_stay_within_the_capacity`. The gauge exceeded the test's bound in 1 of 2 runs of CI, and in 4 of 24 runs at once.

**Cause.** The gauge adds a node's reported memory less the estimate of its rows from 5 s earlier, whereas a report is the minimum of 2 to 4 s. So the last seconds of a fast load count twice.
That errs toward refusing writes, and may explain the known issue of a gauge above 1 after a load. It is not fixed.

**The test** now lets the gauge settle before it reads its baseline. Its bound is unchanged, and it still reads the gauge directly after each later write. It fails if the model omits the categories' future copies.
Reading the gauge again after an excess was rejected, because that would hide short spikes.
