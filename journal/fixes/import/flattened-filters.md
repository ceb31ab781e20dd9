# Flattened filters were dropped with a warning

An independent model tester of the import wrote users with `pandas.json_normalize`. It leaves the column `filter` null, and adds `filter.any_of` and `filter.none_of`. `--filter-column filter` cleared every filter, and only warned of two ignored fields.

**Cause.** A null is a valid empty filter, and nothing related the other two columns to it.

**Fix.** An unread column below the path of the labels or filters is refused, in every format, and the error names `max_level=0`.

**Test.** `test_flattened_filters_are_refused_with_a_remedy`, which also applies the remedy.

**Cost.** None was measured. It is one comparison per distinct unread name and batch.
