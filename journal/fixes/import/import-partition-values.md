# Expire times in partition values were dropped

**Found by** a model tester of the clients. A table that pandas had partitioned by a future `end_date` was imported without a warning, and no item expired.

**Cause.** Only the names of partition columns were checked, and only in files without the expire column.

**Fix.** Each `name=value` of a path is now an unread value of that file's rows. Future times are counted over all files. Counting them per file was rejected, because one future `dt` partition would refuse a table that loads unpartitioned.

**Tests.** `test_expire_time_in_a_partition_value_is_not_dropped`, `test_other_partition_columns_get_a_warning` and `test_partitions_of_future_end_dates_are_refused` failed before.

**Cost.** Partition columns appear in the warning, and one of other future times needs `--ignore-column`.

A model tester then found that this refused `dt=2020-01-01` if only rows without an expire time had that directory. That rule now counts only future partition values
(`test_past_date_partition_of_rows_without_expire_times_is_accepted`).
