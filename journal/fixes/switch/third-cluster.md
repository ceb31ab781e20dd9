# A switch ignored a third cluster

**Found by** an independent model tester of the operator's procedures. After switches from A to B and from B to C, repeating the first one turned B on beside C, and a reader's numbers fell. A switch from A to C exited 0 and moved nobody.

**Cause.** Only the tool checked for a third cluster, only on the source, and only after it had tested for completion. No cluster knew where its readers were.

**Fix.** A source stores the ID of the switch that took its readers, and refuses to begin another. Those IDs travel with the readers, and a former source accepts readers only from a cluster that has its ID ([design](../../design/switch-state.md)).

**Test.** `test_only_the_cluster_with_the_readers_passes_them_on`, and `tests/scenarios/switch_test.cc`.

**Cost.** A switch needs cluster version 9.
