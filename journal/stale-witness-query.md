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

## Still open

A node can promise T without the lower recovery noticing: if the response with the query is delayed in the network, or if the node answered in time but is not among the witnesses of the lower recovery.
It then refuses commits until it restarts or the members recover above T. `test_writes_continue_after_a_delayed_witness_query` shows the first case.

| Option | Why it was not built |
|---|---|
| A witness drops its promise when it sees a lower generation serve | Unsafe: the recovery at T may already have counted its report |
| A refusal makes the members recover above T | The nodes have no channel to the supervisor of a serving member, so it needs a protocol change |
