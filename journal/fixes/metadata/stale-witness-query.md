# The query of an abandoned recovery stopped the writes

## How it showed

A model tester of recent fixes found it. Members B and C waited at term T, cut off from A and the nodes. B was replaced with an empty directory, and recovered with A at a lower term. When the
nodes reached C again, they answered its query for T, and then refused every commit.

## Cause

A waiting member kept asking its query after the recovery had lost its majority. At first only the planner did; [relaying the query](witnesses-reach-only-other-members.md) extended this to every member.

## Fix

A member asks only if its last poll showed a majority waiting at the query's term. That result expires after two poll cycles (2.9 s by default), so a member that resumes from a pause does not ask either.
The reports received so far are kept, because their witnesses may have ended. The rules of the witnesses and of the proof are unchanged.

## Tests

The three cases of `tests/metadata/test_witness_queries.py` fail without the fix. The tester's script passes for the planner and for the follower.

## Cost

None was measured. After a poll that misses the majority, the nodes are not asked until the next one.

## A promise that the members never learn of

A node can promise T without the lower recovery noticing: if the response with the query is delayed in the network, or if the node answered in time but is not among the witnesses of the lower recovery.
It then refused commits until it restarted or the members recovered above T.

| Option | Why it was not built |
|---|---|
| A witness drops its promise when it sees a lower generation serve | Unsafe: the recovery at T may already have counted its report |
| The node restarts by itself | That drops the promise too. If a member has already created its replica at T, that log would outrank the commits that follow |

**Fix.** The promise stays, and the members recover at T or above. The nodes have no channel to a serving supervisor, but both reach etcd. A node that gets a lower term in a response grants a lease without keys
whose ID is T, for 30 s. Each supervisor lists the leases once per second, stores T and stops its etcd. No member rejoins a generation that has such a request. Stopping etcd and raising the term are always safe, so a
late or needless request costs only time. A node that has ever seen a term of T or above requests nothing, since a lower one then shows a rollback.

**Tests.** Both cases of `test_writes_continue_after_a_delayed_witness_query` fail without the fix. With three nodes, a write and a snapshot completed 3.0 s after the fault with three members, and 5.8 s with five (one run each).
There was one recovery each, and the lease's expiry disturbed neither the members nor their next restart.

**Cost.** Two calls to the local etcd per member and second. A requested recovery pauses the writes even if the other witnesses would have sufficed. While a member is absent it needs R witnesses, like any other,
or else that member or an empty one. A member cannot rejoin a majority of an earlier release until the requesting node restarts.
