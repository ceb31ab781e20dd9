# A backup failed after 11,000 snapshots

A model tester of the operator's tools ran a slow backup at a snapshot interval of 1 ms. It failed with "no longer retained", although it renewed its lease.

**Cause.** Each publication deleted the oldest snapshot record beyond 11,001, whatever the pins. A renewal needs that record to find the snapshot's round.

**Fix.** Only records before the retained round are deleted, and up to 64 per publication, so that their number recovers. Keeping only the pinned records was rejected: the search for a position's snapshot
relies on records without gaps, and a compaction takes the readable rounds from them.

**Test.** `LongExportTest.KeepsItsRecordUntilTheLeaseEnds`.

**Cost.** One record per snapshot in the metadata and in the coordinator's memory, for as long as an export runs.

Exports had [further ways to fail](exports-fail-without-a-fault.md).
