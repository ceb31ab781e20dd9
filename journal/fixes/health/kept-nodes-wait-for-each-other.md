# Two kept nodes waited for each other

An independent tester of the deferred evictions restarted one of six nodes and hung the disks of two others. Snapshots stopped for 28 to over 130 s, against 5 to 8 s in release 0.7.1.
It was a regression of [keeping the only copy of a shard](quarantine-of-the-only-copy.md).

| Cause | Fix |
|---|---|
| Each hung node was the target of some of the other's only copies, so both stayed for 200 failure timeouts | A kept target counts only while it waits for a working node itself, so no cycle lasts |
| The loaded copies were switched in only once every shard had one, and only if the step waited for their own holder | Shards with only kept targets do not delay the switch, and a step that waits for any kept node ends |
| A node was kept although its lists might be in the scratch file on its hung disk | A node with spilled rows is not kept once its disk fails reads or has hung for a failure timeout |
| A read from a hung node took 9 s, after which it was avoided for 3 s. The reader's own disk always came first | A source is avoided for four times the duration of its failed read, the own disk too |
| No load starts while the epoch waits for an inventory, possibly of the kept node (found by reading) | No node is kept after 5 failure timeouts of that wait |
| The limit of 200 failure timeouts did not cover a shard whose second holder never finishes its configure step (found by reading) | It now does |

With the tester's steps, the longest times without a snapshot were 6.2, 6.4 and 6.8 s in three attempts, and without a lookup 4.9 to 6.2 s.
`DeferredEvictionTest.TwoHungNodesDoNotWaitForEachOther` fails without the fix for two of its three seeds, with no snapshot for over four minutes. The last four rows have no test of their own.

The cost is that lookups fail for the shards that two kept nodes were to load from each other, until a working node has loaded them. A placement that takes such targets away from kept nodes would avoid that, and was not tried.
The coordinator does not know which rows are spilled, so a node is also evicted if its lists are all in memory. A node whose read has timed out is the last choice for new segments for up to 12 failure timeouts.
