# The Python client proves an outage before it reads without confirmation

## Problem

The client sent `MINSNAPSHOT`, so that its lookups continued without the metadata. A node that was cut off answered them too, [with removed items](../fixes/clients/python-lookup-on-a-cut-off-node.md).
A default lookup is safe, but such a node and a cluster without a coordinator refuse it in the same words.

## Options

| Option | Result |
|---|---|
| Only default lookups | An outage of the metadata stops all reads. Not built |
| `MINSNAPSHOT` once every known endpoint has failed | A client with one endpoint, or on the smaller side of a partition, still reads old lists without limit. Not built |
| Nodes ask their peers whether any has a coordinator | It would also be exact behind a load balancer, but needs a new message, and does nothing for clusters of earlier releases. Not built |
| A survey after two refusals | Correct, but the first lookup of an outage took 6,007, 6,011 and 6,081 ms |
| A survey after the first refusal or timeout, in which a held default lookup counts as refused (chosen) | That lookup took 2,433, 2,460 and 2,556 ms |

[Reads during an outage](../../docs/internals/python-client.md#reads-during-an-outage) has the rules. The survey first asks one node that has not failed, so a single failed node costs two more requests every 10 s.

## Measurements

Four local nodes, one client thread, k = 50 and a snapshot per second, on three cores of a machine with a load average near 90. `bench/python_lookups.py` gave the pauses above; the client of 0.7.1 never paused for over 21 ms.
Its rates varied by a factor of two between runs of either client. So the figures below come from both clients in one process, alternating every 50 lookups, in three runs of 10,000 each.

| | Client of 0.7.1 | With the survey |
|---|---|---|
| Healthy: median, µs | 170, 170, 161 | 165, 172, 163 |
| Healthy: p99, ms | 5.1, 4.8, 5.1 | 5.2, 4.9, 4.9 |
| Healthy: client's CPU time, µs | 151, 148, 140 | 149, 148, 142 |
| Without metadata: median, µs | 262, 397, 268 | 274, 407, 282 |
| Without metadata: client's CPU time, µs | 178, 203, 173 | 183, 215, 183 |

A survey of hundreds of nodes was not measured. Its interval grows by 10 ms per node.

## Wrong guesses

- Nodes were expected to refuse default lookups as soon as the metadata is gone. They hold them for up to two failure timeouts.
- A node without a coordinator refuses a default lookup before it checks the fence. So the survey needs its `MINSNAPSHOT` lookup to find one.

## Cost

Reads pause once at the start of an outage. A client that hears nothing from most nodes now fails, even if those machines are really off. For one survey interval after an outage, a node that is cut off can still answer from the outage's snapshot.

## Counting all members

The first survey [took some partitions for outages](../fixes/clients/python-partition-counted-as-outage.md). It had three wrong guesses: that the routing table has all members, that only a stopped
node refuses connections, and that a node which reads users of all shards reaches most nodes.

| Option | Result |
|---|---|
| Take the member count from `KNN.STATUS` | It needs a coordinator, so the count would date from before the failure. An idle client misses added nodes. Not built |
| Add the count to the routing table | A client without routing still knows only one node. Not built |
| A node asks the other members, and returns their count and reports (chosen) | It needs one gated method. The options above rejected it for that reason, which was a mistake |

The first lookup of an outage took 2,442, 2,428 and 2,466 ms in `bench/python_lookups.py`, as before, and 2,458 ms on nodes of 0.7.1.

Cost: each survey that finds no current node adds one request, and one call per live member. A silent member delays it by 500 ms. The client asks up to three nodes until one proves the outage.
Reads now fail if most nodes are stopped, where they used to continue, because a client cannot tell that from a firewall. Before the finalization of version 9, a client without routing
continues only in a cluster of one or two nodes. With nodes of release 0.7, a client needs all live nodes to answer.
