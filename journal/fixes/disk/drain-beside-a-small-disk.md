# A drain beside a quarantined small disk stopped inserts

**Found by** a model tester of the operator's procedures. One of four nodes was quarantined for its small disk, and the drain of another was accepted. Inserts then got `BUSY`.

**Cause.** The check counted only the two remaining live disks. Three copies also needed the small one.

**Fix.** If fewer live nodes than copies would remain, the disks are checked again with the last reported limits of the absent members. Refusing every such drain was rejected, because one beside a restarting node works.

**Test.** `UndersizedDiskTest.DrainThatWouldNeedItIsRefused` fails without the fix.

**Limit.** A coordinator does not know the limit of a member that has been down for its whole term. [`undrain`](../placement/stalled-drain.md) then reverts the drain.

**Cost.** Not measured.
