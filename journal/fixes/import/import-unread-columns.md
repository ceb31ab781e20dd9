# Unread Parquet columns exceeded the import's memory bound

A model tester of the tools found that the search for expire times took 1.7 GB for 250 unread text columns, and 2.5 GB for one repeated text that
started with nulls. JSON text with IDs as its keys was also slow.

## Cause

All unread columns were decoded together, each with its own buffers, and the batch size came from the first 256 rows. Each distinct key cost two
searches with `std::regex`.

## Fix

After the rows of a row group, its unread columns are decoded one at a time, in steps of up to 512 rows, and their samples are sent in frames without rows.
The regular expression runs only where a name has one of its stems.

`read_dictionary` was not tried as a way to bound repeated text, since a column chunk can fall back to plain pages, whose values it would all hash.

A manual run with pyarrow 14 showed that columns of the JSON type, which it reads as binary, were not sampled. They now are.

## Tests

`test_unread_columns_need_little_memory` and `test_samples_are_aligned_with_the_expire_times` in tests/tools/test_tables.py.

## Cost and limits

The two files now take 0.13 and 0.19 GB. In one run each on a loaded machine, `--dry-run` fell from 22.5 to 4.4 CPU seconds for 120,000 rows of 250 text
columns, and from 23.5 to 2.4 for 100,000 rows of 50 keys. That remains slower than 0.3.0, which did not decode these columns.
An error about an unread Parquet value names the row, but no longer its ID.
