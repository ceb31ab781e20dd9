# Unread columns are judged by name, and files by their rows

## Problem

To drop no expire time, `import` and the Kafka example searched unread values for future times and for fields such as `ttl=60`. To import no stale
copy, `import` compared file names. Each fix added a guess, and the guesses refused ordinary input: one caption with `(expires: 2026-12-31)` refused
a table and made the consumer skip an item, and `music_original.jsonl` counted as a copy of `music.jsonl`.

## Decision

- Unread values are never searched. An item without an expire time is refused only if a field that is not null has a listed name.
- Two files conflict if their last rows for one ID differ. A hash of 32 bits per row decides, so the check needs 12 bytes per row instead of 8.
- A shell expands globs, so a typed list of files cannot be told from one. Both need `--last-file-wins`.

The cost: times under `end_ts`, in JSON text or in lists of key and value structs are no longer found. `import` lists such a column and counts the
items without an expire time; the Kafka example says nothing. Parquet now decodes only map keys and the fields with listed names.

## Measurements

The Kafka example's messages per CPU second, with its start: 20,000 items of 64 dimensions, librdkafka 2.14, three alternating runs on a busy machine.

| Unread fields | Release 0.5.1 | By name |
|---|---|---|
| 1.9 KB | 4,080; 3,068; 4,244 | 14,445; 17,169; 17,935 |
| None | 27,086; 19,708; 27,160 | 22,846; 18,191; 24,199 |

Messages without further fields became 8 to 16% slower. The likely cause, which was not isolated, is that each item now has an explicit expire time.

## Wrong guesses

- The first list had `ttl` only as a whole name, which missed `cacheTtlMs`. Any words may now precede it.
- `exp` with the usual suffixes matches `expat`, so it has a shorter list of them.
- A map's key is present even if its value is null, so the key that `--expire-column` reads must not count as unread.
