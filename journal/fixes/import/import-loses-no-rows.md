# Imports that lost, revived or resent rows

## Problem

Four kinds of input made `import` exit 0 with a wrong result.

- A double quote in an unread CSV column merged the following lines. Rows were missing, and one ID got another row's vector.
- A glob or a partition of a Delta or Iceberg table loaded deleted rows, because the log was searched only below the argument.
- A part file without the expire column, or a nested expire column, gave items that never expire.
- A resumed import with other batches sent acknowledged rows again, which restored items that had been removed since.

## Quotes

PostgreSQL's text format does not quote, and Spark escapes a quote with a backslash. The options were compared by argument, and only the
last was built.

| Option | Verdict |
|---|---|
| Refuse everything that is not strict RFC 4180 | Not sufficient: the titles `"Night train` and `Single 7"` enclose their rows in a valid quoted value. It also refuses `"a \"b\" c"`, which merges nothing |
| Forbid line breaks in values | Refuses valid files |
| Guess the quoting from a sample | The first quote can be in the last row, and some files are valid under two quotings |
| Inspect pyarrow's values | It returns neither a record's text nor its line, and accepts a quote that is never closed |
| A second pass with Python's `csv` module | Parses each file twice, on one core |
| A reader in C++ that keeps each record's text | Chosen |

The reader splits as RFC 4180 says. It reads a record that spans lines again under the other two quotings, and refuses it if that yields
several rows. `--quoting` is the remedy, since only the user knows the writer. The reader also reuses the decompression of JSON Lines,
which removed pyarrow's limit of 1 MiB per row, and it parses the fields of one file on all cores.

A property test writes random text of quotes, backslashes, separators and line breaks under each quoting. RFC 4180 files must load, and the
others must load correctly or be refused. It refuted four versions of the rule.

| Wrong guess | Counterexample |
|---|---|
| A line with the right column count and no vector is a row | Valid text with a separator before its line break was refused. Such a line now counts only if two lines have an ID |
| Irregular quotes within one line change the column count | `"\"","[0,0.5]"` keeps it. Such a line is now compared with its backslash reading |
| Each line can be read again by itself | Spark's rows span lines too. One row was lost, after 30,314 files |
| A row without an ID and a vector can be skipped | It was the end of a merged row. It is now skipped only if it has no quote |

The final rule passed 3,000,000 files of the other two quotings. One gap remains in principle: a line that is valid under both escapes, and
whose text imitates an ID or a vector at the shifted position. `--quoting backslash` reads it correctly.

These are the CPU seconds, user plus system, of `import --dry-run` for 500,000 rows of 64 values, in three alternating runs. The machine had
a load of about 20 on 32 cores.

| Input | Before | After | Wall time before | After |
|---|---|---|---|---|
| CSV | 3.45, 2.19, 2.35 | 0.89, 0.87, 0.87 | 0.91 to 1.25 | 0.22 to 0.24 |
| CSV with four lines of quoted text in every row | 2.75, 2.63, 2.44 | 1.92, 1.80, 1.62 | 1.13 to 1.25 | 0.35 to 0.41 |
| CSV with gzip | 3.54, 3.42, 3.41 | 2.49, 2.36, 2.18 | 1.62 to 1.93 | 1.54 to 1.80 |
| JSON Lines with four nested fields, whose names are now checked | 0.99, 1.00, 0.93 | 1.28, 1.18, 1.07 | 0.15 to 0.17 | 0.17 to 0.18 |

## Transaction logs

Reading only the live files would need each format's checkpoints, deletion vectors and delete files, so these tables stay refused. The log
is now searched in every directory above each file, both before and after following a symbolic link. Iceberg's `metadata` is a common
directory name, so it counts only with a file such as `v1.metadata.json`.

Databricks leaves `_started_ID` and `_committed_ID` beside plain Parquet, so refusing all such directories would refuse its normal output.
Each part is checked against the markers instead. The tests build them from the published description, not from a Databricks cluster.

## Expire times

The check asked whether any row had the column. It now asks for each file. It cannot ask for each row, because JSON writers omit null
fields. Nested fields have dotted names, so that the existing check of names covers them and `--expire-column` is a remedy that works. The
same names select one of several named vectors. JSON within a text column is not searched, which would mean decoding every text column.

## Resuming

Recording each acknowledged ID would allow any change of the input, for 8 bytes per row in the progress file. It would still have to guess
whether a changed row should overwrite a removal. The import instead refuses to resume unless every acknowledged batch is in the new plan.
The progress file records the batch size, so that the error can name it.

## Other writers

Files from PostgreSQL 18.6, DuckDB, fastparquet, pandas and delta-rs were loaded or refused as intended, except that a quote in the first
row of a file without a header led to the wrong separator. The ID column now takes part in that choice. Of 147 resaved variants of a CSV, a
JSON Lines and a JSON file, none was misread. BigQuery's `list.element` was tested with a file that pyarrow wrote in that layout.
