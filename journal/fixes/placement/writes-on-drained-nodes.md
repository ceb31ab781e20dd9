# Writes whose copies were on drained nodes

**Found by** a model tester that checked clients' histories against the promises.

**Symptom.** Four machines were replaced by drains, while a client stayed connected to the first one. That node acknowledged every write, and about one in seven had
no copy on any member. Snapshots stopped, and discarding the old disks lost the writes.

**Cause.** Only the configure step carried a placement, and only live nodes get it. A drained or quarantined node therefore chose holders from its last epoch. The
sequencer committed whatever holders the writer named. Checkpoints had a test for live holders, but the log, token runs and region maps had none.

**Fix.** `storage::CopyRule` is the only definition of enough copies, and `Transaction::AdoptSegment`, through which every segment is committed, applies it to the
placement of that transaction. Nodes outside the placement [get it in heartbeat replies](quarantined-node-placement.md), but safety does not depend on that.

| Option | Result |
|---|---|
| Refuse writes on a node that knows that it is excluded | Rejected: it learns that a heartbeat late, and a live writer has the same race with a holder that leaves |
| Answer `BUSY` from the sequencer | Safe, but every restart or drain would fail the writes in flight |
| Return the epoch, and let the writer store the batch again | Chosen. The writer reads the batch back from a remaining holder, so it keeps no second copy in memory |

**Why the tests missed it.** The simulation discarded a machine as soon as its drain ended, and the fault matrix had no drain. Both noticed a missing copy only if further
faults took all others, which their limits on faults nearly rule out. The simulation now compares each commit with the disks (`tests/simulation/segment_audit.h`), and lets
drained nodes run on. With release 0.3.0, 80 of 300 seeds then commit a segment with one or two copies on live members. The scenario `drain` does the replacement on real processes. Release 0.3.0 survives its drains of four of nine nodes, and loses segments at six.

**Tests.** `SegmentSafetyTest.DrainedNodeStoresWritesOnMembers` and `WriteIsStoredAgainIfAHolderRestartsBeforeItsCommit`. The first version of the latter let the commit
precede the new placement. No rule can refuse that commit: it equals a failure just after the acknowledgment.

**Cost.** A batch that races with a lost holder is written twice. `CommitBatchReply` has a new field.
