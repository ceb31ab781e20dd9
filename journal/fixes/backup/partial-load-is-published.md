# Snapshots held part of a restore or of an initial load

Independent model testers of the operator's tools and of the write path saw lists over part of the rows in two cases. A reader during a `restore` got items that the backup's exclusions rule out.
And after a change of the coordinator, a load with `INITIALLOAD` was published at half of its items.

**Cause.** The only thing that held snapshots back was a pause of 10 s in the coordinator's memory. A restore of few rows, its exclusions, a stall of the tool, a `KNN.SNAPSHOT`, a new interval and a new coordinator all ended it.

**Fix.** The head stores both states. From a restore's first row to its last write, no cutoff is taken at all. An initial load stores the uptime of its newest write, from which the next coordinator continues the pause.
That uptime can lag by a step of 10 s, so a successor errs by up to that much, towards the longer pause.

Fencing the reads during a restore was rejected. The partial snapshots would still exist for exports, `SNAPSHOT n` and the change feed, and the join would start before the exclusions had arrived.

**Test.** `test_interrupted_restore_publishes_nothing` and `InitialLoadTest`. `test_restore_of_a_replay_fails_after_a_snapshot_on_unix_time` took its snapshot between two writes of the restore, which is now impossible.
It takes it before the first write instead, with the same assertions.

**Cost.** A cluster whose restore was abandoned takes no snapshots until the restore is resumed, and `problems` says so. It had to be recreated before, too.
