# A diverged member committed alone

## How it showed

A model tester of the metadata members damaged the key of the head's newest version in one stopped member. After the restart, a write was acknowledged that only
this member had applied, and its next restart deleted that write.

## Cause

etcd rebuilt its index from the file and found the previous head, whose checksum is valid. Raft replicates the request, and each member evaluates the
comparison alone. Nothing compared the members.

## Fix

Before etcd starts, the supervisor refuses a database that has applied a log entry which expects its current head, since no head recurs. It also refuses a
current key whose earlier versions are missing. After the start, and every 5 s, it compares its revision and keys with the other members'. Linearizable
reads before and after its own bound the revision that an equal replica can have, so no common log index is needed.

A member that differs from a serving majority keeps its files as `diverged-ID` and rejoins. Without a majority, all stop and keep their replicas.

Confirming each commit at a second member was rejected: it adds a round trip to every write.

A model tester found two mistakes in the first version. A member with a damaged compaction number answered once with a huge revision, which outranked all
later records of the witnesses, and a later recovery lost a write. Records are now ordered by counters in the head, and that number is checked. And a
damaged version counter on a follower kept learners out, because only they compared it. Now only keys and values are compared, and the serving members
compare all of them once a learner has failed.

## Tests

`test_earlier_version_of_a_key_is_never_served`, `test_diverged_replica_is_replaced_and_kept` and `test_members_without_a_majority_for_any_replica_keep_all`.

## Cost and limits

The members need each other's client ports in a recovery too. A database that passes all checks of the file, and still differs, can answer for the few
seconds of the comparison. An etcd without `snapknn metadata` gets none of these checks.
