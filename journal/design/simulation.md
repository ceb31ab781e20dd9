# Run the production node in a deterministic simulation

## Problem

Most of the protocol's cases are interleavings: a commit whose reply is lost, a step that arrives after the next epoch, a disk
that comes back old during a repair. The tests with real processes inject about one fault in five seconds and cannot replay a
failure. The simulation runs 68 simulated seconds with overlapping faults in 0.2 core-seconds, and replays exactly.

## Decision

The protocol code reaches time, threads, disk, network and metadata only through four interfaces, and the simulation replaces
those. A separate model of the protocol was the alternative; it would not have found the bugs below that are in the engine's
bookkeeping and not in the protocol. The price is that jobs run atomically and that etcd, TCP and POSIX files are not covered.
[verification.md](verification.md) has a bug that sat exactly there.

Each seed enables a random subset of the faults and lowers a random subset of the thresholds. Probes count the rare paths, and
CI fails if its 300 seeds no longer reach one, so a change cannot silently remove coverage.

## Bugs that it found

| Symptom | Cause | Commit subject |
|---|---|---|
| Wrong lists after an abort | An aborted round kept its removed IDs | Fix the faults that the simulation found |
| A segment without copies | One transient read error marked it corrupt for good | The same |
| A drained node was back in the placement | Retirement did not outlast its next heartbeat | The same |
| An export failed after a failover | Only the old coordinator's memory held its round | The same |
| An undetected rollback of the metadata | The newest revision was lost when all nodes stopped | The same |
| Acknowledged writes lost | Deltas written with a node down had two copies, and two disks were then lost | Store every delta on the full number of nodes |
| A failed assertion | A node left out of an epoch learned of later rounds from heartbeats, then got a delayed step | Refuse a delayed step that a later round has overtaken |
| A drain never ended | The draining node was the only one in its failure domain, so it kept getting segments | Let a drain end under load |
| A removed file reported as corrupt | An inventory overlapped the removal | The same |
| A pipeline saw snapshot 1, then 0 | A lookup that failed at once overtook a queued one | Fix lookup order, the cluster time and recovery in a partial partition |
| A cutoff time from a wrong clock | Old reports of retired nodes widened the tolerance | The same |
| No progress in a partial partition | A coordinator that reached no holder of a segment never resigned | The same |

The table is reconstructed from the commit messages; the failing seeds were not recorded.

## A bug that it missed

`KNN.SNAPSHOT` and `KNN.INFO` take their record from the coordinator, and that reply could overtake the step that tells the node
of the publication. A `MINSNAPSHOT 0` lookup on the same connection then read the previous snapshot. Reading the code found it;
on four local nodes it happened once in 4,236 pipelined pairs. The simulation compared lookups only with earlier lookups.

Comparing them with the node's earlier records too failed none of 40 seeds, because the window is one message long. With a
lookup right after each record, 35 of 40 failed. The node now refreshes its publication before it returns a record of a snapshot
that it has not observed. A floor kept by each connection was the alternative; it would turn these lookups into waits or
`TRYAGAIN`, and each front end would need it.

## Faults that it did not inject

Release 0.1.0 passed 10,000 seeds, yet had four faults within the simulation's reach. In each case the checks or the injected faults stopped just short.

| Fault of the engine | Why no seed found it | Change | Seeds that fail on the old engine |
|---|---|---|---|
| Two wrong clocks of five expire every item | Only one clock was ever wrong | Any minority is wrong, with a power loss | 2 of 800 |
| Writes are acknowledged on empty directories | At most two disks were damaged, and they never came back | All nodes start empty, and later get their directories back | 85 of 800 |
| A deleted user's vector stays on disk | Only the deletion of all rows was checked, with further snapshots | A few users with unique vectors are deleted, and the cluster idles | 36 of 800 |
| Trimming falls behind the writes | The check took snapshots until the rows were gone, which hid a limit per round | One snapshot must free 300 log records | Not run |

Two in 800 was too few for the 300 seeds of CI, because the nodes restarted at random times and rarely in the harmful order. Now the machines with wrong
clocks start first. With the majority of all members replaced by a majority of those heard, 3 of seeds 0 to 299 fail.

The first run with the new faults also failed one seed through the simulated operator's mistake. A drained node rejoins when it restarts, and the operator
discarded the machine between the restart and the status that showed it. The operator now drains such a node again, but only one that has restarted.

## Bugs that it found in the rewritten engine

| Seeds | Symptom | Cause |
|---|---|---|
| 2 of 3,000 | A coordinator's event loop never yielded again | A commit without enough witnesses closed the metadata session, and the recovery loop retried a call that now failed at once |
| 2 of 3,000 | Every export outlasted the client's timeout | With the lowered delta size, the loader read one delta per round trip from a chain of over 1,000. Its batches got a minimum size, and the timeout stayed |
| 1 of 2,000 | All nodes refused the metadata as rolled back, for good | A recovery of the metadata dropped the unwitnessed first transaction of a term, after the nodes had stored its revision |

None of them occurred in the first 450 seeds, so the 300 of CI are no substitute for a long run.

## A quarantine of the wrong node

Seed 655 fails at commit b73ddea, in the phase "progress under a lasting fault". Four nodes remain, and the links from node 8 to nodes 0 and 7
are cut. All three send heartbeats to the coordinator, node 2. It quarantines nodes 7 and 0 in turn, three times each, and never node 8.
The run ends 239 s after the cut, with rounds still failing. Three things combine in `Recovery::QuarantineFailingNode`:

- A failed link scores 2 for its destination and 1 for its source. `scatter` exposes only the link from 8 to 0, so node 0 reaches the threshold
  first. In `recover`, node 7 returns the error of its own failed call, which `StepCaller::CallNode` records as a link from 7 to 7.
- With one node quarantined, three remain, and `Membership::QuarantineNode` refuses to go below the copy count.
- All scores are cleared after a quarantine and after a refusal, so the end that both links share never accumulates any.

The scoring is the same as in the earlier runs below; changes elsewhere shifted the seeds. A fix shifts them again, so it needs a test of this
partition, and a pass of seed 655 would show nothing.

## Runs

| Commit subject | Seeds | Result |
|---|---|---|
| Turn off the clang-tidy checks that flag idioms of this code | 0 to 9,999 | All passed: 887 million events, 675,259 simulated seconds |
| Let the fault shim run under the sanitizers | 10,000 to 12,999 | All passed |
| Do not restart a node again while the fault test awaits its rebuild | 0 to 1,749 | All passed |
| Correct a figure of the soak | 0 to 9,999 | All passed: 892 million events, 676,619 simulated seconds |
| Record the second run at scaled 0.1 on separate machines (b73ddea) | 0 to 9,999 | Seed 655 failed, as described above; 984 million events, 676,704 simulated seconds |
| Document the quarantine of further suspects (7535342) | 0 to 9,999 | All passed, after [the fix](coordination.md#which-node-to-leave-out) |
| Use clearer names, and number the release 0.2.0 (d9fc28c) | 0 to 9,999 | 1,378 million events. Seed 8241 failed through the simulated operator: a drained node rejoined one phase later than the operator looked for it. It passes since the operator looks there too |
| Let no timed-out speed test pass, and unlink only a name that was absent | 0 to 9,999 | Seed 1103 fails with a delay of 10.4 s, until [the pings and the new order of work](slow-nodes.md#shortening-the-detection). The unreachable node is the coordinator: the election takes 2.3 s and its hanging inventory call 3 s, and a replan then starts before the late snapshot is published |
