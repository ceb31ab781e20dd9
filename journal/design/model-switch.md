# Switching readers to another cluster

## The problem

A retrained model took a pasted script, and new clients for every reader. The new cluster accepted the old model's vectors silently. Both clusters could answer at
once, so a reader could see an item again whose takedown the new cluster had yet to apply.

Several collections in one cluster would need a scheduler for two models' rounds, and the capacity model assumes one data set. One model fills the machines anyway, so a model gets a cluster.

## The fence

The setting is in the head and in the publication, so each path that confirms a snapshot confirms it too. Only nodes with a read lease ask nobody.

| Option | Result |
|---|---|
| Change it with a snapshot's prepare step | Not built. The pause would include a round, and a cluster whose rounds are stuck could not be fenced |
| Wait until all leases have been renewed or have ended | Not built. A heartbeat interval is 0.3 s, and a switch has three changes |
| Push the publication to every node, and wait for a lease only if its holder does not answer | Chosen. All three changes took 9 to 18 ms together |

The path that asks etcd while no coordinator answers compares a count of changes. Without that comparison, a node that is cut off kept answering; the random simulation missed this in 100 seeds, and
found an absent wait for the lease in only one. The fence's workload now cuts a node off before some changes, and 8 of 100 seeds find the first bug. A scripted scenario finds both in all of its 6 seeds.

## The order of the steps

The first plan set the source to `MOVED`, waited for the target, and set the source back on a timeout. Cluster clients that had followed `MOVED` would then stay with a target that is `OFF`, or
that is `ON` again and lags. So the source is `OFF` during the wait, and redirects only once the target is `ON`. In a rollback the target stays `MOVED` until then, so its redirections keep working and never form a loop.

The wait behind the fence is limited to 0.5 s. A target that stalls there would otherwise pause all reads for the whole `--timeout`.

## The pause

The worst case is a source that publishes faster than the target catches up. These are three runs of 40 switches each at a snapshot per 0.2 s, on an overloaded machine, as the tool measures the pause.

| Rule | Median | Maximum |
|---|---|---|
| One catch-up, the fence, and another snapshot if the source has published | 207, 311, 242 ms | 311, 676, 330 ms |
| No further snapshot if the target's `cutoff_time_ms` and offsets are ahead; up to 4 catch-ups before the fence | 81, 61, 58 ms | 367, 460, 376 ms |
| The 4 catch-ups alone; the limit doubles from the second attempt | 225, 247, 232 ms | 1,373, 867, 466 ms |
| The same; it doubles from the fourth (chosen) | 206, 217, 210 ms | 468, 629, 356 ms |

The second row was wrong. It compared two clusters' clocks, and with the target's 3 s ahead, a takedown without `SOURCE` came back. The target's cutoff must be taken after the tool has seen the source's snapshot, which needs no clock.
The last two rows ran at twice the load of the first two, so they do not show what the 4 catch-ups gain. At a snapshot per 5 s, 20 switches paused for 9 to 18 ms.

The Python client's backoff turned a pause of 0.68 s into 1.15 s, so it now retries `OFF` within 80 ms for its first 25 attempts. A switch just after a restart paused for 2.05 s, because its fence waited for the leases of the former
processes. The tool now first repeats the source's present setting, which waits for them while the reads continue.

## Concurrent and killed switches

A killed switch must be repeatable at once, and a running one must not be disturbed. The two look alike in the settings. Each cluster therefore has a lock with an owner and a count of renewals. A second tool watches the count for 2 s, and takes the lock if it stands still.
Every setting of a switch names its owner, so a paused tool that resumes changes nothing.

## The numbers

The target skips ahead, so that the source's later snapshots are not mistaken for its own. A fixed gap of 2^20 broke `restore`, which continues at Unix time in milliseconds: two switches took a restored cluster 35 minutes past that. The gap is now half of the
distance to that time, from 64 to 2^20.

A switch from a cluster that had already moved to a third one compared the target with stale numbers and offsets. It is refused.

## The model guard

The node that receives a request checks the name and removes it, so the log and the request tokens are unchanged. Only a new cluster can have a model, so it has cluster version 8, which release 0.6.0 refuses. A node with `--model` refuses
version 7, whose coordinator would ignore the field. The Kafka example reads `vectors[NAME]` and never `vector` under `--model`, because a producer that was not updated is the very fault that the guard is for.

## Restoring with new vectors

The vectors stream through import's plan. Its 8 bytes of ID per row are overwritten with the backup's row index, in hash passes of 28 million IDs. Expire times and labels are then read from the mapped backup, with one offset per 16 lines.
Reading the vectors in the backup's order was not built, since tables have no random access.

| Items; three alternating runs | `import` | `restore` |
|---|---|---|
| 100,000 of dimension 64, with labels | 0.18 to 0.20 s | 0.17 to 0.20 s |
| 2,000,000 of dimension 64 | 5.6 to 6.7 s; 1.4 to 1.5 core-s; 147 MB | 6.3 to 6.9 s; 2.1 to 2.5 core-s; 162 MB |
| The same with labels | 9.3 to 13.3 s; 3.2 to 3.8 core-s; 157 MB | 10.9 to 13.7 s; 6.3 to 7.4 core-s; 167 MB |
| 10,000,000 of dimension 4, `--dry-run` | 2.0 to 2.6 core-s; 451 MB | 5.4 to 7.2 core-s; 446 MB |

The files had random IDs in another order than the backup. Memory is the tool's anonymous resident set. A backup whose columns exceed the page cache was not measured.
