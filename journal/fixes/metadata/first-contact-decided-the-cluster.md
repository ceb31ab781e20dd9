# One stale address decided a new node's cluster

## How it showed

An independent model tester of the write path gave the address of one of three members to another cluster. A new node joined that cluster, and acknowledged a takedown there.

## Cause

A node bound itself to the first head that it read. By the same mistake, a restarted node exited if its first read was foreign, a new cluster could be created in another empty etcd, and an empty member
rejoined any peer that served.

## Fix

`EtcdStore::ReadHead` accepts one member's answer only if it has the head of the node's own cluster. Any other answer, also an empty one, needs a majority of the addresses with the same cluster and the same etcd.
The transaction that creates a cluster goes only to a member of that majority. An empty member rejoins only once a majority of `--members` names one cluster.

Requiring the majority for every read would have stopped nodes that reach one member, and doubled the reads of an election.

## Tests

`test_majority_of_the_addresses_decides_the_cluster_of_a_node` and `test_empty_member_joins_only_the_cluster_of_a_majority`. Five tests started an empty node with one working address of two,
and now create its cluster through that address first.

## Cost

A node with an empty directory waits until it reaches a majority of the addresses, and reads from that many.
