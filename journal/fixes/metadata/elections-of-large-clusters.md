# Elections of large clusters

[The full-size run of 0.6.0](../../design/full-size-run.md) showed two faults that need hundreds of nodes. `tests/scenarios/large_election_test.cc` reproduces both on 200 simulated nodes. **Neither fix has run on separate machines.**

## All nodes read the head when the coordinator is late

A slow coordinator delays every heartbeat at once. Each node then read the head immediately and every 0.6 s, to be ready for an election. Those reads delayed the coordinator's own renewal, which ended its lease.

An election needs only one node that has seen the same head for a whole lease. So until a lease has passed since its last accepted heartbeat, a node of a cluster of P nodes reads with a probability of 32/P.
After that all nodes read, because one that has missed the announcement of a new coordinator must find it before it times out.

| 200 nodes, three seeds | Before | After |
|---|---|---|
| Reads during a pause of the coordinator of 1.5 s | 428 to 464 | 67 to 83 |
| Seconds from killing the coordinator to a snapshot | 2.71 to 2.98 | 2.78 to 2.96 |

Fixed readers, chosen by name, were rejected: they could all be in the lost failure domain.

The reads that confirm lookups are unchanged, at up to 1,000 per second in all. Fewer of them would make every lookup wait longer while the coordinator is down.
So the worst load in the first 2 s falls from about 1,750 reads per second to 1,050 on 450 nodes (arithmetic), and a longer silence costs as much as before.

## The nominated node lost the election

A resigning coordinator nominates the first member by name. All nodes read the head during a handover, so one of hundreds usually saw the resignation before the nomination arrived.
The others now wait a tenth of the failure timeout. That is also the cost if the nominated node fails. The nominated node won none of three simulated handovers before, and all three after.
