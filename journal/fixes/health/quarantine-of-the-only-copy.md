# A second quarantine evicted the only memory copy of a shard

An independent model tester stalled the disk of one node, and 15 s later that of another, before the new backups were loaded. The second node still had its lists in memory. It was quarantined, dropped them,
and lookups failed for up to 126 s.

`Membership::QuarantineNodes` checked the majority and the copies of segments, but not those of shards. The policy now keeps such a node until another one has loaded each of those shards and applied the placement that names it.
A hung node can block the round, and with it the epoch that would switch those copies in, so the coordinator ends the epoch once they are loaded.

With the same steps, the longest time without a lookup was 0.2 s, at one lookup per 0.1 s. The tests are the two `DeferredEvictionTest.TheOnlyCopy...` cases.

The cost is that snapshots can wait for those loads. If none of the node's shards gets a second copy for 200 failure timeouts, it is evicted after all, since it may itself block the loads. No test reaches that limit.
