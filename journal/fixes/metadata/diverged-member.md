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

## The seconds before the comparison

That left a window: etcd answered while its supervisor was still comparing. An expected failure showed it, and a model developer closed it.

| Option | Result |
|---|---|
| A "verified" lease that nodes check | Rejected by argument. Members of earlier releases grant none, earlier nodes check none, and nodes cannot reach the supervisor's port |
| Run etcd on a private port first, and restart it | Rejected: etcd never runs twice under one identity |
| The supervisor owns the client port | Chosen. It already did so while waiting. It passes on only the comparison's reads, which it recognizes by their form, so members of 0.4.0 can still compare. After the verification it copies bytes on a thread of its own, so TLS and gRPC are unchanged |

Reading the code for this found two more gaps, and both showed on 0.4.0:

- **A copy confirmed its source.** A lagging member downloads the source's database in a recovery. The two then formed a majority against the only intact member. A replica now records that its
  database is a copy until it has served, and such copies count as one against another database. They wait up to 25 election timeouts for a member that is still starting, and also count one that has
  already stopped to dispute them.
- **An existing etcd lost an acknowledged write.** One member had the previous head, and a node won an election there alone. A member that diverges while it runs could do the same between two
  comparisons. Only a candidate, or a coordinator whose lease has ended, can expect a head that the others have replaced. So only such a commit is confirmed at most members, and ordinary writes need no further round trip.

A model tester of these fixes found two regressions. Nodes that reached one member kept winning elections that they could not confirm, which delayed a failover by up to 27 s, so a candidate now first checks that
it reaches enough members. And the supervisor ran out of descriptors under a low soft limit, which it now raises.

## Tests

tests/regression/test_metadata_replicas.py, whose cases fail on 0.4.0, `CopiesOfADatabaseDoNotOutvoteAnotherOne`,
`test_earlier_version_of_a_key_is_never_served`, `test_diverged_replica_is_replaced_and_kept` and `test_members_without_a_majority_for_any_replica_keep_all`.

## Cost and limits

The members need each other's client ports in a recovery too, and answer no node without them. Each call passes through the supervisor, so a paused supervisor now makes its member
unavailable. On a busy machine, the median write took 15, 16 and 20 ms, against 11, 16 and 20 ms in alternating runs with members of 0.4.0.
Two databases that differ, beside a member that had to copy one, wait for an operator. A node that lists only one or two addresses confirms nothing.
