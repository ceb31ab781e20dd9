# A linked partition lost its expire times

A model tester of the clients imported `latest`, a link to `table/expire_time_ms=.../`. No item expired, and there was no warning. The partition columns came only from the
path as it was typed, so a link or the working directory hid them. They now also come from the absolute path and from the resolved ones.

The test is `test_partition_by_expire_times_is_refused_under_any_path`. The cost is two path resolutions per file.
