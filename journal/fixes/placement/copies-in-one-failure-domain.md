# All copies in one failure domain

**Found by** two model testers, of clients' histories and of the operator's procedures.

**Symptom.** The loss of one of three zones stopped snapshots and lost data, although the status had been healthy. Either the zone had been cut off for 5 s while it
took writes, or the zones had been set or added after the data was written.

**Cause.** Domains only ordered a writer's candidates. Its hedged copies ended at any three syncs, and the commit, the repair and the status counted holders.

**Fix.** `storage::CopyRule` counts domains for all of them ([the levels](../../../docs/internals/storage.md#copies-of-segments)). A writer with three copies in one domain goes on
with candidates of other domains. The repair adds a copy in a missing domain, and the [removal of surplus copies](surplus-copies.md) completes the move. Rounds wait, and
quarantines end, if the live nodes cannot satisfy a commit.

| Option | Result |
|---|---|
| Require three domains for a commit | Rejected: the outage of one of three would stop writes |
| Count only live domains for a commit | Rejected: a zone with most nodes would acknowledge alone during a partition |
| Let a drain wait until every segment is in all live domains | The first version. A model tester's cluster, whose third domain had one unwritable disk, showed that no drain could then end. A drain now waits only for the domains that it would take away |

The repair had two related faults, which a model tester of the core confirmed. It preferred a new domain even if its only disk was full, and it remembered a failed target for one
pass, so two failing disks took turns. A target now needs room, and one that fails is left out for a doubling delay. `problems` counts the segments for which no disk remains.

**Why the tests missed it.** Each node of the fault matrix was its own domain. The simulation had shared domains, but no fault followed them and no check read them. It now cuts off
domains and audits the copies; with release 0.3.0, 4 of 300 seeds report full replication of a segment in two of three domains, beside those that fail earlier. The scenario
`failure_domains` sets domains by a rolling restart, and then erases each.

**Tests.** The cases of `SegmentSafetyTest` with `Domain` or `Disk` in their names.

**Cost.** With three or more domains, writes stop while only one works. With two or three, each domain stores a copy of everything, so a small one fills first. Writers and the repair skip it
from 0.8 of its disks, and segments then stay under-replicated. The first version let writers fill it, and a model tester showed that commits then found no second domain after the loss of a large one.
