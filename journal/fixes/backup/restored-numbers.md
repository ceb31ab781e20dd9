# A second restore took snapshot numbers backward

**Found by** a model tester of the operator's tools, who restored an older backup and then a newer one of the same cluster.

**Cause.** `restore` added the backup's age to the backup's numbers, so the older backup gave the higher numbers.

**Fix.** The numbers continue at the Unix time, which is the only thing that two restores share. It is the time of a majority of the new cluster, since one wrong clock on
the tool's machine would otherwise outrank all later restores. The margin of one minute is gone: added to every restore it protects nothing, and added to the numbers of
a restored cluster's backup it overtakes the restore that follows.

A model tester of that fix ran `backup` on a machine whose clock was an hour behind, which made the backup look an hour older. Its time is now at least the cluster's.

**Test.** `test_numbers_rise_through_a_sequence_of_restores` in tests/tools/test_replay_clock.py.

**Cost.** Restored snapshot numbers have 13 digits, and positions 16. They stay below 2^52 until the year 2112.

**Limit.** A backup cannot know of a later `KNN.ADMIN ADVANCE` beyond those values.
