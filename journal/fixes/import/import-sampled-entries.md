# Samples of nested Parquet columns hid expire times, and refused creation times

A model tester of the clients found two faults of the sample of unread columns.

| Input | Cause | Fix |
|---|---|---|
| A map whose first `ttl` is 0 or -1 was accepted | Only each key's first value was sampled | Its first value from 1 on is sampled too |
| A map with `created_at` in every row was refused | An element counted as the column's value, and only rows without an expire time were sampled | Elements are sent in brackets |

The same report had further spellings that are now recognized: `7d`, dates that start with a weekday, `np.int64(...)`, lists of string pairs, maps with integer keys, and a second
column that is nested or in microseconds.

The tests are `test_nested_expire_time_is_not_dropped`, `test_unread_column_without_expire_times_is_accepted` and `test_expire_time_in_an_unread_column_is_not_dropped`.
All values of a map are now formatted as text, at a cost that was not measured.
