# One topic fills the disks of its group (open)

**Found by** a model tester of the core.

**Symptom.** 24 nodes with `--memory-limit 100MB --disk-limit 90MB` took 45,000 items of one topic, of dimension 1,024. Two scratch files reached 89 MB while the others had 8 MB, and those
nodes peaked at 106 to 110 MB of memory. Since a round fails if its rows cannot be spilled, the peak is 83 MB (one run), but the two healthy nodes are quarantined. The snapshot was published.

**Cause.** `Capacity::GetDiskDemand` compares the total of the scratch files with the total of the disks.

**No fix was tried.** One would charge the excess of the fullest scratch file and replan on it, as for memory.

**Test.** `test_items_of_one_topic_fill_no_disk`, an expected failure.
