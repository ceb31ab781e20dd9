# Check histories of real processes against brute force

## Problem

The [simulation](simulation.md) replaces etcd, TCP, threads and the file system, and shares C++ types with the engine. A second
check had to cover those parts and share nothing: Python, the public commands only, and its own brute force.

## Decision

A load records every request and reply, and a checker tests the record afterwards. A general linearizability search is not needed,
because replies state positions and snapshot numbers: they give the order, and each promise becomes a direct test. Every write
inserts an item with a new ID, so a lost write changes a record's counts even if no list shows it.

## One corrupt etcd database destroyed all metadata

Neither the simulation nor 57 passing fault scenarios showed this. It came from comparing the claim "nothing is lost while a minority
of the disks are old, empty or corrupt" with what etcd checks: its WAL and snapshot files have checksums, its database has none, and
no test corrupted a member.

A recovery copied the source member's database to every member. With that file truncated, all three etcd processes panicked. The next
session found the new replica more advanced and deleted the intact old one, on every member: total loss from one bad file and a restart.

| Option | Verdict |
|---|---|
| Validate the database before using it | Needs a reader for bbolt's pages, and still misses changed bytes inside values |
| Keep every old replica until a new one serves | Saves the data, but the cluster stays down until an operator finds the good copy |
| Each member keeps its own database if its log is a prefix of the source's | Chosen. Corruption stays on one member, which rejoins as a learner. It also saves the transfer |

A member that is behind the source's Raft snapshot still needs the source's database. That takes a second fault, and the third
member keeps its data.

The same reading gave a second bug: etcd returns a value with a flipped bit, and omits a key whose prefix is damaged, without an
error. With a damaged head or round record on the member that the coordinator happened to read, the cluster did not come back.
A missing round record would have given wrong lists. Values now carry a checksum, and the head carries the XOR of the keys' hashes.
etcd's `--experimental-initial-corrupt-check` was not used: it runs only at startup and cannot tell which side is wrong.

Checked against etcd 3.4.23 without finding a mismatch: 128 operations and 1.5 MiB per transaction (the engine stays below 100 and
1 MiB), no size limit on the gateway's responses (24 MB passed), duplicate keys in a transaction, and periodic compaction. The engine
uses no leases and no watches.

## Coverage that was missing

Counting record fields in the histories showed that hot items and several regions occurred in most snapshots, but refills in 0 of 60
and unpublished rounds in 1 of 60: the reserve absorbed every removal, and a 400 ms interval has no early rounds. No scenario used TLS.
The `refills_*` scenarios (no reserve, 2 s interval) and the `secure` ones fill these gaps; the first has refills in 24 of 28 snapshots.
Nothing tested that a token lasts 10 minutes; the simulation now does, and a lifetime of 9 minutes fails 5 of 100 seeds. The fault
scenarios had never run under a sanitizer: the preloaded shim deadlocked in `dlsym`, called from the allocator's first clock read.

## Separate machines

The first run gave each of 12 nodes its own failure domain. Every promise held, but cutting off one zone of four nodes stopped snapshots
for the whole fault (14 to 18 s), because some segment had all three copies there. Writes went on. With `--failure-domain` set to the
zone, the same faults delayed snapshots by 4 to 7 s. In a partial partition (two zones cut from each other, both reaching the third),
snapshots stopped for 22 s in the first setting and 5 s in the second.

The run of commit b73ddea passed 13 of 13 checks in both clusters. The longest gap between snapshots was 30 s with 12 nodes, as before, and
61 s with 108 nodes, after 84 s in the previous run. Status samples in that gap show the step that loads shards, after the power loss on all machines.

## Half-open connections

Relays had run under the checker only in the simulation. With 108 nodes on 12 VMs every check passed, but the log showed recoveries
that failed with "Connection reset by peer" long after a machine was back. A power loss sends no FIN, idle connections have a keepalive
of 300 s, and a node learns of each dead connection only by losing a call on it. Each lost call aborted a round or a recovery, and two
of them quarantined the healthy node. Once that happened while another zone was down, and left segments without a live copy. The local
`power_loss` is a kill, so its kernel closes the connections, and the simulation has no connections at all.

| Option | Verdict |
|---|---|
| A short keepalive on idle connections | Not tried: one probe per second on every connection, and a fast reboot still wins the race |
| Resend a call that fails on a reused connection | Not tried: the transport promises at-most-once delivery |
| Close the idle connections to a member whose incarnation changes in a placement | Chosen. It cannot fail a call |

