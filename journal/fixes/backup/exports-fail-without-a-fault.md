# Exports failed or hung although their snapshot was pinned

A simulation seed showed the first two faults ([paged-export.md](../../design/paged-export.md)). Model testers found the hung disk, and suspected the short lease. The outage came up while that was fixed.

| Symptom | Cause | Fix |
|---|---|---|
| A call got `TRYAGAIN` after a delta run or a compaction | A pin keeps the data, and not its segments | The load fetches the manifest again. It continues if what it has read is a prefix of that, and otherwise starts again |
| A call that outlasted its client's timeout never succeeded | A call without a cursor shared no load, and the last page dropped the shard even if nobody read it | All calls share one load. A finished shard stays for as long as its call took. The tools double the timeout of an export call that has timed out, since their retry may reach another node |
| A failover ended a lease up to 10 s early | The head dated it by the uptime of the previous commit | An inherited pin gets 10 s more. The head keeps the old end, so failovers do not add up |
| A backup got `GONE` after an outage of 30 s | The lease aged while nobody could renew it | Pins age only while the coordinator answers heartbeats. An inherited one has at least 10 s |
| A node with a hung disk never answered an export or `KNN.CHANGES` | The call waited for a local segment or a spilled row | It gets `TRYAGAIN` once both it and the disk test have lasted a failure timeout |

Keeping the replaced segments was rejected for the first: the list would have to survive a failover, and would count twice on the disks. Restarts end, because each delta up to the snapshot is packed once, and only a
small last run is rewritten. A timeout on the local read alone would have missed the scratch file.

**Tests.** `tests/scenarios/export_recovery_test.cc` has a case for each row, and `tests/regression/test_hung_disk.py` runs the last on real processes.

**Cost.** After a failover or an outage, an abandoned pin delays erasure for that much longer.
