# `KNN.ITEM` showed a part of a request

**Found by** a model tester of the [load limit of a round](../../design/round-load.md). On nodes of 100 MB, the first item of an 11 MB request was visible before its last one. Snapshots were whole.

**Cause.** Inspections read the newest committed round, which can now end inside a request.

**Fix.** The publication says whether it does, and a primary answers `TRYAGAIN` then. The asking node retries for one failure timeout.

**Test.** `SplitRecordTest.InspectionShowsNoPartOfARequest`.

**Cost.** `KNN.ITEM` and `KNN.USER` can be unavailable during a bulk load.
