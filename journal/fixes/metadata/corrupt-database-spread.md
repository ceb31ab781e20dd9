# One corrupt database reached every member

## How it showed

A model tester of the metadata members flipped one bit in the database of etcd's leader, and then restarted the other two members in turn. The status stayed
healthy, all three had the wrong value, and no later coordinator could load the metadata. A recovery also copied a truncated database to a lagging member.

## Cause

A learner receives the leader's database file. The supervisor deleted its previous replica as soon as the new one answered a read of an absent key. Nothing
read the values between two elections of a coordinator.

## Fix

The supervisor verifies a database file before etcd starts on it, a learner before its promotion, and a serving replica every 5 s. A corrupt database counts
as a damaged log does, so the existing argument for recoveries covers it. A replica that has served is deleted only when its successor is verified.

These ways to keep an unverified etcd from answering were rejected by argument:

| Design | Why not |
|---|---|
| etcd's own corruption checks | They compare members and cannot say which is right. The periodic one trusts the leader and stops all writes |
| A trial run of etcd on a copy | It adds a start of etcd to each recovery, and doubles the disk space |
| A proxy on the client port | The supervisor blocks on its disk, which would then delay commits |

So the supervisor reads etcd's B+ tree itself. It checks only the current version of each key: a single member would otherwise refuse to start for harmless
damage in its history. The first plan kept using the log of a member whose database is corrupt. That is needless, since an intact member has every commit.

The first version checked a learner only through etcd's reads. A model tester then flipped a flag of a page, which etcd ignores. It reached all members, and
the next start refused all three. Now the supervisor pauses the learner and checks its files. If they are damaged, the serving members check theirs.

## Tests

`test_rejoin_does_not_copy_a_corrupt_leader`, `test_lagging_member_does_not_copy_a_corrupt_source` and others in `tests/metadata/test_verification.py`.

To look for false alarms, members were killed and paused at random under writes, with a history retention of 1 s. No check failed in 45 faults on etcd 3.4.23
and 46 on 3.5.16.

## Cost and limits

Each member reads all of its keys for at most a twentieth of the time. This was not measured with the metadata of a full-size cluster. If the corrupt leader
stops while another member is rejoining, writes wait for a recovery: 5 s in one run. etcd itself replaces the database of a running follower that lags far
behind; that copy is checked only afterwards.
