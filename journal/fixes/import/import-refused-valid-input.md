# Valid input was refused

Model testers of the importer and of the operator's tools found seven refusals of valid input, most with a wrong cause.

## Cause

| Input | Cause |
|---|---|
| A file that is added before a resume, and repeats an ID | A batch's identity included its superseded rows |
| INT96 in a map, or a map in another case | Maps were left out of the cast and of the name matching |
| `zstd --long=31` | Boost's filter has a fixed window limit |
| Compressed CSV without `.csv` | It was assumed to be JSON |
| pyarrow 14 | It has no `page_checksum_verification` |
| A backup below `ttl=30d/` | `restore` applied the checks of table directories |

## Fix

The progress file identifies a batch by its contents, and stores which rows were superseded, so that its ranges can be converted. zstd is called directly. The start of
compressed text selects its format. `restore` opens its arrays directly.

## Tests

`ResumesWithAFileThatSupersedesSentRows` in import_plan_test.cc, and tests in tests/tools/test_ambiguous_imports.py, test_tables.py and test_transfer_faults.py.
pyarrow 14 was checked by hand.

## Cost and limits

A zstd window takes up to 2 GiB. With pyarrow 14, page checksums are not verified.
