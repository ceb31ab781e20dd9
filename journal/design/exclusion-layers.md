# Exclusions as a base and layers

Three versions of a user's exclusions must be readable: the open round's, the committed round's and the newest snapshot's. A checkpoint may hold a fourth. With one row per version,
[one exclusion per user doubled the scratch files](../fixes/disk/exclusion-versions.md).

| Option | Why not |
|---|---|
| Admit three copies | It refuses rows that fit |
| Copy-on-write pages | Small pages need a table in memory, about 1.5% of the IDs at 64 per page. With large pages, a small set is still copied whole. Excluding one old ID per page copies all pages |
| An append-only log | Repeated IDs make it grow, and its compaction beside a published version is a copy again |
| Edits in place with undo records | An abort would have to read and write the disk, when it may be full |
| **A base and layers** | Chosen |

Only the last was built. A layer has the IDs of an edit and the size of the set after it, so a version is a number of layers, and an abort frees the last one. Between rounds, the layers that no
readable version separates are merged, one user at a time and in the order of the bases' rows. A base that keeps its size class is overwritten.

One exclusion for each of 5,000 users in memory, with its publication. The ranges are those of three alternating runs on a shared machine.

| Exclusions per user | Further bytes per user, before | After | Microseconds per edit, before | After | Per read, before | After |
|---|---|---|---|---|---|---|
| 16 | 262 | 131 | 1.0 to 1.3 | 1.3 to 2.3 | 0.1 to 0.2 | 0.2 to 0.4 |
| 256 | 2,308 | 131 | 3.2 to 3.5 | 3.9 to 4.8 | 0.6 to 0.7 | 0.7 to 1.0 |
| 4,096 | 32,768 | 131 | 30 | 32 to 38 | 5.3 to 5.6 | 5.5 to 7.1 |

**What remains.** The space of an edit follows the edit, but its time still follows the set: the edit reads it to find repeated and dropped IDs, and the merge after the snapshot rewrites it.
Admission does not count the IDs that an unpublished edit has displaced, but it measures that edit's deltas, which are larger. Sets that change their size class can leave holes in spilled chunks, as before.
