# Checks that had been weakened

**Found by** a model reviewer of the git history: after a failure, several tests had been changed instead of the system. [The drained node](../placement/drained-node-rejoins.md) and [crashes](../health/unnoticed-crashes.md) have their own entries.

| Check | It had become | Now |
|---|---|---|
| Lasting faults, stalls and erasure with a node down | Skipped if any file was corrupt | Always run. With two corrupt disks, one of them gets the fault, which stays within the limit of two |
| Reported disk bytes | Skipped likewise | Exact for the intact files; a corrupt one counts with at most its original size |
| A snapshot is at most 10 s late | Without all rebuild and replan time | Without only the time that the counted transfer steps need on working machines |
| Erasure | Not in seeds with exports | Also there, 10 minutes after exports of the snapshots with those users. Seeds with an interval below 3 s would need a thousand snapshots, and still skip it |
| Power loss | Never restored a corrupt file | Restores it, until a later write has synced the directory |
| Slow rounds | Jobs of up to 50 ms | 80 ms again |
| A stalled round of three rows | Could raise the cost of a row fourfold | Changes it by under 1% again |
| Peak memory through churn and a drain | Not checked, and only at 150 MB | Checked at 100 and 150 MB |
| A node in a crash loop | The harness ended its quarantine | The harness waits for the documented probation |
| A restart during a recovery | Never, while a rebuild was awaited | Once per step |
| Rare paths | Six probes that nothing required | Required by the seeds or by `tests/scenarios/lost_step_test.cc` |

## What failed

Only the cost model's test needed a change of the system. To escape an estimate that makes every round look small, any long round could raise the cost of a row fourfold, so a few stalls with
three rows each paced a light load. That rise now needs enough rows to explain 0.4 s at the cost of an unmeasured row. A low estimate admits many rows, so it still recovers.

## New scenarios

The matrix had missed the [resumed move](../placement/resumed-partition-move.md) because its data fits into one page. `resumed_move` and `spilled_rows` have 150 MB of vectors, and only 32 users, for the sake of brute force.
`packet_delay` uses a TUN device, since the test machine's kernel has no netem.

## Cost

The 300 seeds of CTest cover 121 simulated seconds each, against 99 in a sample of 120 before.
