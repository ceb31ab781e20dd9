# A stalled drain could not be cancelled

**Found by** a model developer that followed a lead, on real processes.

**Symptom.** One of four nodes was draining when another died. The two others could not take three copies, so the drain stalled. `undrain` was refused because the drain was unfinished, and a drain of the dead node
because two nodes would remain. Only a new machine or a lower copy count ended that state.

**Cause.** `Recovery::UndrainNode` accepted only a retired member.

**Fix.** It also clears the mark of an unfinished drain, and starts an epoch, since the shards' targets still avoid the node. A draining node has stayed a live member with a current inventory, so it needs no tests.
The request and the retirement are transactions of one sequence, so either order ends with a member. A waiting `snapknn drain` fails once the status calls the node live.

A node that is down is still refused: it could raise the copy count or the domains that a commit needs, and so stop writes.

**Tests.** `SegmentSafetyTest.UndrainCancelsADrainThatLacksANode` and `test_undrain_cancels_a_stalled_drain` fail without the fix. `UndrainAtAnyStageOfADrainRestoresTheShare` covers the other stages.
An older test no longer expects the refusal.

**Cost.** The data that has moved is balanced again. Cancelling a drain with `--copies` restores the higher copy count, which needs that many live nodes.
