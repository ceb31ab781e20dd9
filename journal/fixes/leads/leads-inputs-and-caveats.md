# Leads about inputs, and caveats of the clients and tools

Model testers listed these suspicions, and a model reviewer of the promises these caveats.

| Lead | Result |
|---|---|
| The checks of Databricks' markers follow only its published description | Not reproduced: no Databricks runtime was available. An empty commit marker was a fault (import-unfinished-jobs.md) |
| A Kafka transaction marker followed by retention causes a false exit | Reproduced and fixed (kafka-log-identity.md) |
| `cluster up --snapshot-interval` is ignored after `snapknn set` | Reproduced and fixed (local-cluster-restarts.md) |
| No alert fires without scrape targets | Reproduced and fixed (alert-without-targets.md) |

| Caveat | Result |
|---|---|
| The Kafka example keeps a deleted user's invalid messages | Fixed (kafka-erases-invalid-messages.md) |
| An import that resumes late applies requests twice | Fixed (import-late-resume.md) |
| Files with unrelated names are paired in order | Fixed where a glob may have chosen the order (import-mispaired-id-files.md) |
| Kafka's retention deletes unapplied messages | The cluster never acknowledged them, and no consumer can read them. It exits |
| A recreated topic passes the checks | Fixed with topic IDs. Without them, equal messages at the compared offsets leave no evidence |
| Invalid Kafka messages are only in an SQLite file | They are synced before their offset passes. Stopping instead would hold back every later takedown |
| Part files copied out of a table include deleted rows | Their bytes equal those of plain Parquet, so no reader can tell |
| An exported list is padded with a valid ID | Every uint64 is a valid ID. The score NaN marks the padding, and no list has that score |
| A retry without a token is a new write | The two requests are identical to two intended writes. The project's clients always send a token |
| A pickle contains the `password` argument | A worker needs it to connect. `$SNAPKNN_PASSWORD` keeps it out |
