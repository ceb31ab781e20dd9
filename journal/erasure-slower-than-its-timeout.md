# An erasure pass took longer than the erase timeout (open)

**Found by** seed 4391 of the simulation.

**Symptom.** Under a timeout of 60 s, deleted users were still stored 60 s after the last export had ended.

**Cause.** A pass over the 128 shards took about 165 s of simulated time while exports kept old snapshots readable. The pass that was running when the exports ended had not
finished. The first guesses, a pin that survived the restart or an orphaned segment, were wrong.

**No fix was tried.** No schedule can meet a timeout that is shorter than the rewrite. The default leaves three hours for a pass.

**Test.** `test_simulated_cluster_with_an_export_erases_in_time`, an expected failure.
