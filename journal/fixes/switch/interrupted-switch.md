# An interrupted switch left both clusters on, or both off

**Found by** an independent model tester of the operator's procedures; the second case was a known issue. `set --reads on` during the pause left both clusters on. A killed tool left both off, without a problem or an alert.

**Cause.** The tool turned the target on without asking the source again, and only the tool could end the pause. It checked the pause's limit after up to 37 calls, and one of its loops had no deadline.

**Fix.** The source commits or aborts in one transaction, and the target serves only after the commit. The source ends a pause 1.5 s after its limit, and a switch after 5 s without a renewal. The target asks the source for the outcome.
A switch that cannot end is a problem and pages ([design](../../design/switch-state.md)).

**Test.** `test_set_reads_during_the_pause_leaves_only_the_source_on`, `test_the_clusters_end_a_killed_switch`, and `tests/scenarios/switch_test.cc`.

**Cost.** A rerun after a kill waits up to 5 s instead of 2. The pause has one more step, which the design's measurement could not tell from noise.
