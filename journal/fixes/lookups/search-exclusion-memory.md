# Searches for users with many exclusions exceeded the memory limit

**Found by** a model tester of the limits. Pipelined `KNN.SEARCH USER` for users with 4,096 exclusions took 15 full nodes of 100 MB to as much as 115 MB.

**Cause.** A batch counted a user's exclusions once, but sent them to every node.

**Fix.** Once the exclusions are read, the batch is sent in parts that fit the bytes it had counted. The same load now peaks at 77 MB. Counting the limit of exclusions for every node was rejected, since it would shrink the batches of users without any.

**Test.** In `tests/regression/test_search_memory.py`, the median node grew by 304 and 224 MB in two runs before, and by 49 MB now. The bound of 133 MB lies between these.

**Cost.** Such a batch takes more round trips, and [at first started again](search-parts-restart.md) if a snapshot was published meanwhile. In one run each, the load got 14,330 answers before and 15,878 after.

**Not bounded.** A node still queues one part from each other node.
