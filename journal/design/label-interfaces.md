# Labels and filters in the interfaces

## One encoding, made once

Every interface turns JSON into the canonical encoding of `protocol/labels.h`, and everything behind the front end compares bytes. The encoding keeps the
original strings, because inspection and backups return them. Hashes instead would have needed a second, cold copy and a dictionary with its own recovery.
Since order and repetition are gone by then, a retry with reordered labels has the same contents for its token, and equal filters share a search.

The limits count distinct values. The encoder removes repetitions whenever it holds twice the limit, so a row of a million labels is refused at its 513th.

## Where the JSON is parsed

| Option | Assessment |
|---|---|
| In the RESP command, like `FORMAT TEXT` | Not built. A request may hold 64 MiB of filters, and lookups wait while the event loop parses |
| **In the batch's job, which already validates the vectors** | Chosen. The request carries the text in three fields that are never stored. An invalid request is paced before it is refused, as one with a NaN is |
| With simdjson or Boost.JSON | Not built, for the [memory](../fixes/memory/json-parser-memory.md) of their index or tree. The scanner of the HTTP bodies moved to `protocol` instead |

HTTP skips a row's `labels` or `filter` and parses that text after the row. It scans those bytes twice, but an error names the ID even if the client sorts its keys.

A write that gives new users their filters names each ID twice. Pacing would have counted two searches per user and halved a bulk load's rate, so
`CountChangedUsers` counts an ID once if both clauses have it in the same order. That needs no hash set on the event loop.

## Tables

A plain value such as `de` is refused instead of being read as one label. `de,en` and `de|en` would become one label that no filter names, and `NA` is both a country and R's
null. The lists that pandas and PostgreSQL write to CSV are unambiguous, so they are read. A column that a flag names but a file lacks is an error, since every item
would otherwise lose its labels.

Parquet's lists and structs become JSON text in Arrow's string kernels, and then take the parser of every other format. Only a batch with a quote, a backslash or a control
character calls Python's `json` per string.

A backup has one line of JSON per row, and not a string array in `.npy`, whose rows would all be as wide as the largest filter, which is 400 kB. Its format version rose although the
files could have been optional: an earlier release would otherwise restore it without an error and publish unfiltered lists.

## Cost

[Earlier figures](earlier-figures.md) has the figures. Reading three labels costs `import` about 1 µs per row from JSON Lines or Parquet and 2 µs from CSV. The Python client takes
3.3 µs, since it checks every label before it sends the first batch; it caches the JSON of 65,536 labels. The node's CPU time per row rose by 2 to 5 µs with every
interface alike, `restore` and HTTP included. That is the whole path to a snapshot, with a distinct label set for nearly every item; the parser's part was not timed alone.
