# A replaced coordinator deleted a counted copy

**Found by** a model tester that followed the leads in this journal.

**Symptom.** A coordinator was paused in the middle of moving a segment, replaced and drained. When it resumed, it deleted the move's source. The successor went on counting three
copies until its next inventory, and the loss of two disks lost data.

**Cause.** A removal named only the segment, so the holder could not tell how old the decision was.

**Fix.** Inventory and removal requests carry a fence: the sequence of the term's first transaction, and a counter. A holder keeps the latest fence that it has seen, also from
heartbeat replies, and refuses an earlier removal under the lock that separates removals from inventories. A coordinator counts an old copy only after an inventory, so every
counted copy is protected. It also sends a removal only under its lease.

The term alone was the first idea, and is too weak. A removal that times out can wait in a socket while the same coordinator's next inventory, on another connection, lists
the copy again. The counter covers that. The fence needs no disk, because a call names the holder's incarnation.

Garbage in heartbeat replies is fenced by the term only, since an unreferenced segment is never referenced again. A writer's removal of its own uncommitted segment has no fence.

**Tests.** `RemovalFenceTest`, and `SegmentSafetyTest.ReplacedCoordinatorRemovesNoCopy`, of which one seed in three reaches the fault on release 0.3.0. The simulation checks each
removal of a committed copy.

**Cost.** Three peer messages have a new field.
