# The retry of a pipeline undid its removals

An independent model tester of the core pipelined 4,000 inserts and then their removals, each with a token, and killed the coordinator. 125 inserts got `BUSY` and everything after them succeeded.
The resent pipeline then applied those inserts after their removals. When redis-py resent by itself, the application saw 8,000 positions and no error, and up to 210 removed items were served.

**Cause.** A batch, or one write of it, failed without any effect on the later writes of its connection.

**Fix.** A write that names an ID of an earlier failed write of its connection is refused too. The node checks that just before the commit, when all earlier batches have their replies. Within one batch it marks the dependent writes,
and the coordinator refuses those after any `BUSY`.

| Option | Why not |
|---|---|
| Refuse every later write, or close the connection | On a shared connection to a full cluster, removals would starve behind the inserts |
| Start a write only after the earlier ones of its IDs have finished | A pipeline with a busy key would take one commit per write |

The node cannot see when the client has read a failure. It takes the retry of a failed write as proof, and otherwise 1 s of silence or 45 s.

**Test.** `WritePipelineTest` and `tests/server/test_pipeline_order.py`.

An independent model tester broke the first version in four ways. A retry in the middle of a pipeline also dropped that pipeline's own failures, so it now drops only those before the last pause. A write that occurred twice in the pipeline counted as the retry, so a retry now needs a pause or 1 s.
Later writes of a failed `SOURCE` got `CONFLICT`, which recorded nothing, so the name is a key too. And with at most 3,584 keys of 32 bits, a removal of 16,000 IDs starved behind one insert on a full cluster.

**Cost.** 8 bytes per ID of a write in progress, and about 9 to 20 per failed ID, up to 100,000 each. Both count toward the node's client buffers. A coordinator of release 0.7 ignores the marks within a batch.

**What remains.** A connection counts as pipelining only once two of its commands have overlapped. If its very first write fails before the second has arrived, the second is applied.
A duplicate that arrives over 1 s after the failure, in a pipeline that is still being sent, counts as a retry.
