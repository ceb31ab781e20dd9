# The same rows no longer fit after a node had returned, or during an image merge

**Found by** a model tester of the capacity. After a loss and a return, `memory_capacity_used` of four nodes of 300 MB rose from 0.91 to 1.11, and stayed there. At 0.96, inserts got `BUSY` while images were merged.

**Cause.** The memory that the survivors kept and the merge's private copy counted as [overhead](../../design/memory-overhead.md) on every node. The label postings never shrank, and `label_memory_bytes` rose from 395 to 420 MB.
That gauge also counted the labels that only a merge held.

**Fix.** Neither counts any more. A table or a list of the postings shrinks once it is under 3/8 full. The first case now ends at 0.91 and 393 MB, and the second refuses no insert.

**Tests.** `ReturnedNodeTest` in `capacity_test.cc`, `MergeMemoryTest`, and `src/index/label_postings_test.cc`.

**Cost.** A merge that meets a full node is repeated a minute later. The rehashes of the postings were not timed.
