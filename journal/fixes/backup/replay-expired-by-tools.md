# Tools expired the items of a replay

**Found by** a model tester of the operator's tools. `backup` or `import --wait` before a replay's first `TIME` removed its items, and so did a restore into a cluster with a later cutoff time.

**Cause.** `KEEPTIME` recognized a replay only by an earlier `TIME` or by expire times below 10^12. `restore` raised the backup's time to the cluster's without a check.

**Fix.** A cluster whose cutoff time is still 0 records that it has accepted an expire time in the past, and `KEEPTIME` then keeps the time 0. The time source is "unknown",
so windows still start at Unix time. Earlier formats did not record this, so the upgrade assumes it. `restore` refuses to move a replay to a later clock.

A model tester of that fix loaded the users first, so no expire time had been seen yet. `KEEPTIME` therefore also keeps the time 0 while the cluster has no items.

**Tests.** `test_a_replay_may_load_its_users_first` and `test_backup_and_restore_keep_the_items_of_a_replay` in tests/tools/test_replay_clock.py.

**Cost.** A cluster without a schedule whose first load has expired rows lists them until its first plain `KNN.SNAPSHOT`. The two cases cannot be told apart, and only an expiry is irreversible.
