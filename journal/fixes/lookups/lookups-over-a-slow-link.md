# One slow link took the other nodes above their memory limit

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

**Fix.** A caller counts each peer's queries that have passed the hedge delay. Above 16,384, it prefers the other copy and sends that peer no hedged query. It still asks that peer when the other copy
fails or times out, so no lookup is refused. Avoiding a peer while any batch is overdue was rejected on paper: a busy healthy peer often has one, and its hedges would still fill the slow link.

**Test.** `tests/regression/test_lookups_over_a_slow_link.py` reached 454 MB without the fix, and passes with it. The tester's case peaks at 77 MB (one run each).

**Cost.** A hedge waits until the other copy's backlog ends, plus up to 100 ms. Throughput was not measured. `problems` still names
a slow link only once it delays a round.

**A wrong guess.** The first version never sent a skipped hedge, on the assumption that only a faulty peer has such a backlog. A model tester showed that a burst gives healthy peers one too: lookups
then waited up to 10 s for the slow link, instead of 0.3 s. Skipped hedges are now tried again every 100 ms. `test_hedges_are_sent_once_the_other_copy_catches_up` times out without that.

**Slower links.** At 1 Mbit/s or less, the batches timed out and left the count, but their requests stayed in the connection's `OutputQueue`. The same tester measured a growth of 0.4 MB/s, a third of that without the fix.
`CancelCall` now frees the requests beyond a [send window](../../design/peer-read-budgets.md). A cluster test with that workload never failed in runs of 120 and 300 s, so
`CancelledCallsFreeTheRequestsThatWaitForTheLink` replaces it.
