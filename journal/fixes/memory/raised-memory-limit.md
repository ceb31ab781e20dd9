# Raising the memory limits can fill the disk capacity for a while (open)

**Found by** a model tester of operations.

**Symptom.** Eight nodes with disks of 70 and 300 MB had a `disk_capacity_used` of 0.84. With seven of them raised from 100 MB to 1 GB of memory, it was 1.08 to 1.11 in 3 of 3 runs, and inserts got `BUSY`.
The last restart lowered it to 0.67. No data was lost.

**Cause**, by the code. `Capacity::SetScratchLimits` charges 1.5 times a scratch file's [excess over the mean](../disk/one-topic-fills-scratch-disks.md). Nodes with more memory spill nothing and lower that mean, so an ordinary
file counts as uneven, although the estimate already covers it.

**Why it is open.** A fix would compare each file with the size expected under its node's limit. That loosens the rule that protects the disks of one group, and was not attempted for a fault that ends with the last restart. So there is no cost.

**Test.** `tests/known_issues/test_raised_memory_limit.py`.
