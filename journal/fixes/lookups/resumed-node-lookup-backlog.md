# A resumed node answered its lookup backlog above the memory limit

**Found by** a model tester, on real processes.

**Symptom.** One of four nodes of 100 MB was paused for 2.5 s, while clients sent lookups of 2,000 users at k = 256 to the others. After it resumed, its peak resident set was 399 and 417 MB in two runs.

**Cause.** A node hedges a lookup at the other copy, and tries the slow peer again 100 ms later. So the callers' limits do not bound the batches in a paused node's sockets.
A query of 27 bytes has a reply of up to 4 KB. `ListFetcher::ServePeer` started all batches, and bounded neither the reads of spilled lists nor the unsent replies.

**Rejected designs.** A refusal above a budget would fail lookups in a healthy cluster, since both copies are busy at once. With one queue per node, a paused caller's unsent replies would block the lookups of all other callers.

**Fix.** `net::ReplyLimiter` queues the `kLookup` requests of each connection while the estimated replies of the running ones and the unsent replies total a 32nd of the limit. A connection with less than 64 KiB of them
always starts its next request. The bound is therefore that share, plus 64 KiB and one batch of at most 4.2 MB per peer. Other methods bypass the queue.
A request gets `BUSY` only if it has waited for a failure timeout while the queues exceed 1 MiB, which bounds the queues.

**Other peer requests,** by reading the code. Searches and inspections are not hedged. A node runs one batch of searches at a time, and repeats it only after a failure. An inspection returns one vector, and a connection runs one at a time.
They stay outside the limiter. The known issue about searches for users with very many exclusions remains.

**Tests.** `test_resumed_node_answers_its_lookup_backlog_within_the_limit` measured 239 and 277 MB without the fix, and 81 to 86 MB with it. Its first version had 2,000 users instead of 20,000, and passed without the fix.
The original case now peaks at 82 MB. `TcpTransportTest` covers the queues and the refusal. 32 connections with mixed pipelines of lookups got no error in 12 s, with and without pauses.

**Cost.** While reads from a hung disk fill the share, the node also delays forwarded lookups of resident lists, and the other copy answers them. The effect on throughput was not benchmarked.
