# Leads on sockets, and clusters under the sanitizers

| Lead | What was tried | Result |
|---|---|---|
| A model tester saw about 20 connections stay counted after TLS churn | 6,961 RESP and HTTPS connections to a node of 100 MB in 20 s, from 16 threads. They closed or reset before and inside the handshake, inside a TLS record, inside a request, with unread replies, and after `close_notify` | Not reproduced. One second later, only the connection that read the gauge was counted, and no socket was in `CLOSE_WAIT` |
| The kernel's buffers between nodes could take a node past a container's limit | 24 nodes of 100 MB in one group, at dimension 1,024. Each received a write of 10 MB at the same time, and again while one node was paused for 1 s of every 1.5 s. `ss -tmp` was sampled in a loop | Not reproduced. A node had at most 3.6 MB of input and 2.1 MB of output in the kernel, and 81 MB together with its resident set. Samples can miss a short peak, and neither a cgroup nor a slow link was used |
| Real nodes had never run under the thread sanitizer | `make sanitize-cluster`, before the [queue for large requests](../requests/large-request-starvation.md) | 321 tests passed and 11 were skipped under each of TSan and ASan with UBSan, without a report |
