# Raising the memory limits can fill the disk capacity for a while

**Found by** a model tester of operations.

**Symptom.** Eight nodes with disks of 70 and 300 MB had a `disk_capacity_used` of 0.84. With seven of them raised from 100 MB to 1 GB of memory, it was 1.08 to 1.11 in 3 of 3 runs, and inserts got `BUSY`.
The last restart lowered it to 0.67. No data was lost.

**Cause**, by the code. `CapacityModel::SetScratchLimits` charges 1.5 times a scratch file's [excess over the mean](../disk/one-topic-fills-scratch-disks.md). Nodes with more memory spill nothing and lower that mean, so an ordinary
file counts as uneven, although the estimate already covers it.

**Fix.** Each file is compared with the [size that its node's limit predicts](../../design/node-usage.md), plus the mean excess of all files. With equal limits, the rule is unchanged.

**Tests.** `tests/regression/test_raised_memory_limit.py`, and `CapacityTest.MoreMemoryOnOtherNodesDoesNotMakeAScratchFileUneven`.