With the same faults, from the first power loss until the replaced machines had rejoined, phases that lost a connection to a running
node fell from 20 to 0, and quarantines from 3 to 0. The new fault `reboot` destroys the sockets behind a partition. It first passed without
the fix, because the load's calls revealed every dead connection within the outage; with the load paused it fails 2 of 2 runs.

The same failures remained after partitions, where only the side with unacknowledged data times out: about 10 phases and one
quarantine. Leaving or rejoining a placement now counts as a change too. That covered the calls to a node that was cut off, but not its
own, nor an [outage without a majority](../fixes/leads/leads-hangs-and-network.md).

The wrong guess was that these failures explained a gap of 91 s between snapshots. After the fix the gap was 25 s and then 84 s, mostly
in the step that loads shards. It reads each round's delta of each shard separately, with nine nodes on two cores. It was not profiled.

## Pipelines and storm coverage

The load sent one command at a time, although a node runs a pipeline's commands concurrently. With pipelines, the checker found on release
0.1.0 a default lookup that returned snapshot 18 right after `KNN.SNAPSHOT` had returned 19 on its connection: the record had overtaken
the publication. "Observe a snapshot before returning its record" fixes it.

Counting storms in the history showed that the first 108-node run had no hot burst in 373 snapshots. It used `inner_product`, and a primary
had 13 users, of which 4 must contain a candidate. With `l2` and 3,500 users it had 32. A burst and its takedown also cancel out inside one long
snapshot, so `--storm-period-s` slows the storms together with the snapshot requests.

## The soak

A first look of 19 minutes suggested that etcd's memory grows without bound. Over the hour it is a sawtooth: each member holds 5,000 to
15,000 Raft entries in memory, and the three fell from 229 to 207 MiB at the second Raft snapshot. Nothing was changed. Disk use rose from 3.4 to 6.5 GB in the first 1,100 snapshots, which looked like a leak
too. The deltas of the initial load stay until every shard has a checkpoint, and idle shards get one in 1,024 rounds. It then fell to
3.4 GB and stayed there. Between minutes 4 and 7 another job exhausted the machine's memory, and the kernel killed the etcd processes;
the cluster recovered by itself, with one snapshot 164 s late.

A second soak of 35 minutes, after the allocator got huge pages, showed the nodes' memory rising by 20 MiB per minute. Per process it was
a step, not a slope: `khugepaged` went through the nodes in turn, and the first ten moved by at most 7 MiB each in the next five minutes.

In a 63-minute run of commit a20d780, the nodes' memory rose by 22 MiB per minute, from 4,118 to 4,919 MiB at minute 42. Speeding up `khugepaged` for
one minute raised it to 5,070 MiB, and it then fell to 4,922 MiB at minute 59. Two runs of b73ddea on separate VMs tested that explanation:
with the default scan rate, memory rose from 4,141 MiB and stayed between 4,860 and 4,930 MiB from minute 45. With 100 times the rate, it was
4,974 MiB at minute 2, and between 5,027 and 5,073 MiB from minute 20.

In all three runs, `--verify-every 100` verified nothing, and `bench` exited with 0. It drops a sample when a lookup returns `GONE`, and a sample
reads the previous snapshot, which is retained for only 1 s at this interval. `snapknn verify` checked the two runs of b73ddea instead.

## Runs of the fault matrix

| Build | Result |
|---|---|
| Before the checksums and the speed work | 57 of 57 |
| After the speed work, on a machine with a load average of 60 to 90 | 58 of 64; the six failures are below, and passed after their fixes |
| With those fixes ("Correct a figure of the soak"), in one run | 64 of 64 |
| With pipelines in the load: 56 scenarios at "Also close idle connections to a node that returns from a partition", the other 10 on a later build | 66 of 66 |

Five failures were the test's own. To reach the phase `rebuild`, it restarted a node every 3 s, and on the overloaded machine a recovery
took longer (up to 17 s), so the phase never came. It now waits while a recovery runs; its deadline and checks are the same. A recovery
reads every delta since the shard's checkpoint separately, on low-priority threads, which is the likely reason that it suffers so much.

The sixth, `failed_sync`, was a bug. A failed sync of the data directory made every later write on that node fail until a restart. A
transient error that struck between a file's sync and the directory's therefore removed a disk for good, and snapshots stopped during
the next fault. The latch protected a name that is visible but not durable; the failed write now removes that name instead.

## Failover time

A killed coordinator delays a snapshot by 7 s, and another node by 4 s. The difference is a second wait: the new coordinator gives its
predecessor 3/4 of a timeout to send a heartbeat. Skipping that would gain only about 1.3 s (estimated), because inherited read leases
block publication for 2.2 s anyway, and the wait is what lets the last coordinator reveal a rollback after a full restart. It stays.

