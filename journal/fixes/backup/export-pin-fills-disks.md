# A slow backup stopped all snapshots

A model tester of the operator's tools ran a backup through a slow proxy, on four nodes at 56% of their disk capacity. Expiries filled the disks in 95 s, and snapshots did not resume after the backup had ended.

**Cause.** An export's pin kept all deltas since its snapshot, however full the disks were. No capacity model can cover that, since a pin has no bound. The rest was the [deadlock of full disks](../disk/full-disks-stop-snapshots.md).

**Fix.** The pinned segments count as usage, so inserts get `BUSY` first, as before. Once a round lacks its room, the pins before the readable snapshots end, those of shard loads included. The export gets `GONE` with the cause and
the remedy. Ending the pin as soon as the cluster is full was rejected: it would fail backups that only delay inserts.

**Test.** `SmallDisksTest.EndsAnExportBeforeSnapshotsStop`.

**Cost.** A long backup of a nearly full cluster can fail, and must then be repeated.
