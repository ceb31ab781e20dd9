# Expire times in other encodings of a map were dropped

A model tester of the tools found that a refused Parquet map was accepted, without its expire times, once polars or pandas had rewritten it. So was
JSON in a binary column or after an escaped newline, and `{"expiry": {"kind": "absolute", "ms": 1900000000000}}`.

The search recognized only a quoted key before a colon, with a digit before the next comma, in text that kept its escapes. It now removes the escapes,
samples binary columns, searches a nested value for a number, and recognizes `key` and `value` structs, lists of pairs, `{KEY=VALUE}` and hstore.
Those syntaxes also hold tags and scores, so their value must be a time or a number of at least 1.

The tests are `test_nested_expire_time_is_not_dropped` in tests/tools/test_tables.py and `test_expire_time_in_an_unread_column_is_not_dropped` in
tests/tools/test_ambiguous_imports.py.

Unread binary columns are now decoded, at a cost that was not measured. import-future-times.md covers other syntaxes.
