# A hung disk fails forwarded lookups of resident lists

**Found by** a model tester of the [bound on replies](resumed-node-lookup-backlog.md), which caused it.

**Symptom.** One of three nodes has a hung disk, and another is killed. After six large lookups, 48 of 48 forwarded lookups of lists in the first node's memory got `TRYAGAIN`. Release 0.5.0 answered 50 of 50.

**Cause.** Batches that wait for the disk keep their bytes in `ReplyLimiter`, so their connection starts no further request.

**Fix.** If the node's disk finishes no batch for half of the failure timeout, which is how long the peer waits, a waiting batch is *abandoned*: it is answered with its resident lists, and its blocked ones count as unavailable.
That releases its bytes. A read cannot be cancelled, so with four abandoned batches outstanding, the peers' batches start no further read. The memory therefore stays bounded, which was the purpose of the limiter.

| Option that was not built | Drawback |
|---|---|
| Abandon after a fixed time, whatever the disk's progress | It fails lookups on a disk that is only busy, for which the peer keeps waiting |
| Start no read while one batch is abandoned | One stuck read would fail all spilled lists, although the other lookup threads are free |
| Start reads again after each finished one | On a very slow disk, each completion would admit a whole window of batches, without a bound |

Resident lists can still fail during the first timeouts after the disk hangs, until four batches are abandoned.

**Test.** `tests/regression/test_resident_lists_on_a_hung_disk.py` failed in 3 of 3 runs on release 0.7.0, and passed in 4 of 4 with the fix.
