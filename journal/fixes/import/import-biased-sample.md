# The Parquet sample miscounted the share of future times

A model tester of `import` got different verdicts for the same rows as Parquet and as CSV.

## Cause

A batch with a future time sent all values, and any other batch about two, each of which counted once. A minority of future times thus became a majority. Text that
resembled a field was sent a second time, which could hide a majority.

## Fix

Each sampled value has a weight. A batch without future times sends one value per stratum (a decimal order of magnitude, all timestamps, or text with a digit), weighted by the
size of the stratum. Values that are sampled for other checks have the weight 0. Sending all values was rejected for its [cost](import-future-times.md).

A model tester of that fix found that it refused a file with a null `DATE` column, because Arrow casts no date to int64. Dates now form one stratum, as timestamps do
(`test_unread_parquet_column_of_any_type_may_be_null`).

## Test and cost

`test_parquet_and_csv_count_the_same_share_of_future_times` in tests/tools/test_tables.py: 6 of its 11 tables had the wrong verdict in Parquet.

For 500,000 rows with three unread numbers and a title, `--dry-run` took 1.04, 1.22 and 1.05 CPU seconds instead of 0.81, 0.76 and 1.01, in alternating runs on a loaded machine.
