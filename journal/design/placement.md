# Placement: what moves when nodes come and go

## Problem

On 38 machines at a tenth of the full size, one lost machine started a replan that set out to move 1,179 of 1,216 shards. It was 62% done
after 6 minutes. Any change of the live nodes got new regions, because a plan's owners were `nodes[shard % size]`, and each node was in
exactly one group. Three mechanisms covered the time until then: temporary owners, a count of pending transfers, and the move to the new plan.

In the same run, the free space ranged from 2.4 to 10.7 of 24 GB per machine.

## Owners of partitions

| Representation | Result |
|---|---|
| A table of every (region, shard) | Not built: 1.5M entries on 1,000 nodes, above etcd's request limit, and sent to every node in each epoch |
| Rendezvous hashing with weights | Not built: it needs no history, but 384 shards on 4 members give 96 ± 8.5 each, and a step lasts as long as its slowest member |
| Move one whole node from another group into the gap | Not built: with groups of 2, some group is left with one node at twice the load |
| **Runs of shards in a fixed order** | Chosen: exact balance, and a few entries per node |

The order is (shard % planned group size, Fibonacci hash of the quotient). A new plan therefore has the old owners, `shard % size`, and a member
still sends its hits to few primaries. Plain index order would have given a replan's first epochs to one member of each group.

One balancer (`coordinator/placement/partition_owners.cc`) works on counts per (region, node), and only the net changes become moves.

- A lost share goes to the group's other members, and to *guests* from other groups until they can take it at 1.075 times the mean load.
  The temporary owners were 32 nodes, which broke the fan-out bound on any cluster below 650 nodes. Now 6 of 11 and 9 of 37 nodes rebuild a share, so each
  receives more. That is the price of the bound.
- With relays a guest costs two deliveries, because its relay group is another one.
- Live owners give up partitions only beyond 10% from the mean. A guest leaves a group entirely when it can, so a returning node restores the original groups.

**A wrong guess:** that an added node always finds a group with room. In random histories at 12 and 38 nodes, guests had filled all groups to the bound, and 5 added nodes got
nothing. A node may now replace a guest, which then takes load from its own group.

200 random losses, returns, drains and additions, within a sixth of the node count (`partition_owners_test.cc`). None called for new regions.

| Nodes | Regions | Moved / the node's share: mean, largest | Largest load / mean | Group memberships at the end | Runs at the end |
|---|---|---|---|---|---|
| 4 | 2 | 1.05, 1.32 | 1.09 | 4 | 9 |
| 4 | 4 | 1.05, 1.26 | 1.09 | 8 | 9 |
| 12 | 3 | 1.19, 2.02 | 1.18 | 18 | 56 |
| 12 | 12 | 1.06, 1.44 | 1.10 | 31 | 53 |
| 38 | 6 | 1.15, 2.11 | 1.10 | 56 | 320 |
| 38 | 19 | 1.06, 1.76 | 1.10 | 81 | 221 |
| 38 | 38 | 1.04, 2.15 | 1.10 | 109 | 220 |
| 384 | 20 | 1.01, 1.51 | 1.10 | 390 | 2,067 |
| 384 | 170 | 1.00, 1.09 | 1.07 | 473 | 641 |
| 384 | 384 | 1.00, 1.07 | 1.08 | 514 | 589 |

Loads are the planner's: a partition weighs its group's planned size. A region that is heavier than planned stays so on its new owners.

## Shards

The same kind of history showed that `AssignShards` loaded up to 2.7 times a node's copies on 38 nodes. It went through the shards once, and took a copy from any node that had two more than the
emptiest, which then got others in return. A promoted backup on a busy node also caused three loads: a new backup, and both parts of another shard. It now places the lost copies first, and then takes
only from nodes above the mean. If the promoted node has too many primaries, the shard's new copy becomes the primary. The two changes were not measured apart.

| Nodes, 60 changes | Loads of users / the node's copies, before: mean, largest | After | Loads of items, after |
|---|---|---|---|
| 4 | 1.01, 1.52 | 0.90, 1.09 | 0.93, 1.33 |
| 12 | 1.37, 1.94 | 1.00, 1.25 | 1.05, 1.39 |
| 38 | largest at least 2.6 | 0.99, 1.06 | 1.02, 1.28 |
| 384 | | 1.00, 1.20 | 0.99, 1.20 |

The items' figure counts final primaries. A promoted backup that hands over its role loads the items once more.

## Segments by free space

A segment went to its writer and to two random ones of the writer's 8 successors, and a repair to a random node. Nothing looked at a disk. The first guess was that
hedged writes left fourth copies on the fast nodes. Counting the files of 24 local nodes showed none. The segments' bytes on the fullest node over the mean were:

| Phase, `separated`, scaled 0.001 and 0.002 | Skew | Least and most MB |
|---|---|---|
| Item load | 1.36, 1.44 | 66 to 112, 37 to 89 |
| After the initial join | 1.14 | 133 to 173 |
| Turnover, while the garbage grows | 1.31 | 160 to 276 |
| Just before the checkpoints | 1.08 | 392 to 461 |
| While checkpoints free the deltas | 1.32 | 197 to 409 |

So the skew is not a constant bias. It rises whenever few nodes write: those that a loader is connected to keep a copy of the whole log, and checkpoints go through the shards
a few primaries at a time, so some nodes hold their old deltas and their new checkpoints while others hold only one of the two. These two causes are inferred from the
phases; they were not switched off one by one. Spilled rows add to it, with a skew of their own of 1.03 to 1.28.

The code showed a further cause, which these runs did not have. Successors went by node ID, and a copy goes to the first candidate in another failure domain. If racks have consecutive IDs, all nodes of a
rack therefore sent their copies to the first nodes of the next two racks. The ring now interleaves the domains (`segments/copy_ring.cc`).

| Option | Result |
|---|---|
| Each write's reply carries the receiver's fill | Not built: a skipped node sends no replies, and a node may write only once in several seconds |
| Choose among all nodes by fill | Not built: every node would connect to every other, and any three lost nodes would lose data |
| **The coordinator names the full nodes, and writers skip them among 16 successors** | Chosen |
| The same without moves | Not enough: a fifth node leaves the other four at 1.25 times the mean until their data turns over |

A move deletes a copy, which nothing else does to a live segment. It is tied to the copy that it has just made, and never to a count of surplus copies, so an outdated inventory
or a deposed coordinator cannot lower the count step by step. A returning node's fourth copies therefore stay until their segments are obsolete.

With the scenarios `add-node`, `drain-node` and `lose-node`, 100,000 users and 1M items, the disks' skew afterwards was 1.18, 1.14 and 1.00 on 4 nodes, and 1.11, 1.10 and 1.10 on 12. On 38 nodes it was 1.24, 1.20 and 1.17:
those disks held 26 MB, and a disk counted as full only from 8 MiB above its share. With a minimum of 2 MiB, it was 1.12, 1.07 and 1.12. In a scheduled run on 8 nodes with a killed, a drained and two started nodes, the skew was 1.24 to 1.50 without these rules
and 1.03 to 1.18 with them.

An empty disk gets every repair until it has caught up, one segment at a time, so that repair is slower than one spread over all nodes. A target whose copy fails comes last in the next pass.
