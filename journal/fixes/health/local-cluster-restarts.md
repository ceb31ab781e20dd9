# Three faults in starting a local cluster

**Found by** model testers of the tools and the clients.

| Symptom | Cause | Fix |
|---|---|---|
| A grown cluster never started again | Its stopped processes' ports were free, so new nodes could get them | The allocator skips the endpoints of cluster.json |
| `cluster up --snapshot-interval` had no effect after `snapknn set` | The stored interval overrides the nodes' flag | A given flag is also stored. With `--no-wait`, there is only a warning |
| A refused `start_local_cluster` stopped the running cluster | It ran `cluster down` after any failure | It does so only if no process was running before |

**Tests.** tests/tools/test_local_cluster_changes.py and `test_refused_local_cluster_leaves_the_running_one`, which failed before.

**Cost.** One status request in such a `cluster up`.
