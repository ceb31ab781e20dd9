# Unlinked files, full file systems and the directory lock

## `O_TMPFILE`

The reserve and the scratch file were opened with `O_TMPFILE`, which overlayfs lacks before Linux 6.10, so a node did not start on a
container's root. Both are now created with `mkostemp` and unlinked, on every file system and with no fallback. A crash between the two calls leaves an
empty file, which the next start removes. The reserve used to be opened before the lock was taken; with a visible name it has to come after.

## Releasing the reserve

Only a failed `write` released the reserve, because the tests used tmpfs. A full XFS already refuses the `open`, so removals got `BUSY` for good.
Now `ENOSPC` or `EDQUOT` from any call of a file's replacement or removal releases reserve, and the whole operation is repeated with a new
temporary file. No failed `fsync` is therefore retried on the same pages.

Each policy ran on a 400 MB XFS image with a reserve of 4 MiB:

| Policy | The other program stops at its first `ENOSPC` | It fills the disk again each second, for 3 s |
|---|---|---|
| Release on a failed `write` | Removals refused | Not run |
| Release everything on any `ENOSPC` | Removals published | Removals refused: the other program took the reserve |
| Release half, and then each file's size plus 64 KiB per failure (chosen) | Removals published, 2 MiB left | Removals published, 1.8 MiB left |

Releasing only what each file needs was rejected on paper: the scratch file and a metadata member on the same file system cannot ask for space, and would get none.
A program that writes in a tight loop can still take each part before the node does.

The first XFS test passed without the fix. It filled the disk once, shortly after a restart, and the node then found space again, probably by deleting
obsolete segments. The test now fills the disk before each of three removals, and fails without the fix.

## The lock after `kill -9`

The kernel frees a process's memory before it closes its files. A killed process with 6 GiB in 4 KiB pages held its `flock` for 1.05 s, which
extrapolates to 45 s for 256 GiB. A node did not wait at all, a metadata member waited 5 s, and `cluster up` waited 5 s for the ports.

| Option | Outcome |
|---|---|
| Wait without a timeout | A process that is started twice by mistake never fails |
| Find the holder in `/proc/locks`, and wait only if it is exiting | The holder is invisible from another PID namespace, as after a container's restart |
| Scale the timeout with `--memory-limit` | The old process may have had another limit, or may be waiting for a slow disk |
| One timeout of 3 minutes, with a warning at once | It was built first. A second process on a live directory failed only after 3 minutes |
| The same timeout, which 5 s of heartbeats from the holder cut short (chosen) | A thread of the holder sets and clears a record lock on the directory. `SIGKILL` ends that thread before the kernel frees the memory. Unlike a file's time, a record lock needs no working disk |

The three share `DirectoryLock`.
