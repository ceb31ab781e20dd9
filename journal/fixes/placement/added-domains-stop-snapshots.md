# Two small added failure domains stopped snapshots

**Found by** a model tester of the rule for [copies in several domains](copies-in-one-failure-domain.md).

**Symptom.** Two of 16 nodes, at 80% of the disk capacity, each got a domain of their own. The repair filled both disks. Removals then got `BUSY`, and snapshots stopped.

**Cause.** From the third domain on, every commit needs two. Those two disks therefore had to hold a copy of everything. Inserts and drains pass admission, but a change of the domains did not, although it can lower the capacity by any factor.

| Option | Verdict |
|---|---|
| Let the repair leave more room | One round of a large cluster can exceed the small disks by itself |
| Remove old copies from the small domains | Takes a domain from data that was committed in two |
| Commit in one domain if the others are full | The rule for a safe segment would depend on the free space |
| Keep the nodes out | A member with a new label would be down, and a domain could not grow node by node |
| Admit the nodes, and defer their domains | Chosen. The rule and its audit are unchanged, and the data is as safe as before the change |

**Fix.** `DomainPolicy` gives a placement the reported domains only if the [bound](../disk/full-disks-stop-snapshots.md) fits into them, or if they cost no capacity. It checks again every second, so they take effect together once enough nodes, disk space or
removals have come. The status shows the domains in effect, and `problems` names the nodes that wait.

The first version lost a deferred domain in a failover, because the new coordinator took each process's domain from the placement. Heartbeats now update it.

**Tests.** `SmallDisksDomainsTest.NewDomainsTakeEffectOnceTheyHaveRoom`, `DomainPolicyTest`, and `tests/regression/test_failure_domains.py`.

**Cost.** A deferred domain protects nothing. A cluster that 0.4.0 has given such domains keeps them until the nodes restart with their old one, are drained, or get peers.
