# A switch undid exclusions that preceded the first offset

**Found by** an independent tester of the new switch. A `RELABEL` and an `EXCLUDE` between the backup and the consumer's first write were missing after a successful switch.

**Cause.** Every write before the first offset counted as the initial load, unless it removed rows.

**Fix.** Once the cluster serves lists, exclusions, labels, filters and `UPDATEITEMS` count too, unless the write is marked as part of a load.

**Test.** `test_changes_before_the_first_offset_are_no_initial_load`.

**Cost.** An unmarked initial load with labels, filters or exclusions that continues after the first lists needs `--unsourced-writes-copied`. Plain upserts before the first offset still look like the initial load.
