# Small failure domains filled before the cluster was full

A model tester that attacked the fix for [full disks](../disk/full-disks-stop-snapshots.md) loaded domains of 10, 1 and 1 nodes. Snapshots stopped at 44% of the disk capacity, with ten disks nearly empty.

**Cause.** A commit had just come to need two domains, and the capacity still required only distinct nodes.

**Fix.** With three or more domains, the capacity requires a domain per copy, and the room for a round requires two. Two would not do for the capacity: writers fill a small third domain with their optional copies, and after the loss of a large domain,
no commit would fit. With two domains, a commit needs only one, and nothing changes.

A model tester of that fix stopped one of six nodes in three domains, and the share rose from 0.71 to 1.24. The three domains now include the members that are down, and the live ones need room in two. The next tester showed that a down member must keep its own disk size, and not take that of the first live node.

**Tests.** `ThreeEqualFailureDomainsKeepTheirCapacityWithoutOneNode` and `CapacityTest.CopiesNeedDistinctFailureDomains`.

**Cost.** Uneven domains have less capacity. The first node of a third domain can make a cluster full until that domain has grown.
