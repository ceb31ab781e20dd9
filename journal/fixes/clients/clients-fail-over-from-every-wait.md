# Clients fail over from every wait

**Found by** model testers of the clients and of the tools, on real clusters with one faulty node.

| Symptom | Cause | Fix |
|---|---|---|
| `take_snapshot` waited at a paused node for an hour, and `restore` without end | One attempt covered the whole wait, and a paused process's kernel answers keepalive probes | Each call blocks for half of the request timeout. The reply `snapshot n is not published` proves a working coordinator and names the cutoff, which the client then polls |
| `wait_until_visible` outlasted its timeout in an outage | Its first two calls used `retry_timeout` | One deadline for all calls and attempts, plus `lookup_timeout` |
| 200 calls with computed timeouts left 203 connections | The pool's key included the timeout | The timeout is set on the socket per command |
| Behind a load balancer, all retries reached one node that was cut off | Both clients kept the connection after `BUSY` and `TRYAGAIN` | They close it, and retry on a new one |
| A client never returned to its endpoint once all nodes of its routing table dropped packets | Exclusions expired before every entry had failed | After two nodes in a row are down, the endpoints come first, and the table is read again |
| `restore` failed at once if a later phase's first connection was refused | Each channel took that for a wrong endpoint | The channels of one job share whether any has connected |
| An abandoned request could arrive after a partition | The kernel keeps sending after `close` | `SO_LINGER` 0 |
| Behind a load balancer, a new client gave up if its first connection reached a paused node | Each endpoint got one attempt | It gets three, so an endpoint that drops packets takes three times as long to report |

Repeating `KNN.SNAPSHOT` with a short timeout was rejected, because a join of hours would collect hundreds of cutoffs. A clause that returns the cutoff without a wait would be
cleaner than reading the error's text, but is a new interface. docs/internals/protocol.md now states that text.

**Tests.** clients/python/tests/test_failover.py has one for each row but the sixth, and src/tools/client/client_test.cc for the first, fourth, sixth and last. They failed before. The C++
client's `SO_LINGER` has no test.

**Cost.** Each retry opens a connection, with a handshake under TLS. Connections end with a reset. A snapshot that takes over 15 s is noticed up to 100 ms late. The tools give up a wait
after `--retry-timeout` without a coordinator.
