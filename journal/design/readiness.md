# Readiness, and the state of the metadata members

## The problem

`/readyz` passed if the node held a read lease and had applied one placement. That was wrong in both directions.

- **Too early.** A node that returns takes its shards over several epochs, and it had a lease after the first. Each of those epochs
  moves one copy of some shards, so these have one copy in memory until it ends. A rolling update that stopped the next node then
  failed 112 of 261 lookups (4 nodes, 150,000 users of dimension 128). `minReadySeconds: 30` in the manifest was meant to cover
  this, but a StatefulSet with `podManagementPolicy: Parallel` ignores it, and so does an eviction.
- **Too strict.** Leases end without a metadata quorum, so the Service lost every endpoint in the one outage for which
  `MINSNAPSHOT` lookups exist.

A dead metadata member showed nowhere, so the documented health check passed, and the rolling restart stopped a second member.

## When a process first becomes ready

| Option | Result |
|---|---|
| The node sees no pending transfers in its own placement | Not built. It does not know whether the other nodes have loaded their copies, or whether another balancing epoch follows |
| The node polls the status | Not built. A status has an entry per node, so a start of P nodes would cost P^2 entries per poll |
| The coordinator remembers the newest epoch that completed with nothing left to copy, and each heartbeat reply says whether that epoch lists the process | Chosen. It costs one hash lookup per heartbeat |

The coordinator keeps that epoch rather than a flag for the current one, because the epochs of a replan follow each other faster than
heartbeats. Readiness does not wait for under-replicated segments: after a restart of all pods on full disks, or with one of three
nodes gone, no pod would ever be ready, and clients could not even remove items.

The same rolling update now failed 0 of 218, 275 and 249 lookups. In the simulated cluster, the old rule failed lookups on 6 of 6
seeds, and the new one on 0 of 120, with default and `MINSNAPSHOT` lookups.

I also made the status show `joining` until that epoch. A slow node whose quarantine had ended then took 21 to 28 s instead of under 6 s to
show as `live`, although it already took part. I reverted that, and the documented restart waits for `/readyz` instead.

## When it stays ready

With a lease, the node is ready. Without one, no local state says whether lookups work, since it depends on which peers are
reachable. "Ready for good" would keep an isolated node in the Service. So the node tries 512 lookups.

- The probe runs on request, not periodically. Otherwise every failover would make each node connect to hundreds of peers.
- Three quarters must succeed. Requiring all would remove every node for one unavailable shard. A node that reaches half of the nodes
  finds a copy of at least 3/4 of the shards on average, and one that is alone among three finds 2/3.
- A node that the coordinator has left out of the placement is not ready, even if its lookups work for now. It gets no later
  placements, so it does not learn where shards move.

## Metadata members

A periodic probe by the coordinator was the first idea. Its result may predate a restart, so a script that restarts a member and then
checks the status would see the old process as live. The node that answers the client therefore probes each member after the request.
Only failures are cached, for 3 s, so that a frozen member delays one request by a second rather than every request.

The probes made every status several milliseconds slower, and the project's clients read one for each connection and twice per second while they write. The fault tests,
which poll it to catch a short phase, timed out in at least 5 of 83 scenarios. These callers now send `KNN.STATUS NOPROBE`.

A linearizable read is not enough for `live`. A member that rejoins is promoted before its previous voter is removed, and in between
three members need three of four votes. So the probe also checks that the member has no retired voter.

## A full cluster

A write is refused if it does not fit, which can happen below a used share of 1. So a refusal also counts as a problem, for
30 s or until a write that adds data is accepted.
