# Importing tables

## Problem

Embeddings mostly live in Parquet, and `import` answered "not a .npy file". An example loader had its own, weaker checks
and could not resume. JSON Lines reached 43% of the raw write rate.

## Where the Parquet reader runs

Debian has neither Arrow's C++ library nor pyarrow. These options were compared by argument.

| Option | Verdict |
|---|---|
| A second importer in Python | Two copies of the checks, the deduplication and the resuming |
| Convert to temporary .npy files | Needs as much free disk as the data set |
| Stream from a module of the Python package | The binary and the package can have different versions, and the package also imports redis-py |
| Stream from a script that is embedded in the binary | Chosen. It needs only pyarrow |

The script sends IDs and times as text. That is one value per row beside 64 floats, and in return one C++ function decides
what an ID or a time is for Parquet, CSV, JSON Lines and the command line. Starting Python takes 0.3 s, so one process reads
all part files, several row groups at a time.

Every format is now a sequential reader of chunks that can be parsed in parallel. A worker takes the next chunk of the first
reader that is free, so one compressed file and a thousand part files use the same code.

CSV was first read by the same script. [A later entry](../fixes/import/import-loses-no-rows.md) says why it moved to C++.

## Speed

The check pass over 1,000,000 rows of 64 values, in user CPU seconds of three alternating runs. The machine had a load of 40 to 60
on 32 cores.

| Change | Input | Before | After |
|---|---|---|---|
| simdjson On Demand in place of Boost.JSON | JSON Lines | 3.19 to 3.54 | 2.83 to 3.31 |
| `small_decimal.h` in place of simdjson's number parser | JSON Lines | 2.83 to 3.31 | 1.61 to 1.92 |
| `small_decimal.h` in place of `std::from_chars` | CSV | 4.49 to 4.87 | 3.07 to 3.59 |
| Counting lines with `memchr`, not `std::count`, in the sequential part | zstd | 5.12 to 5.40 | 4.47 to 4.92 |
| One BLAS thread in the script | Parquet | 1.29 to 1.50 | 1.03 to 1.12 |
| 1 MiB blocks, since pyarrow reads 32 blocks ahead (system time) | CSV | 1.5 to 4.4 | 1.0 to 3.3 |

[The earlier entry](import-and-backup.md) concluded that no parser closes the gap, because every library takes 26 to 37 ns per
value. That was the wrong conclusion. The libraries compute a float64 of any form. An embedding's value has one form, and only
its float32 is needed: 16 digits give a lower and an upper bound without a data-dependent branch, and `std::from_chars` decides
the rare value whose bounds round differently.

The goal was 70% of the raw rate, or the parser's own limit. Only .npy reached 70% ([figures](earlier-figures.md)).
The time beyond the raw write, against the time of the decoder alone, was 1.1 s against 2.1 s for CSV, 1.3 against 0.9 for
one Parquet row group, 0.8 against 0.4 for eight Parquet files, 2.3 against 1.7 for zstd and 3.0 against 2.6 for gzip.
JSON Lines rose from 43% to 56%, in different runs; its check pass alone took 0.57 to 0.73 s at a quieter moment, against 1.15 s
there. In profiles, 23% to 54% of a pass is the first touch of fresh pages, for the row cache and for Arrow's buffers.
Sending during the check would hide the pass, but an invalid last row would then leave half a data set.

A lookup of 10,000 users spent its time in `fmt::format` calls with a run-time width, three per line. Ten runs took 5.1 to 5.9 s,
then 1.5 to 1.6 s with fixed buffers, and 1.1 to 1.3 s with several threads. One run now takes 94 ms, of which 31 ms start the
process. The Python client needs 33 ms for the same lists with scores, and formats nothing.

## What other programs wrote

Files from Spark 4.1.2 and from PostgreSQL 18.6 with pgvector, and 100 resaved variants of a CSV and a JSON Lines file, showed these faults.

| Input | First result | Now |
|---|---|---|
| A Spark table partitioned by its expire times | The items never expired: the values are only in directory names | Refused |
| Spark's decimal IDs in JSON, `3.000000000000000000` | Refused as floating-point | Read below 2^53 |
| Spark's CSV with `\"` before a comma in a text column | A column count error | Still refused, naming the Spark option. Reading backslashes as escapes would corrupt standard CSV |
| A line of spaces, or an upper-case header, in CSV | Refused | Read |

The comparison with `strtod` found a bug in simdjson 3.0.1: On Demand reads `-0.0156744248500633245880` as -0.000917,
without an error. The reader no longer calls `get_double`.

Setting `sys.modules["pandas"] = None`, to keep pyarrow from importing pandas, made pyarrow fail. An import hook works.
