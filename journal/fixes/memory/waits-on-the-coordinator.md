# Waiting clients took the coordinator far above its memory limit

**Found by** a model tester of the write path. Clients that gave up on `KNN.INFO POSITION` took the coordinator to 473 of 200 MB, and 22,000 open waits to 1,651 of 100 MB.

**Cause.** Each wait was a call at the coordinator, which no budget counted and which outlived its client. Paced writes and all other forwarded requests also had one call each.

**Fix.** A node has one poll at the coordinator for all its waits (`node/record_waiter.h`), and a bounded number of calls of each other kind (`node/call_limiter.h`). The remaining requests wait on their own node,
whose front end counts them. A queued write is dropped once its client has left. The coordinator now peaks at 41 and 38 MB in the two cases, and all 22,000 waits get their record.

A budget on the coordinator was rejected, since it would have to refuse waits for which the nodes have room. The pacer has no way to shorten the wait of a write that has already queued on its node. So the node
answers `BUSY` after 20 s in all, and gives a later admission of that call to its next writes.

**Tests.** `test_waits_for_a_position_take_no_memory_of_the_coordinator` fails on 0.7.1, where 4,500 waits add 23 MB. `RecordWaiterTest`, `CallLimiterTest` and `PacedWriteMemoryTest` cover the parts.

**Cost.** A wait for a position that is already published may take two calls instead of one. Above 256 nodes, a node has one admission call per kind at a time. Neither was timed.
