# One slow link takes the other nodes above their memory limit (open)

**Found by** a model tester of lookups.

**Symptom.** The peer port of one of four nodes of 100 MB was limited to 10 Mbit/s. Clients looked up about 180,000 users/s through the others. Every lookup succeeded, but inserts got `BUSY`
within 10 s, and `problems` did not name the slow node.

| Run of 60 s | Largest peak of a healthy node |
|---|---|
| As above | 190 MB, growing linearly |
| Three nodes, with writes | 388 MB |
| Release 0.5.0 | 232 MB |
| No limit on the link, 30 s | 76 MB |

**Cause**, by the code. A caller does not bound its outstanding batches per peer. `HedgeBatch` completes a lookup at the other copy, which frees the client's budget, and after `kAvoidanceTime` new batches
go to the slow peer again. They stay in the connection's `OutputQueue`, and `StartBatchTimeout` restarts while the peer replies to earlier ones.

**Why it is open.** It was found too late for a tested fix, and none was attempted. A fix would bound the outstanding batches per peer.

**Test.** `tests/known_issues/test_lookups_over_a_slow_link.py` is an expected failure. One of its three nodes reached 496 MB in 45 s.
