# Writes between lookups committed one at a time

**Symptom.** ioredis and Lettuce send all requests of a process over one connection. With one write per ten lookups, that connection got about a 30th of its lookup rate.

**Cause.** Only commands of one kind ran together, so each lookup waited for the commit before it, and each write for the lookups before it.

**Fix.** A read depends only on its snapshot, and a write affects only later snapshots. So a command starts once the earlier reads have chosen their snapshots.
A small lookup usually does that inside `StartLookup`. Searches, large lookups and lookups that ask the coordinator count as undecided until they complete.
Waiting for every lookup to complete was rejected on paper, since each write would still cost a round trip to a peer.

**Result.** One Python connection to 12 nodes on 5 busy cores got 447 to 553 lookups/s before, and 18,750 to 27,373 after, in three alternating runs each.

**Limit.** Replies stay in order, so a lookup's latency still includes the commit of an earlier write.

**Tests.** `OverlapsInterleavedWritesAndLookups` and `WriteWaitsOnlyUntilAnEarlierReadHasItsSnapshot`.
