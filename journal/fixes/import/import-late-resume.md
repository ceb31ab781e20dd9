# A late resume undid a removal

A model tester that followed up on documented caveats killed an import before a reply arrived, removed an item, and resumed 12.5 minutes later.
The item returned, with exit status 0.

## Cause

A pending request was sent again under its token, which the cluster had forgotten. A changed pending batch gave all pending requests new tokens, with the
same effect at any age. `restore` did not record its exclusions at all.

## Fix

Version 4 of the progress file stores the token and the first send time of each request, and is synced before the request is sent. A resume is refused
if a pending request is 10 minutes old, has no recorded time, or is no longer in the input, unless `--resend-unacknowledged` is given. The retry timeout
of a resent request ends with those 10 minutes. Batches of exclusions are recorded like rows.

`SOURCE` offsets would need no time limit, but would leave source names in the cluster and in its backups after every import. Counting positions cannot
tell the pending requests from other clients' writes. Neither was built.

## Tests

`test_late_resume_does_not_undo_a_removal` and `test_resumed_restore_skips_acknowledged_exclusions` in tests/tools/test_transfer_faults.py, and import_plan_test.cc.

## Cost and limits

One more sync of the progress file per request. A late resume needs the flag even if no other client has written. The age is measured with the tool's clock.
`BUSY` during an advancing join is retried beyond the retry timeout, also for a resent request.
