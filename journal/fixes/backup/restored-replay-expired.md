# A restore of a replay lost its items and reported success

**Found by** a model tester of the operator's tools.

**Symptom.** `restore --progress-file` was killed, and the operator took a snapshot. The resumed command published a snapshot with 0 of 20,000 items, and exited with 0.

**Cause.** That snapshot put the cluster on Unix time, and only a first run checked the cluster's clock. A snapshot during an uninterrupted run had the same effect.

**Fix.** A resumed run checks the clock too. Every restore of a replay into a cluster without a schedule also checks the cutoff time of its final snapshot. A cutoff time cannot
be lowered, so the error advises a new cluster. The backup is unchanged.

**Test.** `tests/regression/test_restored_replay.py`.

**Cost.** None.

The same tester found the opposite case. A replay that was 30 days ahead moved a scheduled cluster to its time, so new items expired at once. Such a restore is now refused, with a test in the same file.

Another tester found that the final check skipped backups of release 0.2.0, whose time source is unknown. Such a restore now fails if its snapshot has a later cutoff time and fewer items than the backup.
The first test covers both sources.
