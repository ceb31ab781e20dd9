# One upgraded node stopped all others

**Found by** a model tester of the operator's tools. About 7% of the handovers went to a node of the newer release. The other nodes then exited, also after a rollback.

**Cause.** The election's transaction raised the format version, before the candidate had reached any peer.

**Fix.** The election keeps the version. A coordinator that finds an older one only renews its lease until a majority of the members has sent it a heartbeat, and resigns after
one failure timeout otherwise (`UpgradeGate`). Such a candidate also waits one failure timeout longer, so any running node of the earlier release goes first.

Calling the members before the election was rejected, because their stored addresses need not survive the restart of an upgrade.

**Test.** `AMinorityOfUpgradedNodesLeavesTheMetadataToTheEarlierRelease` in src/node/staleness_test.cc.

**Cost.** The first election is up to 3 s later after an upgrade, and up to 1 s later after another restart of all nodes. An upgrade waits while a node of the earlier release runs.
