# Searches wait for a faulty node

**Found by** model testers of the clients and of operations.

| Symptom | Cause | Fix |
|---|---|---|
| A search blocked for 10 s beside a paused node, which the cluster had evicted after 3 s | A call's timeout must cover a busy node's queue and scan | After 0.5 s, the caller pings the node, and gives up the call if that takes 1 s. The retry uses the newest placement |
| A node with a hung disk never answered a search | It found the home regions on the storage threads, and checked the queue's time limit only between batches | The event loop finds them, 16 at a time, and a timer checks the limit |

Cancelling the calls at a new epoch was rejected, because a cluster that cannot evict the node would still wait 10 s.

**Cost.** A ping per 0.5 s of a slow call.

**Tests.** `StallTest.EndsASearchBesideAPausedNodeWithinAboutTheFailureTimeout` and `AnswersSearchesOnANodeWithAHungDisk`; `SearchServiceTest.RefusesTheSearchesBehindABatchThatDoesNotEnd`.
