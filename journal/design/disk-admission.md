# Admission by the lists' budgets

Release 0.5.1 [reserved](../fixes/disk/full-disks-stop-snapshots.md) 80 KB of disk space per user with its 6.7 items, of which live rows take 16.5 KB. It refused one node with 1M users and 1M items below 50 GB,
although that node used 2 GB. Admission now reserves only the [budgets](list-budgets.md) that the engine enforces. All sizes here are arithmetic, per user, for 64 dimensions, k = 50, 2.1 copies of a ball and 32 nodes of 4 GiB.

| Change, each by itself on top of the previous ones | Bytes left |
|---|---|
| Release 0.5.1 | 80,000 |
| [Change records as bitmaps](change-record-bitmaps.md), at 96 bytes per copy | 74,100 |
| The entry budget and the delta quota | 30,100 |
| A compaction step of two nodes' shards down to a 16th, instead of an eighth | 29,100 |
| Obsolete rows share the room that the lists may grow into | 27,800 |

Two options would go lower, and were not built. An erasure code for checkpoints gives 18 KB, but needs nine nodes and does not survive one of three domains. Two durable copies of the lists give 15 KB, but two lost disks would then lose a readable snapshot.

## Grants

The smallest budgets are E = 166 entries and Q = 128 bytes. With those, the searches of all users take 25 rounds, and a snapshot that changes most lists resets users. So each round gets the largest budgets whose
extra room is within a quarter of the headroom (`Capacity::GrantListBudgets`). On roomy disks, no list reaches them.

- Admission leaves that room to the round until its commit. A write that needs it gets `BUSY`, and the next grant leaves room for its retry. The gauge omits grants, so it does not jump with every round.
- The head stores the entry count. Entries above E count as used. The grant ignores them, since it would otherwise add a quarter of the remaining headroom in every round.
- As inserts take the headroom, the grant falls, and the next round truncates the longest lists. That is an edit of at most 49 bytes per user, and needs no search. The surplus is then garbage, which counts as used until it is compacted.

## Proof

Let V be the stored vectors and exclusions at the last admission, with the backlog's. Only admitted writes raise V. Let s be the compaction step.

1. **The compacted cluster is bounded.** A compaction keeps the current entries, and the first k of the two readable snapshots. After every round these are at most the granted budget. So all shards compact to at most
   P = V + 16 max(E, the stored entries) + 290 bytes per user. Only a grant raises the stored entries above E, and admission has left room for it.
2. **A round is bounded.** It writes at most W = Q + 49 bytes per user, one whole list per shard, and 8 bytes per removed item, beside the rows of V. A grant raises Q only if that round's room is free already.
3. **A compaction needs** s (P + W), [as before](../fixes/disk/full-disks-stop-snapshots.md#the-bound).
4. **The scratch files are bounded between rounds.** Above the entry budget, each copy of a shard cuts the rows of the two readable snapshots to k entries. Admission reserves those, the current list, the round's deltas, and 3Q for its hits and new rows.
5. **Admission** requires (1 + s)(P + W) times the copies, the change records and the room of 4 to fit into 95% of the disks that remain after a loss.
6. **A round starts** only if W, the room of a compaction and the rest of 4 are free. By 3, compactions can finish without a snapshot, and by 1 and 5 the next round then has its room.
7. **A round's new rows fit.** An edit of 15 bytes can copy a whole row, and a backup may copy where its primary edits in place. So no meter on the primary bounds them, and they can exceed the 3Q of 4. They are at most one copy of the current lists.
   If a round fails and that copy exceeds the free space, its retry gets a quota q at which q / 15 of the longest lists fit, and truncates nothing. The other affected users become pending, which adds no row.
8. **Every cutoff is published.** Each round consumes log, or searches at least one pending user of each shard that has one, since a quota is rounded up to a whole list. Only consumed log makes users pending, and a cutoff has finitely much.

A removal raises neither P nor W, so none is refused. No budget changes the number of copies, so two lost disks lose nothing. After two further snapshots, the checkpoints return to the live size.

The assumptions of the earlier bound on placements, the backlog and unequal disks still apply, but pages of hits no longer break it. These are new, and the room for a lost node and the last 5% are their margin:

- Step 4 counts current lists of k + reserve entries, plus the stored surplus. If all lists have the longest ordinary length while both readable snapshots keep rows of their own, the scratch files take 1 KB more.
- A deleted user keeps up to 2k entries outside the budget for two snapshots.
- A cluster of an earlier release may hold lists above the budget. Its first round truncates them, and until then only the measured usage shows them.

## What a round near the capacity costs

Reserving both rows of an edited list for all users would remove step 7, at 4.5 KB more. Metering the copied rows would not, because of the backups.

The first version let early compactions start when the next round's quota lacked room. A snapshot that replaces all lists takes many rounds without a pause, so up to 17 of them waited for space in `tests/scenarios/early_compaction_test.cc`.
Those compactions now start when the lists' whole growth lacks room, that of pending users included, and no round waits.

The delay for change records had a cap of 11 s, which relied on 2 KB per user. It is now at most the retention period.

## Measured

`snapknn bench --scaled 0.0002 --nodes 4 --scenario steady,viral,edge,sparse` ran with disks of 620 MB, at about 91% of the capacity before the burst, and of 20 GB, alternately and three times each. The machine was heavily loaded.
No stage searched more users on the small disks. A steady snapshot took 0.095 to 0.116 core-seconds there, and 0.093 to 0.108 on the large ones. The burst took a second round, and 1.9 to 2.2 core-seconds instead of 1.7.

Fuller disks showed two older faults:

- After the burst, every snapshot on the small disks took 2 to 5 times the CPU time. Checkpoints that replace nothing yet counted as garbage, so each batch made the next one due. They no longer count, which lowered the last stage from 0.45 to 0.55 core-seconds to 0.15 to 0.33. The large disks take 0.07 to 0.10, because they defer those checkpoints.
- Single disks now reach their limit in the seeded storms, and one then held 32 KB more. The likely cause is the extent blocks of its scratch file, which the quota cannot count. It now leaves a 256th of the limit to them.

## Tests

`tests/scenarios/small_disks_test.cc` runs 3, 5 and 12 simulated nodes at 97% of the new capacity, and asserts that share. Its probes show that rounds get the smallest budgets and reach both.
`capacity_test.cc` checks the sizes above, the grants, and step 7's quota. No test fills a scratch disk by step 7's rows.
