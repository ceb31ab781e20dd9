# An earlier version of a metadata value passed the checksums

## How it showed

A model tester of the metadata members damaged the key of the newest version of a `source/` page in one member. A later coordinator reported the previous offset,
and applied a write twice.

## Cause

A value's checksum covers that value and its key, and the head covered only the names of the keys.

## Fix

`Head.value_checksum` covers every value. The coordinator keeps a hash per row, because a parsed row of an older format may serialize to other bytes.

An older coordinator copies unknown fields of the head, so a bare checksum could go stale and condemn intact metadata. It therefore names the sequence
number that it is valid for. For metadata of formats 1 to 3, the members' checks of the version history and their comparison find this damage.

## Tests

`MetadataIntegrityTest.RefusesAnEarlierVersionOfARow` and `ChecksumsTest`.

## Cost and limits

One field of format 4, which the first transaction adds, and a map entry per row in the coordinator's memory.
