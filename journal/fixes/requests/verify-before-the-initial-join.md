# `verify` passed on a cluster without lists

**Symptom.** During the initial join, `status` showed a backlog of 0 B, and `verify` succeeded with "0 of 0 users". The documented model switch then moved the readers to an empty cluster.

**Cause.** `verify` checked the newest snapshot, however many acknowledged writes it lacked. The backlog counts only the writes that no round has processed.

**Fix.** `verify` first waits for the last acknowledged position, and `status` shows the unpublished positions. Without a schedule, `verify` waits while the cluster works, and fails once it has been idle for 2 s.

| Rejected option | Reason |
|---|---|
| Fail for 0 users | A snapshot with a part of the load would still pass |
| Take a snapshot, as `backup` does | A check would publish half of an application's batch |

**Cost.** Under steady writes, `verify` starts up to one snapshot interval later.

**Tests.** `tests/tools/test_verify.py`.
