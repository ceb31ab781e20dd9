# The round gate overrated or ignored free space with three failure domains

**Found by** a change of timing, after which seed 1 of `SmallDisksRandomTest` failed. The suite ran four seeds. Release 0.7.0 fails 3 of the first 60.

| Symptom | Cause | Fix |
|---|---|---|
| On four nodes in three domains, a round failed on full disks although the gate saw 727 KB per copy | The estimate assumed that writers alternate between the two single disks. They give each a copy until a heartbeat names it as full, so half as much fitted | The free space assumes that the smallest domain fills first (`DiskSizes::ComputeUnbalancedCapacity`) |
| After the loss of a domain, three rounds were admitted into the room of the compactions | The usage of the previous placement stayed in effect for up to half a heartbeat interval | A decision in a new epoch sums the usage again |
| The cluster then filled its disks with small rounds, and published nothing until the test's timeout | Obsolete rows had taken the room for the lost domain. With all their copies counted, no space was free, so no compaction was planned. A quarter of the disks was free, since the repair had not started | A pass for a waiting round plans with the reported free space, and waits for its own deletions |

**Wrong guesses.** The images were suspected first, but the full disks held none. With the first fix alone, seed 52 waited 15 s in each pass for deletions that did not exist:
the test for undeleted segments compared the new, lower estimate with the best case by the metadata. It now compares the best cases.

**Cost.** With exactly three domains, of which two are nearly full, rounds and compactions see down to half of the space that perfect steering could use. Admission is unchanged unless the disks are that uneven, since it counted on three domains already.

**Tests.** Seeds 1 and 36, `CapacityTest.FreeSpaceAllowsForACopyInEachOfThreeFailureDomains` and `FirstRoundOfAnEpochDoesNotCountOnALostDisk`.

**Open.** In 1 of 100 seeds (93, on six nodes), a round failed once on full disks and was repeated. Its simulated rounds wrote a third of a disk between two heartbeats, so the writers did not avoid the three fullest.
Obsolete rows may still take the room for a lost node. If the repair then fills the disks to 0.9 before the compactions have freed them, those have only the last tenth.
