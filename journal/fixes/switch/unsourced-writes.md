# A switch undid a takedown without `SOURCE`

**Found by** a model tester of the operator's procedures, from a caveat in the manual. An item that was removed after the backup returned with a switch that exited 0.

**Cause.** The switch compared only offsets.

**Fix.** The head has the position of the newest write without `SOURCE` that removes rows or follows the first offset. The source refuses `BEGIN` and `COMMIT` while it has one, unless the operator passes `--unsourced-writes-copied`.
Other rows before the first offset are the initial load, as which a restore counts too.

**Test.** `test_writes_without_a_source_need_the_operators_statement`.

**Cost.** The target does not know the position of its backup, so the flag is also needed for a write that the backup has. The message names the position to compare. A cluster that release 0.7 has written to always needs the flag.
An exclusion or an upsert without `SOURCE` between a backup and the source's very first offset is not noticed.
