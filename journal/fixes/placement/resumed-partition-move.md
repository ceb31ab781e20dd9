# A resumed move of partitions skipped rows

## How it showed

A model tester of the engine added a fourth node during the last rounds of an initial join, without any fault. Afterwards 2 to 5% of the checked users lacked an item at
distance 0, in every later snapshot. All counts and the status looked right.

## Cause

A page is a range of positions, and a position belongs to a run of rows. The primary stored only the position. The coordinator derived the run length from the page size in
each epoch, and pages become smaller once a snapshot has lists. A move that continued in the next epoch went from runs of 34 rows to runs of 31, so the remaining positions
selected other rows. The new owner marked the partition complete after the last position, and the old one dropped its copy.

The position had a second gap. The coordinator sent "start again" only with a transfer's first page. A primary that was out of the placement at that time, and returned with its
shard intact, continued from its position in an earlier transfer. This was found by reading, and never seen on real processes.

## Fix

| Part | Change |
|---|---|
| The position | `PageCursor` holds the transfer's ID and the run length of its first page. Another ID starts at 0 |
| The kind of fault | The primary computes a row count and a checksum per partition from all rows of the shard, without the cursor. The member computes them from its indexes. A mismatch clears the partition and fails the step. The hot items get the same check |
| Lists that are stored wrong | Every user of an earlier release is searched once, before the first new snapshot |

These designs were rejected by argument:

| Option | Why not |
|---|---|
| Sum what the pages have sent | Both sides would have agreed on the skipped rows |
| Read the vectors for the checksum | Both sides would read all spilled rows in one step, which stops the rounds. The check uses the region hints instead, so it would miss a wrong hint |
| Make every user pending at the upgrade | That rewrites all lists, while the published snapshots keep the old ones. A nearly full cluster has no room for it |

So the upgrade searches users that stay ready, in the order of their IDs, and the head stores the next ID with each round. The search fetches one item more than the longest
list, and the list keeps its old bounds. A correct list then produces no edit. Only a cluster without lists, or one that has only ever had one node and one region, is exempt.
Releases 0.1.0 and 0.2.0 never resumed a move, but their clusters are searched too: the head does not keep its earlier format version.

The first checksum covered only IDs and versions, so a row with an outdated vector or bound passed. Since 0.5.0, each copy hashes a row when it stores it, and keeps 16 bits in memory:
2 bytes per index row and item, and 4 per copy of a user. 32 bits would double that, for little: a mistake in the code affects many rows, and the sum hides it only if it misses each of them.
A user's checksums are stored by row instead of in its version, which has no padding, and an aborted round then needs no further undo. No such mistake showed in the simulation.

## Why the tests missed it

| Test | Reason | Now |
|---|---|---|
| Simulation | It set both page sizes equal. Its pages had under 256 rows, so every run had one row. Its lists rarely appeared during a move | The sizes differ, a page has 4 runs, and a phase adds or removes all users during a move. With the old run length, 12 of 150 seeds fail. The first two changes alone failed none of 300 |
| Fault matrix | Its data fits into one page, and its steps start after the first lists | `tests/regression/test_resumed_move.py` adds the node on real processes: 135 of 4,000 lists were wrong on 0.3.0 |
| `PartitionTransferTest` | It resumed only with the same options, on its own model of the primary | It uses the real cursor, with other page sizes and a returning primary |

The first version of the phase started the resuming epoch with a second new node. That changes most destinations, so the move restarted instead.

The simulation, the node tests, the fault scenarios and the Python clusters fail on any mismatch. `PartitionStepsTest` and `ListExactnessTest` lose rows on purpose, and
check the repeated transfer, and the repair of wrong lists across a restart.

## Cost

The last page of a transfer visits every ID of its shards on both sides. Over 32 regions, the primary also reads their vectors again. Neither was timed. The peer protocol
changed, and the head has a new field. The first snapshot after the upgrade took this long, in one run each, on four nodes of one thread that shared a machine:

| Cluster of 0.3.0 | Time | Result |
|---|---|---|
| Damaged by the bug: 202,000 items, 32,000 users, dimension 256 | 1.2 s | Of 5,750 lists, 727 differed from brute force before, and none after |
| At 96% of its memory capacity: 110,000 items, of which 50,000 were hot, and 75,000 users | 12 s | A peak of 135 of 150 MB. The disks held 2,078 MB before and 2,064 MB after |
| The same at 105% of its disk capacity | 21 s | A peak of 137 MB. In both runs, 100 sampled lists equaled brute force |
