# A restart of one of two small members stops inserts

**Found by** a model tester of operations.

**Symptom.** One node had 1 GB, and two of 100 MB held no shards. With 700,000 items, a restart of a small node raised `memory_capacity_used` from 0.15 to 1.40 in 2 of 2 runs.
All nodes were live, and one item still got `BUSY` 45 s later. Release 0.5.0 fails too.

**Cause**, by the code. `MarkMembersThatLackMemory` compares the rows with the room of all nodes (3 x 33 MB), whereas the admission of inserts allows for a lost one (2 x 33 MB).
Between those sizes, a new epoch clears the marks and makes the cluster full.

**Fix.** The marks and the admission use [one prediction](../../design/node-usage.md). That only sets marks earlier, whereas a [failed change](member-keeps-lacking-memory.md) cleared them earlier.

**Tests.** `tests/regression/test_restart_of_a_small_member.py`, and `PlacementTest.NewProcessGetsNoShardsIfTheOthersHoldMoreWithoutIt`.
