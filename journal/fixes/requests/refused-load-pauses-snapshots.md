# A refused write with INITIALLOAD stopped the snapshots

An independent model tester of the write path filled a cluster with items, and sent users with `INITIALLOAD`. They got `BUSY`. A removal of all items was then never published, because each retry paused the schedule for another 10 s.

**Cause.** `Sequencer::CommitBatch` extended the pause before it had accepted the write.

**Fix.** Only an accepted write starts a pause. That alone would publish half of a large load whenever one round keeps the backlog full for 10 s. So a write that waits for the backlog prolongs a pause in progress:
rounds shrink the backlog without a snapshot. Any other refusal may need a snapshot to end, and prolongs nothing.

**Test.** `InitialLoadTest.RefusedWritesDoNotPauseTheSchedule` and `OutlastsAFullBacklog`.

**Cost.** At most one more transaction per second while a load waits for the backlog.
