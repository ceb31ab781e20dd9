# Lookups starve the rounds and the heartbeats

**Found by** model testers of the coordinator and of client histories, on real processes without any fault.

| Symptom | Cause |
|---|---|
| On one core, saturating lookups made a round 12 to 15 times as long, and a restart 16 to 20 times | Compute threads ran at nice 10 and background threads at nice 15. Those are weights of 10% and 3% beside the event loop, or beside any other program of the same scheduling group. The yields took the same share again |
| 32 pipelining connections got a healthy node quarantined every 10 s | The coordinator's pings shared a connection with the forwarded lookups, whose queue had no bound |
| By reading: hundreds of such connections delay every timer and heartbeat | An iteration of the event loop gave each ready connection 64 KiB of commands |

A nice value had been chosen for latency, but it sets a share. Latency comes from the short time slice and the yields ([lookups.md](../../design/lookups.md)).

| Option | Verdict |
|---|---|
| Stop reading client sockets for a part of each 10 ms while a step waits | Not built. It idles the event loop of a node with spare cores, misses forwarded lookups and TLS, and does nothing about other programs |
| Raise the threads' priority while they starve | Not built. Lowering a nice value needs a privilege |
| Nice values of 1, 2 and 5. After a yield, a thread runs four times as long as the yield took | Chosen. The kernel enforces the shares against every kind of load |
| Count any reply on the lookup connection as a ping | Not built. Heartbeats also queued behind clients' `KNN.STATUS` and `KNN.CHANGES` |
| A connection of their own for heartbeats, pings and witness records | Chosen |
| `RequestScheduler`: 0.5 ms of requests per iteration, and a bound of 16,384 users in pipelined lookups | Chosen. It also covers peers' lookups, and those that one heartbeat releases |

**Result.** On a busy machine, the round took 2.3 times as long with lookups and the restart 3.2 times, and the worker threads got 33% of the core instead of 9%.
Floods of 25 s at the coordinator of four nodes then evicted no node:

| Pipelined flood | Connections | Write to visibility, s: median, worst |
|---|---|---|
| `KNN.GET` of 250 users | 400 | 0.4, 1.3 |
| The same over HTTP | 1,000 | 1.1, 4.5 |
| `KNN.SEARCH`; `KNN.CHANGES`; `KNN.EXPORT` | 200 | 0.2, 0.9; 0.5, 1.7; 0.4, 0.9 |
| `KNN.STATUS` | 2,000 | 6.7, 7.7 |

The last row showed that each status sent its own probes to etcd. Concurrent requests now share one that starts after them.

**Cost.** A node whose cores are all busy answers about a third fewer lookups at saturation, by the shares above. Each command costs a clock read, and each node has one more connection to the coordinator.
A light client waits 0.5 ms for each saturating connection of its node. The tail latency of lookups was not measured again.

**Tests.** `tests/regression/test_overload.py`, whose two quick tests failed before; `RequestSchedulerTest`; `MetadataMonitorTest.ConcurrentRequestsShareAProbeThatStartsAfterThem`.
