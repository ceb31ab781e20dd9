# Directories that show the design

## Problem

`coordinator/` had 152 files in one directory and `engine/` 125. `store/` (rows in memory) stood beside `storage/` (segments). 31 tests under `src/` linked
upward to the simulation in `tests/`.

## Decision

`coordinator/` has nine layers and `engine/` four. Their includes already had that order, so the move changed no behavior, and the layering test now keeps it.
The subdirectories of `node/`, `server/` and `metadata/` only group files: `node.cc` includes the request paths, and those include `coordinator_link.h`. Ordering
them would have needed code changes inside the move. `manifest` stayed with `import`, which reads it to check exported files.

A library per subdirectory was not built. It would enforce the order at link time, but the test already does, and unity batches need large targets.

## Findings

- Sorting the moved includes exposed a missing `<cstddef>`.
- A probe is named by a string, so renaming `cluster_rotated` compiled, and 26 tests then failed.
- Test files reuse fixture and constant names, so each has its own namespace for unity batches. Only six names collided outside the tests.
- `-gline-tables-only -gdwarf-4` emits full debug information, because the second flag implies `-g`.

| Whole release build, one run each on 32 cores | User CPU time | Build directory |
|---|---|---|
| Separate files | 2,950 s | |
| Unity batches of eight | 1,810 s | 4.3 GB |
| The same with line tables only | 1,490 s | 1.3 GB |
