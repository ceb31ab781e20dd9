# A backup could not be restored after a large ADVANCE

**Found by** a model tester of the operator's tools.

**Symptom.** After `KNN.ADMIN ADVANCE POSITION 4503599627370496`, `backup` succeeded, but `restore` failed with "exceeds the limit". `SNAPSHOT` had the same effect.

**Cause.** `restore` adds 1,000 positions and one snapshot number per millisecond since the backup, and `ADVANCE` applied the fixed limit of 2^52 to the sum.

**Fix.** The limit is 2^52 plus 1,000 times the cluster's Unix time in milliseconds, so it grows as fast as that sum. It stops growing in the year 2103, below 2^53.

**Rejected.** A higher fixed limit has the same fault at that limit. Clamping the sum in `restore` lets numbers go backward.

**Test.** `tests/regression/test_restored_advance.py`.

**Cost.** None. After an `ADVANCE` to the very limit, the new cluster's clock must not be behind that of the original.
