# A restore lowered the cutoff time

**Found by** a model tester of the operator's tools.

**Symptom.** With snapshot interval 0 on Unix time, the newest snapshot after `restore` had a higher number but the backup's earlier cutoff time. It served items
that readers had seen expire.

**Cause.** `restore` publishes at the backup's cutoff time so that a replay can continue, and without a schedule no later snapshot follows.

**Fix.** If the backup is on Unix time, `restore` publishes one more snapshot at Unix time before it returns. Taking Unix time for the first one would break the
promise that it has the backup's cutoff time. A backup with cutoff time 0 is exempt, because the items of a replay may follow its users.

**Tests.** `test_restore_of_unix_time_does_not_lower_the_cutoff_time` and `test_a_replay_may_load_its_users_first` in `tests/tools/test_replay_clock.py`.
`test_restored_cluster_on_unix_time_is_no_replay` now finds the backup's cutoff time in the previous snapshot.

**Cost.** One more snapshot. A replay can no longer start from the time of such a backup.
