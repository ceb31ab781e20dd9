# A node with a small disk exceeded its memory limit

**Found by** a model tester of the capacity rules. One of five nodes had a disk limit of 30 MB instead of 800 MB. It stayed at 135 of 100 MB of memory, and no write was refused.

**Cause.** The scratch file had just come to obey the disk limit, so rows that it refused stayed in memory. The capacity compared the spilled rows with the sum of all disks.

**Fix.** Admission also requires the smallest disk to hold one node's share of them, and the refusal names that node.

**Test.** `CapacityTest.EveryDiskMustHoldItsOwnSpilledRows`.

**Cost.** One small disk can limit the capacity.
