# CSV rows were dropped or invented

Two model testers found that a quoted CR in the first row of a file without a header merged all rows, and that a row with only a title was skipped.
import-loses-no-rows.md had noted that a line can be valid under both kinds of escapes.

## Cause

The terminator was the first line break, quoted or not. A row without an ID and a vector counted as a note of a spreadsheet. The backslash reading was compared
only after an irregular quote.

## Fix

The terminator is the first line break outside quotes, and only blank rows are skipped. Every row with `\"` is also read with backslash escapes, across the
following lines, and is refused if that gives another valid row. The first version of this rule refused a valid file after 17,532 random ones, whose two readings
differed only in whitespace. The final one accepted 320,000.

## Tests

The CSV tests in tests/tools/test_ambiguous_imports.py.

## Cost and limits

Notes below a table must be deleted. The reader buffers the text after a block until the second reading ends, up to the row limit of 64 MiB per file.
Extending the block by 1 MiB instead missed longer values, and those that started within the extension.
