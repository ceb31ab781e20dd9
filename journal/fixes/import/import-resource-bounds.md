# Imports that exceeded their memory or request size, or crashed

A model tester of the importer saw 7 GB for 57 MB of sparse vectors, requests that a node of 116 MB refused, and SIGBUS when a job rewrote the input.

## Cause

Chunks were bounded by their text and Parquet queues by their frame count. Requests were divided at 16 MiB instead of `--batch-size`. Nothing handled a read from a truncated mapping.

## Fix

A text chunk also ends at 8 MiB of decoded rows, and at most 16 threads hold one. Parquet frames and queues are bounded in bytes. Requests are divided at `--batch-size`.
A SIGBUS handler names the file and exits with status 1. The file of 57 MB now takes 0.08 GB on 4 cores.

## Tests

`BoundsTheDecodedSizeOfAChunkOfShortText` in import_plan_test.cc, `test_long_text_is_decoded_in_small_frames` in test_tables.py,
and the tests of request sizes and truncation in tests/tools/test_transfer_faults.py.

## Cost and limits

The check pass uses at most 16 cores. The error for a truncated file has no count of acknowledged rows. The size of a Parquet frame is estimated from its row group's
stored size and first 256 rows.
