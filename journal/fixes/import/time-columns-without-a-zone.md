# Columns of times without a zone

**Found by** a model tester of the clients. At UTC-8, an item whose pyarrow column said "in 6 hours" was absent from its first snapshot. The same values in a list were refused, and so is such a column in `import`.

**Cause.** pandas, polars and pyarrow convert such columns to `datetime64`, which the client reads as UTC.

**Fix.** The client checks one of the column's own values for a zone. NumPy's arrays, which cannot have one, remain UTC. The fix's reviewer found three more forms, which are
refused too: dates, pandas' `DatetimeArray` without a zone, and float32, which had moved a time by 55 s.

**Test.** `test_column_of_times_without_a_zone_is_refused` and `test_inexact_expire_times_are_refused`, which failed before.

**Cost.** Callers whose columns were in UTC must say so.
