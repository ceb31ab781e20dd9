# Imports that dropped expire times

A model tester of the importer followed the advice `--ignore-column expire_time_ms` for a file of users, and no item of that command expired.
Times were also lost in a JSON vector object, in JSON text and under a second name, and `1.9e+12` was accepted although `%g` had rounded it.

## Cause

The flag applied to both kinds of row. The check saw only column names, and only in rows without the expire column.

## Fix

Each kind has its own flag, and the shared one is refused if it would drop such a column from both. Readers report the values of unread columns, and
unread_times.cc judges them for every format. For Parquet, sample_values.py selects the values that can matter.

A single value cannot show whether `1.9e+12` is rounded, since Arrow prints exact values in the same way. A minimum of nine digits would accept `%.10g`.
The notation is therefore accepted only if another time of the file has all digits in it.

The first sampler crashed pyarrow 14, which stopped once `BooleanArray.true_count` was replaced. It also called `take` on lists of `string_view`, which has no
such kernel, so it now passes a mask down instead.

## Tests

The tests of expire times in tests/tools/test_ambiguous_imports.py and test_tables.py.

## Cost and limits

Unread text columns of Parquet files are decoded. For 500,000 rows of 4 values with a title, a time and JSON text, `--dry-run` took these CPU seconds in three
alternating runs on a loaded machine.

| Format | Before | After |
|---|---|---|
| Parquet | 0.81, 0.65, 0.39 | 0.90, 1.04, 0.86 |
| CSV | 0.32, 0.31, 0.30 | 0.45, 0.37, 0.38 |
| JSON Lines | 0.26, 0.37, 0.46 | 0.46, 0.67, 0.66 |

import-future-times.md covers columns with other names.
