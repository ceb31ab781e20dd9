# The erasure of one user filled all disks

A model tester of the storage layer deleted one user at 91% of the disk capacity, with an erase timeout of 60 s. Every disk was full with 56 of 256 shards left, and inserts and removals got `BUSY`. The upgrade from 0.2.0 did the same.

**Cause.** The pass compacted in the order of the shards' indices, which alternates between the primaries. A round's segment has all shards of one primary, so nothing was freed before the last eighth of the pass. The pass also went on
when no checkpoint had room, and nothing trimmed the replaced deltas before the next round.

**Fix.** Unless a second copy of everything fits, the pass uses the order of `coordinator/capacity/compaction_plan.cc`: next comes the shard with the most bytes in segments that a compacted shard has released. The planner adds up what a sequence
writes and frees, and starts none that does not fit. The schedule now gives only the number of due shards, and each batch is followed by a trim.

Ordering by each shard's oldest delta, as checkpoints do, was rejected. A small first round has a few shards of every primary, and would split each primary's shards into two distant groups.

**Test.** `SmallDisksErasureTest.ErasesAUserAndFreesTheSpace`, at 97% of the capacity.

**Cost.** On short disks, a batch has the shards of few primaries, so it takes longer.
