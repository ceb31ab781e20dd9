# Default lookups without a coordinator

## Problem

A default lookup must be at least as new as every snapshot that was reported before it. A node knows that under its read lease, unless it has prepared a snapshot, and otherwise asks the coordinator.
A lease lasts exactly as long as a candidate waits, so it always ended before the election did, and default lookups got `TRYAGAIN` for half a second. If the coordinator failed between prepare and publish, they did so for the whole election.

## Options

| Option | Lookups | Cost (arithmetic) |
|---|---|---|
| A lease of 5/4 of the failure timeout | Continue, unless a snapshot is prepared or the election takes over 3.4 s | No snapshot until 4.1 s after the last heartbeat of any lost node, instead of 3 s |
| A lease of 10/11, the longest that delays no eviction | Leaves 2.4 s, which an election often exceeds | |
| Hold the lookups until the next coordinator | No error, but up to 3 s of latency | |
| Ask the witnesses | Continue | A proof needs nearly all nodes, so every node would call every other |
| **Read the head from the metadata store** | Continue, also with a prepared snapshot | Two reads of etcd per batch of lookups, only while the coordinator is silent |

The longer lease needs the read as well, for the prepared case. With the read, it would only trade some milliseconds of lookup latency for a second of lag. So the lease is unchanged. Only the last option was built.

## Why snapshot numbers never go backward

Let a lookup arrive at node A at time t, and let any node have reported snapshot n before t.

1. Every report derives from a coordinator's state, which changes only after the store has committed the transaction. So the head had `published_snapshot` >= n before t.
2. The state also changes only after witnesses have recorded that commit, so no recovery of the store loses it, and `published_snapshot` never decreases.
3. A's read starts after t. It is a transaction whose comparison fails, so it passes through the Raft log, behind that commit. It therefore returns at least n.
4. A answers only if its own newest snapshot is at least what it has read, hence at least n. It answers from that snapshot, which a coordinator gave it, so it reports nothing new.

No step mentions a clock. Clocks matter only for the lease, whose rules are unchanged. A read serves only the lookups that arrived before it started, so unlike a heartbeat it grants nothing for the future.

Step 3 does not use an ordinary linearizable read, which etcd can answer with stale data after a pause. It also asks a majority and takes the newest head, because a member that has missed a change of the head evaluates a transaction alone.
Step 2 fails if an operator restores old metadata under running nodes. A then refuses a head older than a transaction that it has seen. It could still miss a loss if it is cut off from the coordinator in the same seconds,
which is one reason for the limit of two failure timeouts.

## The case that still waits

If the read finds the prepared snapshot committed, A can answer from neither. Another node may have reported the new one, and the commit may lack its witnesses, so that a recovery could still lose it. These lookups wait for the
next coordinator, without an error. The coordinator must fail between etcd's commit and its commit step for this, which is a round trip and a sync.
A could record the commit with the witnesses itself. But its record could override the one that announces a new placement, so this was not tried.

## Measurements

Five nodes of one thread and three metadata members shared three cores of a busy machine, with 60,000 users, 400,000 items, a snapshot per second and 500 lookups/s. The builds ran alternately, three times each.
A lag counts from the next due cutoff, so it varies by up to a second with the moment of the fault. The builds also differ in other changes.

| The coordinator is | Before: errors; longest time without an answer | After | Largest lag before; after |
|---|---|---|---|
| Killed | 53 to 62; 0.40 to 0.44 s | 0; 0.04 to 0.05 s | 2.5 to 2.7 s; 2.4 to 2.7 s |
| Paused | 91 to 107; 0.56 to 0.62 s | 0; 0.05 to 0.07 s | 3.0 to 3.1 s; 2.5 to 3.7 s |

tests/scenarios/lookup_failover_test.cc kills or pauses the coordinator between snapshots, after the prepare step, at the commit, and after only some nodes have reported it. The clocks differ in rate by 9%.
With an ordinary read in place of the transaction, the last case fails for 4 of 8 seeds.
A first version injected stale reads throughout, and one seed took 3.6 s: each stale head restarts a candidate's wait. That test now has them only in the half second in which they could mislead a lookup.
