# A backup lost its lease during a failover

**Found by** a model tester of the clients.

**Symptom.** A backup that was cut off from 5 consecutive endpoints of 11 failed with `snapshot 1 is no longer retained`. `export` and `verify` share the code.

**Cause.** A call that reached its deadline left the channel at the failed endpoint, and the renewal then waited for its period. It passed one endpoint per 9 s, and a lease lasts 30 s.

**Fix.** A failed call advances the endpoint, unless the node replied `BUSY`: the status request that follows such a write must reach a working node. That alone
passes one endpoint per 3 s, which a failure domain of ten nodes would outlast. So a failed renewal is sent to up to 16 ranges of the endpoints at once, and repeats without a pause after a timeout.

**Tests.** `SnapshotLeaseTest.ReachesTheLastEndpointIfAllOthersAreSilent` and `ClientTest.CallAfterAFailedCallUsesTheNextEndpointUnlessTheNodeWasBusy`.

**Cost.** After a failed renewal, a tool has up to 16 more connections, and as many threads during the attempt.
