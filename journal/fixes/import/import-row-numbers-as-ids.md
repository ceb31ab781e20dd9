# Row numbers became IDs

A model tester of the importer loaded a table in Dask's layout. Its row numbers overwrote 500 items, although `--id-column` named another column.

## Cause

Only pandas' own name of an unnamed index was checked, only for the sequence 0, 1, 2, and the index replaced even an explicit flag.

## Fix

No index replaces an ID flag or an ID column in the directory names. No test of the sequence can work, because filtered or shuffled row numbers look like IDs.
An index without a meaningful name is now used only if it holds text or its first value has over 10 digits.

## Tests

The tests of row numbers and indices in tests/tools/test_tables.py, and of R's row names in tests/tools/test_ambiguous_imports.py.

## Cost and limits

An unnamed index of small real IDs needs `--id-column`.
