# Lookups never returned to the read lease

At [full size](../../design/full-size-run.md), a lookup of a resident list took 65 ms over a node's own loopback, where `PING` took 0.15 ms. The coordinator received 19,200 packets per second, against about 700 heartbeats that were due.

Between the prepare step and the commit, a node must ask the coordinator before it answers a default lookup. Later lookups must not overtake a waiting one, so they waited too, and each asked the coordinator in turn.
The queue emptied only if no lookup arrived for a whole round trip. With 950 lookups per second and node, that was rare at 3 ms, and the resulting heartbeats of all nodes raised the round trip to 20 ms or more, at which it never happened.

No local run had shown it, because a round trip on loopback is shorter than the gap between lookups. The tenth size had a median of 4 to 13 ms and a p99 of 41 to 71 ms, probably for the same reason.

| Wrong guess | What refuted it |
|---|---|
| The compute thread delays the event loop on one core | Four local nodes, each pinned to one core, had a median of 0.21 to 0.29 ms and a p99 of 1.6 to 6.1 ms on a busy machine |
| The network's own tail | A refused TCP connection, which only kernels handle, had a p99 of 10 to 24 ms. That explains the tail, but not a median of 41 ms |
| Spilled lists | One user's list was as slow as random ones |

A lookup that the node could answer now waits only for those ahead of it, and asks nobody (`node/lookup/lookup_service.cc`). The same holds for lookups that name a snapshot.
`tests/scenarios/lookup_convoy_test.cc` sends about 50 lookups per round trip across a publication, and checks the order of the answers. Five of its six cases fail without the fix.

A restart of that cluster would have taken several minutes of a limited run. So the comparison that made later lookups wait was disabled in the memory of the running processes. That has the same effect on the coordinator,
but lets a lookup overtake a waiting one. **The fix itself has not run on those machines.**

| Serial probes beside 400,000 lookups per second, median and p99 in ms | Before | With the comparison disabled |
|---|---|---|
| `KNN.GET` of random users from another machine | 42; 174 | 1.8; 17 |
| `PING` from that machine | 1.6; 17 | 1.7; 12 |
| `KNN.GET` of one user over the node's loopback | 65; 194 | 0.20; 4.1 |
| Packets per second to the coordinator's peer port | 19,200 | 807 |

Each column is from one probe of 30 to 45 s. The second one overlapped a rebuild of partitions.
