# A quarantined node failed lookups

**Found by** a model tester that checked clients' histories against the promises.

**Symptom.** A node that was quarantined from its start answered every lookup with `TRYAGAIN`. One that was quarantined later failed more lookups with each restart of a peer.

**Cause.** As for [the writes on drained nodes](writes-on-drained-nodes.md): only live nodes were sent a placement.

**Fix.** A heartbeat states the node's epoch. If the node is outside a newer placement, the reply has that placement and the locations of its region maps. The engine ends its
epoch, drops its shards and partitions, and routes lookups, searches and writes by the new placement. The reply is the only channel that works, because the cause of
a quarantine is often that no call reaches the node. Live nodes still get placements by the configure step, which relays spread over a large cluster.

**Tests.** `ExcludedNodeTest.ServesClientsWithoutHavingJoined` and `ServesClientsAfterTheOtherNodesRestart`.

**Cost.** The coordinator sends one placement per epoch to each excluded node.
