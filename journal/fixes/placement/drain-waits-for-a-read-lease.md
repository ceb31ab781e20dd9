# A drain delays one snapshot by a read lease

**Found by** a model that followed the operator's manual on loopback. With a snapshot per second, each of five drains made one snapshot 1.2 to 1.8 s late. `snapknn history` named the cause: "the read leases of failed nodes".

**Cause.** A draining node renewed its lease until the epoch that retired it. A process outside the placement prepares no snapshot, so the next one had to wait for that lease. A stopping node gives its lease up, but a drained one does not know when it will leave.

**Fix.** The coordinator grants no lease to a draining node that owns no rows, and retires it only once the last one has ended. The rounds continue meanwhile.

**Safety.** The publication still waits for the lease of every evicted process, and that code is unchanged. The fix only withholds leases and delays an epoch. A node without a lease confirms each default lookup with the coordinator, so it returns no older snapshot.

| Option that was not built | Drawback |
|---|---|
| No lease from the start of the drain | For the hours of a large drain, every lookup of the node's shards would need the coordinator |
| The node releases its lease, as in a stop | It needs a new field, and an undrain would have to take the promise back |

The drain itself can take up to 2.2 s longer.

**Test.** `EvacuationTest.DrainDelaysNoSnapshot` fails on all its seeds without the fix. It also checks that the node answers from the newest snapshot while it has no lease.

On a local cluster with a snapshot per second, four drains in a row then had a largest lag of 137 ms (one run).
