# The newest directory was lost to rolled-back members

## How it showed

A model tester of the metadata members started all members on old directories, and then put the newest ones back one at a time. Each member rejoined the
rolled-back quorum and deleted its newest replica.

## Cause

A rejoin compared only the cluster ID.

## Fix

Each replica lists the recoveries of all members that it descends from, each with the end of its source's log. If a disk had taken part in one, the source
would not have been behind it. A member whose served log goes further waits, and so does a recovery.

A list of all generations would give false alarms: a recovery of a majority may drop commits that no node has witnessed. So would replicas that never
served, because a recovery can be abandoned. The list is in a new file, since 0.3.0 treats unknown fields of `member.json` as damage.

A model tester found two mistakes in the first version. It compared the end of the log, so one uncommitted entry kept an old directory out and blocked the
others. Now only committed entries count, and a replica with later ones is kept as `diverged-ID`. And after a rolling upgrade the list is empty, so a rejoin
also compares the generation of the disk with that of the serving members.

## Tests

`test_newest_directory_does_not_join_rolled_back_members` and `RecoveryRulesTest.HistoryLacksEntriesThatAFullRecoveryLeftOut`.
`tests/metadata/test_mixed_releases.py` upgrades one member among those of 0.3.0 and rolls it back; it needs `SNAPKNN_PREVIOUS_BINARY`.

## Cost and limits

A directory of the abandoned history also needs an operator now. Recoveries that 0.3.0 has planned are not listed.
