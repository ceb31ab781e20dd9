# Redis Cluster clients

## Problem

Stock clients in cluster mode failed at `CLUSTER SLOTS`. So every language but Python needed a load balancer, and most lookups were forwarded, at about twice the CPU time.
Such a client routes by the CRC16 of the key, and only a built-in command such as `GET` has a key in all of them. So shards must be ranges of hash slots, and the reply must be one string.

## The hash

The hash runs several times per hit in a round, so formatting the ID was too slow. Times are ns per random 64-bit ID, the best of 200 or more passes on a busy Zen 5 machine.

| Option | ns | Remark |
|---|---|---|
| SplitMix64, with the shard | 1.5 | |
| Format, then a bytewise table | 78 | 25 for IDs of 8 to 10 digits |
| Seven tables of three digits | 6.3 | 14 KB |
| Five tables of four digits, and one of the digit count | 4.8 with GCC, 8.0 with Clang | The first version. A copy that differed only in its form took 3.1. The likely cause is the false dependency of `bsr`, which gives the digit count |
| The same, with branches on the magnitude | 1.6 to 2.6 | Only while the branches are predictable. IDs up to 200M would defeat the one at 10^8 |
| **Five tables of four digits, with and without leading zeros** | 3.4, and 4.2 with the shard | No branch and no digit count. 200 KB, of which IDs of one length touch at most 84 KB |

The remaining 2.7 ns do not show in a snapshot. Three alternating runs took 0.576, 0.559 and 0.579 core-seconds per snapshot with crc16, and 0.614, 0.631 and 0.664 with splitmix64.
The initial join took 19.5, 15.6 and 17.1 against 20.3, 17.2 and 17.1. Nothing explains a gain, and the machine was busy, so these count as equal.

```
snapknn bench --nodes 3 --threads-per-node 1 --users 100000 --items 300000 --inserts 5000 --user-updates 750 \
  --lookup-rate 500 --snapshots 10 --sample-size 100 --shard-hash crc16
```

## Balance

A linear hash might have favored structured IDs, but did not. With 1M IDs on 384 shards, the largest shard was 1.02 times the mean for sequential IDs, 1.03 to 1.07 for 13 strides
from 2 to 2^32, 1.06 for time-based IDs, and 1.06 for random ones.

The boundaries of the ranges mattered more. 100 nodes have 3,200 shards of 5 or 6 slots. With the obvious `slot * n / 16384`, the pattern of lengths repeats every 25 shards, and
nodes get shards round robin, so all shards of a node have one length. The table has the largest node over the mean, for 1M sequential IDs.

| Boundaries | 12 nodes | 100 nodes | 1,000 nodes |
|---|---|---|---|
| Proportional | 1.01 | 1.21 | 1.28 |
| **All long ranges together** | 1.00 | 1.01 | 1.10, of which 1.04 is the slots and the rest is sampling |

An added node takes the first shards. If those were the long ones, the 101st node would get 15% more than the mean (calculated), so the long ranges are last.
A test asserts less than 4% for 3 to 1,000 nodes, before and after an addition. Many changes of the members can still collect long ranges on one node, which costs at most one slot
per shard: 0.8% on 12 nodes and 17% on 100. Shard counts that are powers of two would avoid that, but give 1,000 nodes 4 or 5 shards each, which is 22%.

## Protocol decisions

| Decision | Reason |
|---|---|
| Backups answer `GET`, but are not listed | redis-py, ioredis and node-redis keep one role per address, and each node has both roles |
| The target of a moving shard does not redirect | Nodes apply a placement at different times. The old and the new primary would redirect to each other, and the clients give up after 16 redirects without a delay |
| A node compares endpoints, not node IDs | A restarted process has no node ID in its predecessor's placement, and would redirect to itself |
| Under `MOVED`, `CLUSTER SLOTS` names the destinations | node-redis ignores the address in `MOVED`, and asks the same node for its slots |
| IPv6 hosts have no brackets | ioredis splits the address at the last colon, and would keep them |
| `INFO` has `cluster_enabled`, and keeps `redis_mode:standalone` | redis-py 4.3 requires the first. Standalone clients behind a load balancer should see no change |
| `KNN.NODES` adds the hash only with `WITHHASH` | A program may unpack exactly three elements. Release 0.6 ignores the argument, so one request serves both releases |
| `cluster.json` gets `--shard-hash` only for a new cluster | Release 0.6 would refuse the flag after a rollback |

## Observed with the clients

The tests read 169 users per pass over TLS, on two busy cores.

| Event | Longest pass | Errors that reached the caller |
|---|---|---|
| The first node is killed | 2.9 to 3.1 s, and 3.8 s with node-redis | Connection errors from redis-py and node-redis, none from ioredis |
| A node returns, and one is added | Not measured apart | None |
| A switch and its rollback | 0.5 to 0.7 s | `TRYAGAIN` from node-redis |

redis-py 4.3.4 never recovered from the loss of its first startup node: its refresh copies a lock and raises. The kill test therefore needs a later release.
A guard against HTTP requests that start with `GET` turned out to be redundant, since the parser already refuses them.
One simulated repair took 20.5 s in place of at most 20, because its 60 IDs produced 128 segments with crc16 and 116 with splitmix64. That test keeps the older hash, and with it its workload.
