# Searches in parts started again at each snapshot

**Found by** a model tester of recent fixes. On 12 healthy nodes with a snapshot every 250 ms, pipelined `KNN.SEARCH USER` for users with 4,096 exclusions got `TRYAGAIN`.

**Cause.** [Sending a batch in parts](search-exclusion-memory.md) made it outlast the interval, and each publication discarded the finished parts too.

**Fix.** A retry keeps the replies of the finished parts and searches only the rest, within the same byte budget. The kept replies are a prefix of the batch, so snapshots still follow the order of the calls. A finished part restarts the retry timeout.

**Test.** `SearchInPartsTest` publishes snapshots during batches on simulated nodes. Two cases of `SearchServiceTest` cover the timeout and a failure after a finished part.

**Cost.** A retry reads the remaining subjects again. A batch that makes progress may retry for longer than the failure timeout.
