# A drained node exited as if it were joining

**Found by** a model tester of the capacity rules. A drained node of 100 MB kept forwarding requests, and exited with "cannot join" once the other nodes' data had grown.

**Cause.** The check of a new node's memory took every retired name for a new node.

**Fix.** It skips the process that was drained.

**Test.** `SegmentSafetyTest.DrainedNodeKeepsRunningWithTooLittleMemoryToJoin`.

**Cost.** None.
