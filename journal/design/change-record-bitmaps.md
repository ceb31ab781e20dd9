# Change records as bitmaps

Admission reserved the records of `KNN.CHANGES` of 256 snapshots that each change every user. As arrays of IDs, that is 2,048 bytes per user and copy, or 6.1 KB of the 80 KB per user.

## Options

The sizes are arithmetic, in bytes per user and copy. Only the last option was built.

| Option | Size | Verdict |
|---|---|---|
| Varints of the gaps | 256 for consecutive IDs, about 1,800 for hashed ones | No bound |
| A bitmap over the shard's current IDs | 32 | A read must undo the insertions and deletions of all later records, and needs a loaded shard |
| An ID table as soon as a bitmap is smaller than the array | 48 | If 2% of the users change every 30 s, 11 minutes take 10.8 instead of 3.5 |
| An ID table once arrays have cost as much as it | 48 for one table | Chosen. It needs at most about twice the bytes of arrays, and a load below a 64th of the users writes only arrays |

The same rule replaces a table that lacks many new users. The first guess was 48 in all cases. But a table serves for 11 minutes and must outlast its last bitmap, so two exist at once, which makes 64. A table also keeps
its whole record. If every snapshot has a table of some shard, the bitmaps of 22 minutes remain, which makes 96.

A new primary has no table and writes one. So do shards whose users turn over quickly. The delay between snapshots enforces the budget in those cases.

## Erasure

A table keeps a deleted user's ID for up to 22 minutes. That is within half of an `--erase-timeout` of 44 minutes or more. With a shorter timeout, no snapshot uses a table from before the newest deletion,
so the ID leaves after 11 minutes as before. Frequent deletions then leave the records as arrays.

## Cost

A primary keeps its table in memory, at 8 bytes per user. Reading a bitmap takes a second call to the coordinator and a second section, of 8 bytes per user of the shard.
