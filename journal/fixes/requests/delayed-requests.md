# A paused node ran requests whose retries were acknowledged

**Found by** a model tester of the clients. A node that resumed after 12 minutes restored removed items and users. After a few seconds, it reverted the snapshot interval.

**Cause.** Nothing bounded a request's age. The node read first attempts from its socket buffers after their tokens had expired, and `KNN.ADMIN` has no token.

**Fix.** A request can wait in four places, and each has a bound.

| Place | Bound |
|---|---|
| The listen backlog | The kernel's age of the connection dates its first input |
| A socket buffer, or behind a pipelined command | `ArrivalClock` dates input by the last progress of the event loop, and `ArrivalTracker` keeps that date until the input is consumed |
| The node's queues, pacing and the sync of the segment | `RequestOrigin` is checked just before the call to the coordinator: its age, a pause, and whether the client has closed |
| The network and the coordinator's queue | The call has a deadline on the coordinator's own clock, which heartbeat replies carry. Changes of the interval are also ordered by a heartbeat that follows their arrival |

The coordinator looks up the token before it refuses a stale write, so a slow retry still gets its position.

**A gap in the first fix.** A model tester of the fix pipelined 1 MB to a paused node. The part that the full TCP window had held back arrived after the pause, and 169 of 200 writes
were applied. Nothing marks the end of such input, so a connection whose stale input could have filled the buffer now stays stale, and closes after its next refusal.

**Rejected.** A send time in the request protects no stock client. The time of the read is wrong by exactly the pause. `tcpi_last_data_recv` dates only the newest
input, so a pipeline that continues through the pause would look new. Closing all connections after a pause misses a write that waits behind `KNN.SNAPSHOT`. Refusing every write
from a half-closed connection would break `printf ... | nc`, hence the grace period.

**Why the tests missed it.** The simulation accepted any interval that had ever been sent without an acknowledgment, and no fault lasted as long as a token. It now forgets those
intervals at each acknowledgment, sends first attempts to paused nodes, and checks after each change. Without the fix, 1 of 200 seeds then failed. The fault matrix changed no setting, and paused for seconds. It now has `pause_with_request`.

**Tests.** tests/regression/test_paused_node.py, tests/scenarios/staleness_test.cc, src/server/arrival_time_test.cc and the `Dates...` cases of resp_connection_test.cc.

**Cost.** Ten timer events per second and node. A write gets `BUSY` after 45 s, and for up to 0.3 s after its node resumes from a pause of 2 s. `KNN.ADMIN` takes one more heartbeat.

**Limit.** A delay before the node's machine, as in a proxy, is invisible to a server whose clients send no time.
