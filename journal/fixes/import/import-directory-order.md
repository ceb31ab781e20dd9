# An older file of a directory won

A model tester of the clients found that the rows of `items.jsonl` replaced those of `items_2.jsonl`.

## Cause

Whole paths were compared as lists of words and numbers, so one name's extension met the other's suffix.

## Fix

Paths are compared by component, and without extensions.

## Tests

`test_name_precedes_the_names_that_extend_it` in tests/tools/test_ambiguous_imports.py.

## Cost and limits

Such directories load in another order than before.
