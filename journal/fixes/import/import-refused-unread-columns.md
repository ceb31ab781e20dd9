# The search for expire times refused ordinary tables

A model tester of the tools found three tables that 0.3.0 loads and that the search of unread columns refused.

| Input | Cause | Fix |
|---|---|---|
| A fixed-size list of strings with a null row | pyarrow cannot decode it | Such columns are read without the stored Arrow schema, as plain lists. Any other decoding error names its column, and `--ignore-column` skips it |
| Random 32-bit IDs beside some null expire times | One value per kind of row was sampled, so the result depended on the row order | The sample also has the first value that resembles a time |
| The title `[4K] "Expired film": 35mm test` | Any quoted text before a colon was a key | A key must follow an opening brace |

The tests are `test_unread_column_without_expire_times_is_accepted` and `test_corrupt_unread_column_can_be_ignored` in tests/tools/test_tables.py.

The cost is one more scan of each unread Parquet column without times, which was not measured.
