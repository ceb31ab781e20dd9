# The first node of a second failure domain got every shard

**Found by** a model tester of the core.

**Symptom.** One node was added in a new zone beside 16 in another. It loaded a copy of all 512 shards, and its memory made the cluster refuse inserts.

**Cause.** With two or more domains, a shard's primary and backup had to be in different ones, whatever the loads.

**Fix.** A domain with more than half of the eligible nodes may hold both. Exactly then can separate copies not be balanced, and the loss of such a domain takes the majority anyway.
A cap on each node's copies was the alternative, but it needs an arbitrary factor, and still costs capacity.

**Test.** `PlacementTest.GivesTheFirstNodesOfANewDomainOnlyTheirShare`.

**Cost.** While such a domain is down, the other nodes cannot answer `MINSNAPSHOT` lookups of all users. Segments still go to every domain, so the disks of a small one fill first.

## The rule ignored how much room there was

A model tester of that fix killed the three nodes of one domain beside two of another. The cluster was nearly empty, yet lookups failed.

The copies are now always separate, unless the added backups would take over a tenth of a node's memory, which is the overhead that costs no capacity, or of its space for spilled rows (`DomainPolicy::ChooseSeparation`).
Unprocessed users count, so the shards move before a load arrives. They move back below a twentieth. A fixed limit on the ratio of the domains was rejected: it would fail four nodes beside one even with no data.

Tests: `DomainPolicyTest.CopiesAreSeparateWhileTheSmallerDomainHasRoom` and `test_smaller_failure_domain_has_a_copy_of_every_shard`. The nodes of the smaller domain apply more deltas, which was not measured.
