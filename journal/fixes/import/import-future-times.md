# Expire times under any name, or in XML and YAML, were dropped

A model tester of the tools imported a table whose only expire times were in a column `end_ts`, and one with `<ttl>60</ttl>` in a text column. Both gave a warning and
exit status 0, and no item expired.

## Cause

Without an expire time in some row, only a list of names marked a column. I had argued that `end_ts` cannot be told from a creation time. That holds for its name, but not
for its values: nothing was created in the future. In text, a field had to be inside brackets.

## Fix

time_columns.cc counts each unread column's future times. embedded_fields.cc also finds a key before `>`, `=`, `->` or `:` outside brackets. For Parquet, all values of a
column with times are now sent to the importer, since the first one shows nothing about the rest.

Refusing every future value would refuse ordinary tables: barcodes and 32-bit IDs are Unix times of later decades, catalogues have release dates, and 9999-12-31 means never.
docs/manual/import.md has the resulting rule. A colon needs a key that prose would not have, so `Offer expires: 2030-01-01` in a description is accepted.

A model tester of that fix showed that it refused ordinary tables: Snowflake IDs read as nanoseconds, `clip_end_ns` as seconds, `byte_end` had one value in the range, and captions such as
`my deadline -> 2 hours` looked like fields. The name now limits the unit, an end column must consist of times, and a field must not have a word on either side. Parquet sends all values only beside a future time.

## Tests

`test_expire_time_in_an_unread_column_is_not_dropped` and `test_table_without_expire_times_is_accepted` in tests/tools/test_ambiguous_imports.py, and
`test_expire_times_in_late_rows_are_not_dropped` in test_tables.py.

## Cost and limits

For a Parquet file of 500,000 rows with a creation time, a count and a title, the first version's `--dry-run` took 1.30, 1.19 and 0.91 CPU seconds instead of 0.75, 0.56 and 0.47, in alternating
runs on a loaded machine. A table whose future times are no expire times may now need `--ignore-column`.

No rule can cover past times under a name without a meaning: the same file is a table of creation times, which must load.
