# A loaded shard kept every version between two snapshots

**Found by** an independent model tester. After 60 rounds between two snapshots, a restarted node reached 164 of 100 MB, and all inserts got `BUSY`.

**Cause.** The loader marked each round up to the newest snapshot as published, so no undo log was merged and no replaced row freed. A loading copy also had no entry budget, so it kept whole retired lists
that the original had cut to k entries.

**Fix.** Each delta is applied against the snapshot that precedes it, as in its round. A load uses the smallest entry budget.

**Result.** The restarted node peaked at 74 MB, like its peers, and the insert was accepted.

**Test.** `ShardLoaderTest` compares a loaded copy with the one that ran the rounds.

**Cost.** No capacity. A load repeats the merges of those rounds, each of which is one pass over the shard's users. That was not timed.
