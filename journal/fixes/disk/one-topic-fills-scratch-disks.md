# One topic filled the disks of its group

**Found by** a model tester of the core.

**Symptom.** 24 nodes with `--memory-limit 100MB --disk-limit 90MB` took 45,000 items of one topic, of dimension 1,024. Two scratch files reached 89 MB while the others had 8 MB, and
the two healthy nodes were quarantined.

**Cause.** `CapacityModel::GetDiskDemand` compared the total of the scratch files with the total of the disks.

**Fix.** With several regions, the capacity now counts four things:

| Rule | Why |
|---|---|
| The excess of the fullest scratch file over the mean counts on every node, 1.5 times | A quarter of a file may become gaps, and a replan stores an eighth of the partitions twice |
| So does the space that uneven scratch files make unusable for segments | In a small cluster, the copies cannot move off that disk |
| Unreported items must fit into the free memory and disk space of the fullest node | The bound on their required memory admits about five times as many bytes of vectors |
| Such a skew starts a replan, like one of the memory | Inserts would otherwise stop until an operator replans |

The quarantine of small disks ignores the skew. A quarantined node drops its scratch file, so it would return and leave again without end.

**Tests.** `tests/regression/test_group_disks.py` failed at a scratch file of 86 MB without the fix. With it, the largest had 68, 58 and 62 MB in three runs. Each run replanned, and admitted at least 44,500 of the items.
`CapacityTest` has three cases for the rules.

**Cost.** A cluster with uneven scratch files is full earlier. A load into nearly full disks pauses for up to 5 s at a time, until the nodes have reported.
