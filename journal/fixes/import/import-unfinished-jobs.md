# Rows of unfinished jobs were imported

Two model testers imported the parts of a running Spark append, and those of a Databricks job whose commit marker was still empty.

## Cause

`_SUCCESS` excused `_temporary`, but an append keeps the previous job's marker. An empty `_committed_ID` closed its transaction.

## Fix

`_temporary` and `.spark-staging-*` are always refused. Only a marker that parses closes a transaction. Modification times were not used, because copies lose them.

## Tests

`test_unfinished_append_is_refused` in tests/tools/test_ambiguous_imports.py.

## Cost and limits

A staging directory that a finished job has left must be deleted.
