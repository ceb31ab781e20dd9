# A backup copy overrode the edited file

A model tester of `import` loaded a directory with a table and an editor's copy of it. The stale rows won, with exit status 0.

## Cause

A name precedes those that extend it, so the copy was read last. JSON, Parquet and `.npy` are recognized by their contents, under any extension. `items.csv.bak`
itself was already refused as an unknown format, but `items.jsonl.bak` and `items_old.csv` were read.

## Fix

backup_copies.cc derives the possible originals from each name, and refuses the input if it has one. It runs after description files are skipped, so that
`items.jsonl.md` stays accepted, and also covers the arguments that a glob produces. Skipping the copy would drop rows if it is no copy. No attempt failed.

A model tester of that fix found that a copy with another extension, such as `items_old.jsonl.gz` or `items.orig`, still passed. A name with a marker is now compared without its format extensions.
The partition `brand=a_original` was refused beside `brand=a`, so `original`, `old` and `prev` after a letter of a partition's value no longer count.
Exempting every partition was wrong: another model tester showed that `dt=2027-01-08_bak` then passed.

## Test and cost

`test_backup_copy_beside_its_original_is_refused` in tests/tools/test_ambiguous_imports.py: 13 of its 14 inputs were accepted before. A directory with unrelated files named
`a.jsonl` and `a.jsonl.1` now needs other names. A copy under an arbitrary name, such as `items_2.csv`, cannot be recognized.
