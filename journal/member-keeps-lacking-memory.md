# A small member got no shards after the data had shrunk

**Found by** a model tester of the operator's tools.

**Symptom.** Two of three nodes restarted with 100 MB beside 900,000 items. After all but 1,000 were removed, one node still held all shards without a backup, and `/readyz` stayed 503.

**Cause.** Only a new placement evaluates `lacks_memory`, and removals start no epoch.

**Fix.** `Recovery::IsPlacementOutdated` holds if fewer members would lack memory even with twice the rows. The new placement uses the real size, so it clears those marks.
A process that holds a share is never marked, so the epochs cannot repeat.

**Incomplete first attempt.** That alone failed the finder's script, in which the coordinator changes. A new coordinator's records are copies of the placement's members, so `SetLiveMembers` copied the old mark
into every placement, and no epoch could clear it. It now clears the mark after that copy (`PlacementTest.ANewCoordinatorClearsAnObsoleteLackOfMemory`).

**Why twice.** A small member sets the capacity once it holds shards. Without a margin, its return would make the cluster full. In between, the mark stays until the next epoch, which `snapknn replan` starts.

**Test.** `test_small_nodes_get_shards_again_after_removals` in `tests/regression/test_memory_capacity.py` times out without the fix. With it, the small nodes peaked at 54 MB.

**Cost.** One epoch. The capacity then follows the small limit, as after any other epoch.
