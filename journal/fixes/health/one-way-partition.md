# A one-way partition quarantined the larger side, node by node

An independent model tester dropped the connections that one failure domain opened to three others. Snapshots stopped for 52 s on 10 nodes and for 306 s on 70.

`LinkTester::FindSmallerSide` accepted a cut only if the pings of both ends failed, so the coordinator fell back to quarantining suspects in turn. If only the source's ping fails, every node now pings the destination.
Those that fail are the source's side, and the smaller side is quarantined at once.

`ManyNodeFaultTest.AOneWayPartitionQuarantinesOnlyItsSmallerSide` publishes within 10 simulated seconds on 30 nodes, and had published nothing after 131 s before. On 30 real processes, the fifth snapshot after the cut came after 14 s, and only the 6 sources were quarantined.
The cost is one more round of pings, only for such a cut.
