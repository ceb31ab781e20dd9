# Lowering the failure timeout evicted a healthy node

**Found by** a model tester of the operator's procedures, in a rolling restart from 30 s to 3 s.

**Cause.** The node sent heartbeats at the coordinator's interval of 3 s, but reported missing replies after its own timeout of 3 s. The coordinator ignores such heartbeats.

**Fix.** Replies count as missing only after five of the coordinator's intervals, if that is longer.

**Test.** `ANodeWithAShorterFailureTimeoutStaysLive` in tests/scenarios/staleness_test.cc.

**Cost.** None with equal settings.
