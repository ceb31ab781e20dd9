# `MINSNAPSHOT` returned an older snapshot than the status before it

**Found by** a model tester who followed up suspected faults, in about 3 of 1,000 pairs at an interval of 5 ms.

**Cause.** The status comes from the coordinator, which may know a snapshot that the node has not observed.

**Fix.** Each RESP and HTTP connection raises `MINSNAPSHOT` to the snapshot of its last status. A refresh inside the status, as `KNN.INFO` has, was rejected: it fails without a majority,
which is when operators need the status. A minimum for the whole node would let a scrape of the metrics stop other connections' lookups.

**Test.** `RaisesMinSnapshotToTheSnapshotOfAnEarlierStatus` in src/server/resp/resp_connection_test.cc.

**Cost.** Such a lookup may wait for one heartbeat.
