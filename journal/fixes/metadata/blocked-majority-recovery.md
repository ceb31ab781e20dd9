# A majority of intact members did not recover

## How it showed

A model tester of the metadata members found three cases: beside a member that answers polls but cannot poll, after a learner had just received a snapshot, and
when the download of a log took over 15 s.

## Cause

The plan waited without a timeout for every waiting member to store the term. The proof searched only the entries of the source's log, and a bare snapshot has
none. The download had one timeout in total.

## Fix

A member that has not stored the term, or reaches no majority, counts as absent after five election timeouts. Foreign and corrupt directories are checked
first, so that this timeout cannot skip those checks. Any waiting member's log or stored head proves a commit. The download's timeout covers each read.

## Tests

`test_member_that_cannot_poll_does_not_block_a_recovery`, and one test per case in `tests/regression/test_metadata_members.py`.

Each fix was later reverted in turn. The tests of the member that cannot poll failed. The test of the learner's snapshot still passed, because it must hit a window of milliseconds, and that of the slow link
is too slow for CI. `StoredHeadProvesAWitnessedCommitWithoutALogEntry` and `DownloadMayOutlastItsTimeoutWhileBytesArrive` fail without those two fixes.

## Cost and limits

Beside a member that cannot poll, writes resumed after 5.5 s. A slow learner is still restarted with a doubled timeout, even if it advances.
