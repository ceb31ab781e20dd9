# Another program took each released part of the reserve

**Found by** a model reviewer of [the reserve's design](../../design/data-directory.md), and then shown on a tmpfs beside a thread that appends in a tight loop. Removals got `BUSY`.

**Cause.** The node freed blocks and then allocated them again. Any other writer could come between the two calls.

**Fix.** A write that fails again after a release goes into a preallocated spare file, which is then renamed (`base/spare_files.cc`). A replaced file is exchanged with the spare one, and a removed file
refills a size that is short. Both are overwritten with zeros first, because they may hold a deleted user. The released reserve stays, for the scratch file, a metadata member and the largest segments.

| Option | Verdict |
|---|---|
| Retry the release more often | Only lowers the probability |
| Store files as extents inside the reserve | Wastes no block, but is a second file system with its own format and recovery |
| Spare files of one size | A short file frees the rest when it is truncated, and a long one does not fit |
| Powers of two, allocated with `FALLOC_FL_KEEP_SIZE` | Chosen. A new spare file needs no truncation, and a reused one frees only what it had more |

The first version created the files with the next measurement of the free space. The test filled the disk before that, so the first write now creates them.

**Tests.** `tests/regression/test_disk_reserve.py` and `PosixFileSystemTest.SpareFilesAreReusedIfNoFileCanBeCreated`.

**Cost.** 1.2 to 650 MB per node. Under `--disk-limit`, the files are removed before the data needs their space.

**Limit.** The space is finite: the other program gets every freed block that refills no spare file, and the removals' deltas stay until a compaction fits. A model tester
ran out of spare files after about 150 removals with a snapshot each, on a small cluster. That remains open.

Each delta takes a whole spare file, however small it is. These remedies were compared on paper, and none was built:

| Option | Verdict |
|---|---|
| More spare files | Only a larger constant |
| Pack the deltas into runs | A run starts at the shard's oldest delta, so it would also rewrite the initial load |
| Store several small files as records in one spare file | Makes the limit one of bytes, which no design avoids. It is the best option, but a new stored format for acknowledged data |

**A failed attempt.** A later build tried to make room for a whole compaction. Each size class got four times the segments' size, and the node reported its spare files as free space.
For 2.5 MB of data, that took 75 MB. In one run, 600 removals then succeeded, but only because of the larger constant:

- Nothing was reclaimed. The node still had 607 files of 4 KiB, and 129 of its 767 spare files were left.
- Each delta consumed a larger spare file, whose other blocks were lost. The coordinator counts free bytes and not files, so it saw no shortage.
- By the same accounting, inserts could take the room that removals need.

It was reverted. A fix needs a pool whose blocks never return to the file system, which is a new stored format.
