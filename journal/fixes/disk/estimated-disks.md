# The estimated machines refused their rows

**Found by** a model tester of the operator's tools, who started the machines that `bench --estimate` had recommended.

**Cause.** The estimate sized a compaction step for all machines, and admission for the survivors. It also planned for all of the capacity, and for no standby images.

**Fix.** It uses the survivors, adds the images, and plans for 0.84 of each capacity. The tester's case now ends at a `disk_capacity_used` of 0.846.

**Test.** `ClusterSizeTest.AdmissionFindsTheDisksOfTheSurvivorsBelowTheAlert`.

**Cost.** An estimate has at least a fifth more disk space, and up to a fifth more machines if memory limits it.
