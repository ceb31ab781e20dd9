# The Python client reported an applied setting as not applied

**Found by** a model tester of the clients.

**Symptom.** With lost replies, `set_snapshot_interval(0)` raised `UnavailableError` although snapshots had stopped. `take_snapshot` with a time had the same gap.

**Cause.** Only `KNN.WRITE` could have an unknown outcome.

**Fix.** Both calls raise `UnknownOutcomeError` after their timeout. Tracking lost replies as for writes would not do, because `TRYAGAIN` does not undo a cutoff.

**Test.** `test_unanswered_change_of_the_interval_or_the_time_may_be_applied`. **Cost.** Callers catch another exception.
