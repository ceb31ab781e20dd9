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
