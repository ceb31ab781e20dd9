# A suspended restore undid deletions

An independent model tester of the operator's tools suspended a `restore`, finished it with the same command, deleted 400 users and let the first process continue. All 400 returned. `import` did the same.

**Cause.** Only request tokens kept two runs apart. A token names a slice of a batch, and the slices follow the cluster's current pacing, so the two runs had different tokens for the same rows. Tokens also end after 11 minutes.

**Fix.** The cluster records each run, and refuses the writes of all but the newest run of a load. [The design](../../design/load-runs.md) has the options.

**Test.** `tests/tools/test_superseded_runs.py` stalls a tool before its registration, at its first write and at a later one, also across a restart of the cluster. `LoadRunsTest` covers repeated and forgotten runs.

**Cost.** One transaction and about 40 bytes of metadata per run, for the newest 10,000. Of two identical imports that run at once, one now fails. The fence needs cluster version 9 and a tool of release 0.8.0.
