# The recipe for a second region made snapshot numbers alternate

**Found by** an independent model tester of the operator's procedures. After the recipe's last command, a Redis Cluster client had some slots on each cluster, and its numbers went up and down.

**Cause.** `SET READS ON` turned a cluster on whose readers were with another. Clients leave a redirecting cluster one slot at a time, and only when they use that slot.

**Fix.** Such a cluster refuses `ON`, also by way of `OFF`. No cluster can know that the last stale client is gone, so the recipe now restarts the readers, and the operator states that with `--force`.
A cluster that the switch of release 0.7 has moved is recognized by its lock.

**Test.** `test_a_former_source_serves_again_only_by_force`, `test_second_region`, `KeepsTheReadersMovedAfterTheFinalization`.

**Cost.** Letting both regions serve again needs a restart of readers.
