# One compare-and-swap key, and leases by observation

## Problem

etcd 3.4.23 has reported bugs in exactly the features that elections usually use: revoked live leases, lost watch events and stale
linearizable reads. Lookups must never go backward, and a write through etcd takes 3 ms, more than the lookup budget.

## Decision

The engine uses one etcd feature: a transaction that compares one value. A candidate takes over after it has seen an unchanged
head for a failure timeout; a stale read only makes its compare-and-swap fail. No head value recurs, so a transaction with an
unknown outcome is sent again unchanged and recognizes its own success. The first idea, stepping down after any timeout, would
have turned each etcd leader change into a coordinator change.

For lookups, two designs were weighed:

| Design | Cost |
|---|---|
| Commit, then tell all nodes to hold lookups, then release them | Two more broadcasts, and a node that fails between them blocks all lookups for a timeout |
| A node that has prepared a snapshot asks the coordinator until it learns the outcome | One shared round trip per lookup, from the prepare step to the commit |

The second is used. The question is an early heartbeat, so the same code covers a node without a lease.

Rollback detection uses a list of coordinator terms rather than a hash chain. A node that was away holds an old link of a chain,
which nobody can check without the whole history; a term and a sequence number can be checked against a few bytes per term.

## Which node to leave out

[A simulation seed](simulation.md#a-quarantine-of-the-wrong-node) showed the coordinator quarantining two healthy nodes in turn, because it
cleared all scores after each choice. Better attribution would have fixed that seed, but one attempt often shows only one link, and nothing tells
its two ends apart. So the fix is fairness instead (`coordinator/failure_scores.cc`):

- Until a round commits, only the chosen node's score is cleared, so every suspect is chosen in turn.
- A new choice replaces the earlier ones if too few nodes would remain.
- A choice after which rounds commit keeps 3 of the 4 points. Otherwise the search would repeat whenever its quarantine ends.

Choosing the suspect with the fewest failed quarantines was rejected on paper: with two bad nodes, it would try every healthy caller first.

Seed 655 still draws the same cut, and now quarantines nodes 7, 0 and 8 within 8 s. A unit test has that sequence of links. With every lasting
fault forced to a cut of half of one node's links, seeds 0 to 1,199 pass.
