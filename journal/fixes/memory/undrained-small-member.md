# Cancelling the drain of a small member gave it a full share

**Found by** a model tester of the fix in [stalled-drain.md](../placement/stalled-drain.md). No release had this bug.

**Symptom.** A member of 100 MB held no shards beside nodes of 2 GB with 4M items. After `drain` and an immediate `undrain`, it reached 135 MB, and inserts got `BUSY`.

**Cause.** A draining member loses `lacks_memory`, and a process without that mark counts as holding a share, so it is never marked again. The memory check of `undrain` applied only to retired members.

**Fix.** `Capacity::RequireMemoryToUndrain` refuses the cancellation if the node's limit is below those of all shard holders, and its share does not fit. The error names the limit to set.
Keeping the mark during the drain would miss a node that restarts with a lower limit while it drains.

**Tests.** `test_undrain_refuses_a_draining_node_without_memory_for_its_share` fails without the fix. `CapacityTest.CancellingADrainNeedsMemoryForAShareOrTheLimitOfTheHolders` covers equal limits and a second small member.
In the finder's case, the drain now completes, the member peaks at 52 MB, and inserts work.

**Cost.** Such a node needs a restart with a higher limit before its drain can be cancelled. Release 0.5.0 refused every cancellation.

**A second fault.** A model tester of this check found it too strict while a node is down: it divides the rows among the other live holders, and so reserves room for a second loss. A node of 150 MB was refused
for a share of 73 MB that would have been 48 MB. The check now has [admission's count](../../design/node-usage.md), which `tests/regression/test_undrain_of_a_smaller_node.py` tests.
