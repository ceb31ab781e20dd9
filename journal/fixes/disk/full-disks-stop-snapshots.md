# Full disks stopped all snapshots

A model tester of overload found this. It loaded 12 nodes to 73% of their disk capacity and expired half of the items with one request of 80 KB. The refills' deltas filled every disk, and the
round failed 33 times in two minutes. Deleting nine tenths of the users, as `problems` advised, changed nothing.

## Cause

Admission left a quarter of the live bytes for garbage and compaction, but removals pass no admission, and one snapshot can rewrite every list. A checkpoint replaced segments only two snapshots
later. So the snapshot waited for space, and the space for snapshots. A larger margin would not have helped: any number of rounds and up to 1,000 cutoffs can follow the last admitted insert, and each can rewrite all lists again.

## Options

| Option | Verdict |
|---|---|
| Count one more version of all lists | Survives one expiry, and not three in a row |
| Let the checkpoint of an unpublished round replace all older segments | Needs the least space. But a shard that is then loaded has no readable snapshot, and cannot tell the next snapshot's changed users |
| Give up the older readable snapshot | Weakens a promise in plain use |
| Let a stuck cutoff absorb later removals | Changes what an acknowledged cutoff contains |
| Bound the compacted size, admit by that bound, and compact without snapshots | Chosen. It costs only capacity and time |

## The bound

Release 0.6.0 replaced steps 1 to 3 by [budgets that the engine enforces](../../design/disk-admission.md), which take a third of the space.

Let M be the longest list: k plus two reserves of ordinary entries, and k plus a quarter of a reserve of hot ones. That is 172 for k = 50. An entry takes 16 bytes to add, and 2 to remove.

1. **A compacted user is bounded.** Without pins, three versions of a shard matter: those of the two readable snapshots, A and B, and that of the newest round, C. A compaction stores one edit per user and version
   (`engine/history/delta_merger.cc`), however many rounds lie between them. Only the first k entries of A and B can be read, so beyond those it keeps only the entries that the next version has too. Every stored entry is
   therefore among the first k of A, the first k of B, or in C. That is at most 2k + M entries, where whole lists would be 3M.
2. **The compacted cluster is bounded.** Vectors and exclusions come only from admitted writes. Let S be the stored bytes at the last admission, with the backlog's rows. Until the next admission, all shards compact to at most
   P = S + (k + M entries per user) + (8 bytes per item, for its removal).
3. **A round is bounded.** It removes at most M entries of a list. It then adds either at most M, or fewer than k and the result of one search. Call that W, for all users.
4. **A compaction needs bounded room.** A round's segment has only shards of one primary, and the merged form of a shard is no larger than what it replaces. Compacting shards that share segments one after the other
   (`coordinator/capacity/compaction_plan.cc`) therefore needs a share s of the compacted size: two nodes' shards, and at least an eighth.
5. **Admission** requires P + W + s (P + W), times the copies, plus the scratch files of such a round, to fit into 95% of the disks less one node or [domain](../placement/lost-domain-stops-inserts.md) (`Capacity::GetDiskDemand`).
6. **A round starts** only if W + s (P + W) is free (`coordinator/segments/round_space_gate.cc`).

By 3 and 6, every round fits, and leaves the room of 4. If the next round lacks its room, the old pins end and compactions run, which by 4 can finish. They need no snapshot. By 2 and 5, the round then has its room.
By induction, all pending snapshots are published. After two further snapshots, A, B and C are equal, and the checkpoints return to the live size.

The proof assumes the following. Where an assumption fails, the room for a lost node and the last 5% are the margin.

- Hits that are merged in several pages can edit one list several times in a round, so 3 is not strict for inserts near the mean of the data.
- The segments of many different placements can chain more than two nodes' shards. The planner computes the real peak, and starts no sequence that does not fit.
- In a full cluster, the backlog's limit is the last 5% of the disks. The requests that arrive just below it can exceed it by their own size.
- The [change records](change-records-fill-disks.md) stay within a budget R, which 5 includes. Their headers and padding can exceed it if there are few users.
- The free space is that of all disks together, as far as their [failure domains](../placement/small-domains-fill-first.md) allow. A [change of the domains](../placement/added-domains-stop-snapshots.md) passes admission too. A writer that finds one disk full takes another.

Above its capacity, a cluster cannot get the room of 6. It then runs its rounds anyway, lets their searches take an eighth of the free space, and compacts whenever a quarter of it is gone.

## Wrong guesses

- The first gate took the lower of the reported free space and that by the metadata. With ten rounds per heartbeat, undeleted garbage plus unreported deltas exceeded both, and 12 simulated disks refused 663 files. Subtracting the
  recently committed segments from the reports left 75, on single disks, and no round failed.
- The tests expected the gauge to return to its old value at once. The change records of 24 snapshots held it above 1 until they expired.
- Letting the hot entries count only once hot items exist would save a quarter of the room. The coordinator would then have to deny hot items to a cluster at 70%, just when a burst needs them.

## Tests

`tests/scenarios/small_disks_test.cc` runs 3, 5 and 12 simulated nodes at 97% of their capacity. Each of 16 cutoffs replaces all entries of all lists. No round may fail, the gauge must fall below 1 again, and both
readable snapshots must be exact after a restart of all nodes. Other cases restart nodes meanwhile, and add nodes to a cluster far above its capacity. `tests/regression/test_capacity_limits.py` halves the items
six times on real processes.

A cluster of 12 real nodes that 0.3.0 had left in the deadlock published again within 50 s of the upgrade, with unchanged limits, in one run. Where the old and the new lists together exceed the disks, no order of
compactions helps, since both must be durable before the publication. `tests/compatibility/stored_full_disks.py` opens such a cluster of 0.3.0, and checks that the status names a higher `--disk-limit` and that this works.

`SmallDisksRandomTest` draws the node count, the failure domains, the fill and a history with a lost node or domain. In 300 seeds, every snapshot was published. One compaction needed a retry, and twice a coordinator's own disk was full.

## Cost

With 64 dimensions and k = 50 on 16 or more nodes, a user takes 33 KB of capacity instead of 6 KB, and up to 28 KB more for scratch files. An item takes 3% more. The tester's cluster needs disks of 270 MB instead of 52 MB for the same
73%. By the model, 300M users and 2B items need 22 TB, and used to fit into 8.4 TB. The disks are not fuller than before: the room is only kept free.

A round may wait for compactions, which run on one primary after the other. After a shard is loaded from a compaction, `KNN.USER` can show a shorter reserve for the newest snapshot.
