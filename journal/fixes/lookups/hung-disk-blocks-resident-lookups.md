# A hung disk fails forwarded lookups of resident lists (open)

**Found by** a model tester of the [bound on replies](resumed-node-lookup-backlog.md), which caused it.

**Symptom.** One of three nodes has a hung disk, and another is killed. After six large lookups, 48 of 48 forwarded lookups of lists in the first node's memory got `TRYAGAIN`. Release 0.5.0 answered 50 of 50.

**Cause.** Batches that wait for the disk keep their bytes in `ReplyLimiter`, so their connection starts no further request.

**Why it is open.** It takes two faults, and the lookups of spilled lists fail then in any case. Without the bound, a single pause took a node to five times its memory limit, which is worse.
No fix was attempted. One would bound the batches that wait for the disk separately, and answer the resident lists of the others.

**Test.** `tests/known_issues/test_resident_lists_on_a_hung_disk.py` is an expected failure.
