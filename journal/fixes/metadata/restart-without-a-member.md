# A restart of all processes waits for a lost member

## How it showed

A model tester of the metadata members stopped one member for good, and restarted the other two and all nodes. No write was accepted.

## Cause

The two members cannot tell this from the case in which one of them has an old disk, and the absent one has the only copy of a commit. The restarted nodes
are no witnesses, since their disks may be old too. Both cases give the same observations, so any rule that recovers in the first loses a commit in the second.

## Fix

The wait stays. Its error now names the remedy: start the absent member, with an empty directory if its own is lost. By that, the operator states that this
is the one lost disk.

## Tests

`test_empty_member_ends_the_wait_after_all_processes_restart`. The wait itself is an expected failure in `tests/known_issues/`.

## Cost and limits

Writes and snapshots wait for the operator.
