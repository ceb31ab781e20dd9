# Leads on hangs, the network and unexplained delays

Model testers suspected these from the code, or saw them once.

## Reproduced and fixed

**A background load restarts without end.** Retention keeps a load's segments for a sixteenth of `--erase-timeout`, and each pass of the erasure then replaces them. With a timeout of 10 s, steady deletions and jobs of 12 s,
a simulated node was still joining after 120 snapshots. A longer pin would delay the erasure. Instead, a load whose first segment was replaced twice reports itself as ready, and the next epoch finishes it on the compute threads
while no pass can start. The rounds wait for that. Test: `ErasingShardMoveTest.LoadEndsAlthoughEachAttemptOutlastsItsSegments`.

**Half-open connections after a partition.** Five real nodes under load were all cut off from each other for 7 s. After 3 of 4 such cuts a round failed, and once a healthy node was quarantined. Cutting off one node, which changes the
placement, showed nothing in 4 tries. If a cut drops the acknowledgment of a reply, the server gives up the connection, while the idle caller probes only every 300 s. Callers now probe every second until the silence timeout
after their last call has passed, and 16 of 16 cuts then ended without a failure. Closing all idle connections in every outage of the coordinator was rejected, because each failover would cost a handshake per pair of nodes.
The cost is about four probes after each burst of calls. Test: `TcpTransportTest.ProbesAConnectionUntilItsServerCanNoLongerTimeOut`.

**`status` calls a snapshot overdue during an initial load.** It compared only the age with the interval. While acknowledged rows are of a kind that the newest snapshot lacks, it now says so instead. The alert `SnapknnSnapshotLate` still
follows the age alone. Test: `StatusTextTest.CallsNoSnapshotOverdueDuringAnInitialLoad`.

## Fixed earlier

| Lead | Entry |
|---|---|
| The drain of a rejoining node is dropped | [drain-removes-majority.md](../placement/drain-removes-majority.md) |
| A search blocks for 10 s beside a paused node | [search-beside-a-faulty-node.md](../lookups/search-beside-a-faulty-node.md) |
| A tool does not retry its first connection | [clients-fail-over-from-every-wait.md](../clients/clients-fail-over-from-every-wait.md), [first-connection-not-retried.md](../clients/first-connection-not-retried.md) |

## Refuted

| Lead | Evidence |
|---|---|
| A restart of all nodes gives no shards to those that were quarantined | They hold none at first, because nothing can test them before the first epoch, and the status shows them as `joining`. Two of five real nodes had their full share 2.6 s after that epoch, after `SIGTERM` and after `SIGKILL`. `StallTest.GivesShardsToAQuarantinedNodeAfterARestartOfAllNodes` passed without a change |
| A replaced coordinator answers `KNN.STATUS` | It needs its lease for that, which ends before any successor can be elected. `StallTest.AReplacedCoordinatorReportsNoStatusOfItsOwn` passed without a change |

## Not reproduced

| Lead | What was tried |
|---|---|
| `cluster up --nodes 1` did not return in 150 s | 51 starts at a load average of 100 to 200 took at most 3 s. Its wait has a timeout. The node's threads then ran at nice 10, which other programs [could starve](../lookups/lookups-starve-rounds.md) |
| A failover waits for names during a DNS outage | Only read. Nodes resolve all members' names in advance, 8 per second, which `tests/fault/test_addresses.py` checks. A process that starts during the outage has no answers, and etcd resolves its peers' names itself, so both need the DNS server for new connections |
| Gaps of 61 to 91 s on 108 nodes | The virtual machines were not available. The time went into loading shards, at nice 10 beside the event loops of nine nodes per two cores, which fits that starvation |
| A failed call and a second replan on a large node; stalls of etcd on 1,000 nodes | Neither run kept logs, and neither size was run again. On a shared machine, the etcd members of unrelated clusters stalled at the same moments for up to 10 s, while its disk was overloaded |
| Fault scenarios time out before their first fault on an overloaded machine | With the new nice values, four still failed when each event loop got 5% of a core and waited for it 60% of the time. Their failure timeout of 1 s is then shorter than a few calls, so terms and epochs keep ending. Such a machine needs a longer `--failure-timeout` |
