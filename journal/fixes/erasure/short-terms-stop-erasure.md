# Repeated crashes of the coordinator stopped the erasure

**Found by** a model developer that followed a lead, on five real nodes. A lease was taken once, a user was deleted, and each coordinator was killed after a fixed time. `problems` never named the erasure.

| Lease | Seconds between kills | Snapshot interval | `--erase-timeout` | The vector was gone after | With the fix |
|---|---|---|---|---|---|
| No | 8 | 1 s | 20 s | 25 s | |
| Yes | 20 | 1 s | 20 s | 62 s | |
| Yes | 8 | 1 s | 20 s | Not in 158 s | 71 s |
| No | 12 | 0 | 120 s | 61 s | |
| Yes | 12 | 0 | 120 s | Not in 290 s | 111 s |

Each figure is one run, which looked at the files once per kill.

| Cause | Fix |
|---|---|
| Each coordinator gave an expired pin 10 s more, because the uptime that dates it might have advanced while no client could renew it | The uptime advances only while the coordinator serves calls. The 10 s now count from the stored end |
| Each term waited a whole collection interval for its first trim without a round, and for its first GC generation. Shorter terms kept expired pins, and in the simulation also orphans with the vector | A term's first collection is due after at most one failure timeout |

**Rejected by argument.** Extending a pin only once would fail a running backup after an outage and one more failover. A limit derived from the erase timeout would fail it in a long outage.

**Tests.** The three cases `ExportRecoveryTest.ShortTerms*` fail without the fix. `LeaseOutlastsAnOutageOfMostNodes` covers the opposite fault.

**Cost.** One more inventory of all nodes per term. Tokens and change records also stop ageing while the coordinator lacks a majority.

**Limit.** A new coordinator does not know the leases' names, so `RELEASE` does not end an inherited pin. That lasts up to 50 s of served time, during which its snapshot is readable.
