# One unread Parquet column exceeded the import's memory bound

A model tester of the clients measured over 2 GB for 3,000 rows that share a value of 900 KB, and 1.7 GB for a categorical column of 100 MB in ten row groups.

| Cause | Fix |
|---|---|
| The step of 512 rows followed the encoded size | The first row is read as a dictionary, whose longest value then bounds the step |
| Every row group has the whole dictionary, and each thread holds several copies | Row groups run concurrently only up to 64 MiB of such columns |

The tests are `test_large_repeated_unread_value_needs_little_memory` and `test_large_unread_dictionary_needs_little_memory`. The dictionary page of each unread text column is decoded twice,
which was not timed. A page cannot be decoded in parts, so one dictionary still takes about six times its size.