## After the last fix

At 7535342, the whole fault matrix passed in one run, on a machine that an initial join kept busy. The check on separate machines was repeated with the
same faults, and both clusters passed all 13 checks. The storms on 64 nodes (`all-storms`, `all-storms-kill`, `viral`, `viral-expiry`, `edge` and
`edge-concentrated`) were verified on 8-core machines: the worst lag was 2.7 s, and 5.7 s with a node killed.

## Wrong starts

Three new steps each fail on release 0.1.0: `clock_ahead_at_start:node+node` (`check_cutoff_times`), `wrong_directory:nodes` and `foreign_directory:leader`
(both `check_progress`). The first version of the last one passed on that release. The other cluster had been started once, so its Raft term was no higher, and
recovery did not prefer its log. It is now started four times.

A step that delays packets by 300 ms was dropped, because the test kernel has no `netem`. `low_bandwidth` uses `tbf`.

## The feed commands

The models were written from the interface before the engine had the commands. `check_changes` does not use the shard hash: it requires that the replies of all
shards together list each changed user once. A write with `SOURCE` that got `CONFLICT` counts as settled, which is sound only because the load never expects an
offset above the stored one. `check_snapshot_interval` judges only a status whose newest cutoff follows the acknowledgment, since a replaced coordinator may still
answer `KNN.STATUS`.

## The long suites before release 0.7.1

They had not run for three releases. The first pass, on 0.7.0 and the commits just after it, found one bug of the system and seven of the tests.

| Failure | Cause | Fix |
|---|---|---|
| `refills_kill_node_by_phase` | [A sort by a changing key](../fixes/health/sort-by-a-changing-key.md) crashed the coordinator | Each key is read once |
| Seed 7300701 | 720 KB of backlog drained steadily in 141 s, in rounds of 1.5 KB | Time in which the backlog shrinks is exempt, up to what its rounds take |
| Seed 3367 | The 242 refills of a mass expiry took 31 rounds of 8 searches, which counted as the delay of a fault | Each such round counts as a usual delay. That could hide a stall in the same snapshot |
| Seed 3796 | The read fence workload kept cutting nodes off after the faults had healed | Its cuts end with the faults |
| `test_round_waits_for_space_on_full_file_systems` | In about one run of six, the bounded round fits into memory and fails at its first segment. Half as many users again did not change that | The test repeats until a spill fails |
| `ci_reboot` under the address sanitizer | The load read its settings before the first placement, without `shard_count` and `shard_hash` | It waits for the shards |
| `JoinTest.EqualsBruteForceInCones` on ARM | One shape reaches the tail bound at most once per kernel. Its lists were exact | Further seeds |
| `test_users_of_one_topic_stay_within_the_limit` | The capacity now refuses its 740,000 users at 600,000 | It fills the capacity |

Nine runs of eight scenarios timed out while compilers or tests of 12 to 24 nodes shared their cores, and each passed on cores of its own. One of them also violated `check_offsets` and
`check_source_writes`, which take a write of unknown outcome as not applied. The crash appeared only in that overload.

The second pass used the sources of `src/` at 915e08c3, on a busy machine.

| Suite | Result on those sources | Only in the first pass |
|---|---|---|
| Fault matrix | 94 of 94, in 20 minutes with up to 16 at once | |
| Simulation, at dc582a60 | Seeds 0 to 9,999 pass | |
| Upgrades | 4 and 66 nodes from 0.6.0 and back; 15 of 15 tests of stored data | 12 of 12 tests of etcd's versions |
| Planted bugs | 4 of 4 detected | |
| ARM | 39 selected C++ tests, and 12 of 12 comparisons with x86-64 | 501 of 502 C++ tests, in 10,000 CPU seconds |
| Slow tests | Only the upgrade of 66 nodes | 67 of 68 pass or are expected failures |
| Sanitized clusters | Not run | With each sanitizer, 393 tests pass, 9 are skipped and 1 fails, without a report. Under the thread sanitizer, `ci_secure_refills` did not load its users within 60 s on two cores, and passed on eight |

## Results of commit d9fc28c

All 72 scenarios passed in one run of 17 minutes, five at a time on a loaded machine. All four planted bugs were detected.

## Results of release 0.1.0 and of commit 7535342

