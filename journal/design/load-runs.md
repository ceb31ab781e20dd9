# Fencing the runs of a load

[A suspended restore undid deletions](../fixes/backup/suspended-run-undoes-deletions.md). A fix must hold after any delay, from any machine, and wherever the first run was suspended. These options were compared on paper, and only the last was built.

| Option | Why not |
|---|---|
| A lock on the progress file | It covers neither another machine nor a run without a file, and a suspended process would block its own rerun |
| The same tokens for the same rows | Tokens end after 11 minutes |
| A `SOURCE` per connection of a load | It needs no new state, but names are never deleted, are limited to 100,000, and appear in backups and in the comparison of `switch` |
| One current run per cluster, in the head | Imports of different files could no longer run side by side |
| A table of the open runs | A run that is suspended during its check of the input, which can take an hour, registers after its rerun has ended and looks new |
| **A table of the newest 10,000 runs, open or not** | Chosen |

A process reads the number of the newest run when it starts. Its registration is refused if a run of the same load has a higher number, so the order of the processes' starts decides and not that of their registrations.
Nothing marks a run as finished, so an import needs no last command that could fail.

An import has up to four keys: the hash of its batches, the token prefixes that its progress file has or will have, and the host and path of that file. The first covers a rerun without a file, and the others a rerun with
added input files or another batch size. The path was missing at first: an independent model tester suspended a run before it had written its file, and the rerun then shared no key with it.
The progress file is read again after the registration, because the earlier run may have been acknowledged more rows until then.

The registration is a command of its own, since `import` has only the `write` role, and since a write would take a position and so make the cluster of a restore look used.

## What remains

- A superseded run that was suspended between its registration and its first rewrite of the progress file still replaces that file when it continues. If the newer run is then killed, a third one resumes from the older state and sends
  some acknowledged rows again.
- A tool of an earlier release sends no `LOAD`, and is not fenced.
