# One upgraded node stopped all others

**Found by** a model tester of the operator's tools. About 7% of the handovers went to a node of the newer release. The other nodes then exited, also after a rollback.

**Cause.** The election's transaction raised the format version, before the candidate had reached any peer.

**Fix.** The election keeps the version. A coordinator that finds an older one only renews its lease until a majority of the members has sent it a heartbeat, and resigns after
one failure timeout otherwise (`UpgradeGate`). Such a candidate also waits one failure timeout longer, so any running node of the earlier release goes first.

Calling the members before the election was rejected, because their stored addresses need not survive the restart of an upgrade.

**Test.** `AMinorityOfUpgradedNodesLeavesTheMetadataToTheEarlierRelease` in tests/scenarios/staleness_test.cc.

**With the same format.** Releases 0.4.0 and 0.5.0 differ only in the peer protocol, so the gate does not apply. Six real nodes were upgraded one at a time. Writes continued with two upgraded, stopped
with three and four, and resumed after the rollback with every item. A coordinator without a majority only said that nodes were down, because it called them only once it had an epoch. It now does so from the start of
its term, and its errors name the first cause (`ACoordinatorWithoutAMajorityNamesWhyANodeIsDown`). Every call gets the gate's reason, not only heartbeats.

**Members.** `test_one_upgraded_member_can_be_rolled_back` needs an earlier binary, and passes with 0.3.0 and 0.4.0. `test_member_keeps_the_state_and_the_files_that_release_0_3_0_reads` needs none. Both fail with a raised
version of `member.json`, and the second was also seen to fail with a raised protocol version.

**Cost.** The first election is up to 3 s later after an upgrade, and up to 1 s later after another restart of all nodes. An upgrade waits while a node of the earlier release runs.
