# 1,000 nodes: what grew faster than the work

Until these runs, nothing above 500 nodes had been started. "100 machines" are virtual, with 2 cores and 10 nodes each and a 2 ms round
trip. The one machine has 32 cores, and other work shared it. The workload is scaled 0.001, `overlapping`, unless stated.

## The initial load was a broadcast

The first plan has one region, because there is no sample yet, and a new item went to every member of its group. Loading 2M items on 500
nodes exhausted 125 GB, and had not finished after 4 minutes. No earlier run had been large enough in both counts to show it.

An item needs to reach all members only to be matched. When there are no users, or when all of them will be searched again, it now goes
to the one member that stores it. The choice to search again also counts the copies that it saves. The same load takes 3.6 s and 18 GB.

## The coordinator's calls

A round made about 8,000 calls from one thread. A profile had 45% of that thread in the kernel's send path and no large user function, so
faster parsing would not have helped. Steps now go to one forwarder per block, which calls the block's nodes and returns their replies
together. The two builds differ in this and in the concatenation below.

| | Median lag, ms | Largest, ms | Busiest node, core-seconds |
|---|---|---|---|
| 100 machines, direct calls, 30 snapshots | 1,266 | 1,400 | 0.55 |
| 100 machines, forwarders, 100 snapshots | 466 | 591 | 0.17 |
| One machine, direct calls | 1,072 | 1,747 | 0.58 |
| One machine, forwarders and all later changes | 716 | 979 | 0.18 |

On one machine, 0.4 to 0.6 s of that is the finish step, where 3,000 delta files are synced to one disk.

A forwarder has no timeout, like the coordinator: a paused node shows in the heartbeats, a cut link in the TCP keepalive, and the next
epoch's request cancels what still waits. The price is that the status names a whole block as busy.

## Broadcasts through relays

A relay forwarded each parcel by itself, so removals on all nodes arrived as P² parcels. It now concatenates parcels with equal headers.
Then a count of sockets showed about 1,070 on each broadcast relay, against a median of 170, since every node called every block. Small
broadcasts now collect in the sender's block first: about 3P messages instead of P sqrt(P). The sockets were not counted again.

The guess was that the second change would cut the route step sharply. With 20,000 inserts and expiries it went from 409 to 354 ms, within
the noise, because the inserts take P sqrt(P) messages anyway. It stays for the bound on connections. It adds one relay step.

## The allocator

Huge pages and 60 s of retention, which help a node that has its machine to itself, raised 64 local nodes from 7 to 24 GB, and 1,000 nodes
on 100 machines from 44 to 68 GB. The launcher turns both off above 37 nodes; 1,000 local nodes then take 36 GB after the load.

## Later runs were slower

| Build, in the order run | Snapshots | Median lag, ms | p99, ms |
|---|---|---|---|
| Forwarders | 100 | 466 | 574 |
| With the allocator settings, the collected broadcasts and a faster join | 100 | 612 | 1,109 |
| Slightly later | 100 | 646 | 932 |
| The first build again | 30 | 517 | 860 |

The second run's two snapshots above 1 s came while a script on one of the machines polled the status. The last row shows that the machines
had become slower, but probably not by the whole difference. Every phase grew, and the cause was not isolated.

## The coordinator's memory

With memory limits, each of 1,000 local nodes gets 116 MB, and the cluster was full after 57 snapshots. The guess was that the rule of
capacity overcounted. It did, but the coordinator also grew without a bound. A heap profile showed about 500 bytes per segment, and each node wrote two segments per snapshot: its deltas
and its changed users.

| Build | Nodes | Coordinator's required memory |
|---|---|---|
| Before | 250 | Grows by 0.33 MB per snapshot; full after 110 |
| The coordinator stores the few changed users of all nodes in one segment | 250 | Grows by 0.11 MB per snapshot; 61 MB after 200 |
| Old deltas are also packed into runs | 500 | Constant at 59 MB from snapshot 54 to the end of the run, at 104 |
| The same | 1,000 | Constant at 68 MB from snapshot 25 to 200; no write was refused for memory, and the lists were verified |

The last run had a median lag of 980 ms, a largest of 3.7 s, and 21.7 core-seconds per snapshot. Its etcd members stalled at times during the load and the join.

The coordinator's peak is the planner: 110 MB on 500 nodes, from several copies of a sample of 17 MB. With fewer copies it was 101 MB on 1,000. Training on the
first half of the sample in place would save one more. But it changes the plans, and two of the planner's tests then failed.

## Not done

- A viral burst costs 13 MB per node, and took 5.9 and 6.5 s here. A kill of one machine during it repeated the broadcast: 12.6 s.
- Heartbeats go directly to the coordinator, which has about 2,400 sockets and uses 0.06 cores when idle.
- Searches are sent as float32. On `isotropic` data, 3,000 of them are 0.84 GB of a snapshot's 1.66 GB (arithmetic).