| Run | Result |
|---|---|
| Fault matrix | All 66 scenarios pass in one run at commit 7535342; [another section](#runs-of-the-fault-matrix) lists the runs |
| Simulation | Seeds 0 to 9,999 pass at commit 7535342. [simulation.md](simulation.md#runs) lists the runs |
| Address and undefined-behavior sanitizers | No report from the C++ tests and 300 seeds at commit df3462f, nor from 113 tests with real processes in release 0.1.0 |
| Thread sanitizer | The same, without the seeds |
| Planted bugs | 4 of 4 detected |

### Separate machines

Two clusters of commit 7535342 with TLS and passwords shared 12 two-core VMs in three zones, with round trips of at least 2 ms. Their metadata
members ran on 3 more VMs. On a 16th, for each cluster:

```sh
python3 -m tests.fault.load --endpoints HOST:PORT... --security-directory DIR --history history.jsonl --duration-s 510 LOAD_FLAGS
python3 -m tests.fault.checker history.jsonl --clock-tolerance-ms 100
```

The faults were two-way, one-way, three-way and partial partitions; pauses of the coordinator, a machine and a zone; a killed
coordinator; power loss on 1, 5 and all 15 machines; packet loss; and a node's and a member's machine destroyed and replaced.

| | 12 nodes | 108 nodes, with relays |
|---|---|---|
| Settings | All defaults | `--dimension 8 --k 8 --snapshot-interval 2s --window 15s --reserve 2 --threads 1`; one failure domain per zone |
| `LOAD_FLAGS` | `--storm-period-s 6` | `--storm-period-s 4 --user-count 3500` |
| Writes, snapshots, lists checked | 16,263; 209; 0.75M | 11,954; 268; 1.66M |
| Snapshots with a hot burst, a takedown, a window edge | 27; 15; 22 | 31; 13; 40 |
| Snapshots with balls in several regions, refills, unpublished rounds | 208; 67; 17 | 263; 246; 24 |
| Checks passed | 13 of 13 | 13 of 13 |
| Longest time without a snapshot | 35 s: a partial, then a three-way partition | 66 s: power loss on all machines, then packet loss |

### Recovery times

16 nodes with 300,000 users and 2M items (`--scaled 0.001`) shared an 8-core AMD EPYC VM, with the default failure timeout of 3 s. The first two rows
cover four kills at commit 7535342, and the last one three runs of release 0.1.0 on 4 cores.

```sh
snapknn bench --nodes 16 --threads-per-node 1 --snapshot-interval 5s --scenario kill-node,kill-coordinator --directory DIR
```

| Event | Next snapshot | Longest lookup |
|---|---|---|
| A node is killed | 3.0 to 3.2 s after it was due | 0.01 s |
| The coordinator is killed | 6.1 to 6.7 s after it was due | 1.6 to 1.8 s |
| All processes are killed, then `cluster up` | 9.9 to 11.3 s after the command | The first is answered after 7.2 to 8.8 s |

A restart searches no user (`search_count` is 0). The initial join took 65 s.

### Soak

Two runs of 62 minutes at commit b73ddea, each alone on a VM with 4 AMD EPYC cores and `transparent_hugepage/enabled` set to `madvise`:

```sh
snapknn bench --nodes 16 --scaled 0.001 --snapshot-interval 1s --snapshots 3700 --verify-every 100 --directory DIR
```

Totals were sampled every 30 s. Ranges cover minutes 20 to 61.

| | `khugepaged/scan_sleep_millisecs` 10000 (the default) | 100 |
|---|---|---|
| The nodes' memory at minutes 2, 20, 44 and 62 | 4,141; 4,500; 4,866; 4,854 MiB | 4,974; 5,032; 5,027; 5,046 MiB |
| The nodes' memory | 4,500 to 4,930 MiB | 5,027 to 5,073 MiB |
| The nodes' disks | 3,141 to 3,149 MiB | 3,141 to 3,149 MiB |
| etcd's memory, which falls at each Raft snapshot | 192 to 233 MiB | 192 to 233 MiB |
| The members' disks, mostly WAL files | 205 rising to 234 MiB | 205 rising to 234 MiB |
| Lag: median, p99, worst | 39, 68, 127 ms | 40, 94, 177 ms |
| `snapknn verify` of 1,000 users in minute 61 | Pass | Pass |

The heap uses huge pages, and `khugepaged` slowly fills partly used ones. At its default rate, resident memory therefore rises by about 20% in the
first 45 minutes, and then stays level. At 100 times the rate, it is level from minute 2.

After a bulk load, disk use doubles until every shard has a checkpoint, about 1,000 rounds later. etcd keeps two WAL files, and one record per
snapshot, up to 11,000; an hour does not reach that limit. `bench` itself verified no snapshot in these two runs.
