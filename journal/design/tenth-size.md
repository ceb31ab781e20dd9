# A tenth of the full size

## Setting

`--scaled 0.1 --workload separated --keep-roles --sparse-share 0.001` ran on 38 virtual machines of one core and 4 GiB, with 40,000 lookups per second, one metadata member and one client machine. That is the
target's ratio of data to cores and memory. The network is a tunnel on the node's one core, and the machines' speeds differ by up to a factor of 2. Each figure is one run.

## The initial join

| Commit | Item load, s | Join, s | Users per second | Of the join: replan; search; finish; commit, s |
|---|---|---|---|---|
| 023653d (earlier measurement) | 481 | | 26,000 | |
| 90152e1, default schedule | 432 | 1,128 | 26,600 | 73; 800; 125; 50 |
| With no precedence for unpublished lists, `--snapshot-interval 0` | 386 | 925 | 32,000 | 82; 577; 125; 50 |
| 34fbaa8, which also has paged moves; default schedule | 356 | 826 | 36,000 | 88; 495; 135; 50 |

With 90152e1 the first 40% of the users took 55,000 per second, and the rest 24,000. The primaries' lists had filled the row cache, and displaced the item vectors. A round reads each chunk of those in one burst, which the cache
forgets within the round, so they never returned, and every node read about 20 GB. The disks were only 5% busy: the cost was the kernel's time for the page cache. No lookup reads a list before its first snapshot, so lists now have
no precedence until then, and the rate stayed at 38,000 to 43,000 throughout. The second run had other hosts' load than the first, and its first rounds were slower.

The aim of 60,000 is missed. The rest is imbalance: the node with the viral fans' region, on a slow host, was 85% busy while the median node was 50% busy. Its profile is flat: reading vectors for scoring 8%, the filter 10%, and the
speed tests 2%. Overlapping the steps could gain at most that node's idle 15%. Huge pages, which a full node does not use, were a wrong guess: `join_benchmark separated --slice 0.1 --nodes 38 --phases initial` took 3.26 core-seconds with them and 3.02 without.

At 34,000 users per second, the full size holds 93 core-hours of machines. On 384 nodes a search costs a member about the same (63 and 80 microseconds in two regions of `join_benchmark --slice 1 --nodes 384`), but a user's search reaches two to
three times as many members. That extrapolates to 190 to 280 core-hours.

One machine, the coordinator's, vanished during the second item load, and the load continued. Its peers had 1.3 GB of free memory, and so had the next coordinator; the cause is unknown.

## Steady load and storms

| Largest lag, s | Steady | Viral burst; next snapshot | Takedown | Window edge |
|---|---|---|---|---|
| 90152e1 | 2.1 to 2.5 | 33; 6.6 | 1.0 | 1.3 |
| 34fbaa8 | 1.0 to 1.2 | 39; 14 | 30 | 1.1 |

[pacing.md](pacing.md) has the two rules that followed. The burst's round took 20 s to merge, 8 s to finish and 12 s to prepare; [viral-topic.md](viral-topic.md) has the changes to it.

Starting a burst's round at once made both storms worse in 34fbaa8: the round took only the burst's first requests, the next one paid for every fan again, and the learned cost paced the rest for 20 s.
Commit 42fce76 therefore waits for the burst to pause. The aim is 5 s. All 13 samples of the first run and the three steady ones of the second equalled brute force, as did six of the run below.

## A cascade of quarantines

Commit a2a82e4 restarted on the loaded cluster in 280 s: 44 s for the shards, and 236 s for the partitions, in pages of 8 MiB. Every page waits for the slowest of 38 machines, so rebuilds now use the largest page that the memory allows.

Its steady lags were 0.9 to 2.0 s. In the viral burst, the coordinator was quarantined as slow. Rebuilding its partitions took 43 to 70 s, during which the next coordinator was quarantined too. After 20 minutes, 30 of the 38 nodes were left,
one of them frozen on purpose, and snapshots were up to 7 minutes late. Two causes are known:

- The speed test runs on a compute thread, which the event loop outranks. A node whose one core was busy with lookups and the network failed it. [slow-nodes.md](slow-nodes.md) has the new rule, with which the storms of 34fbaa8 quarantined no node.
- A node's compute thread gets almost no time while its event loop is saturated. In a later restart, one node spent its core on lookups that could only fail, and took over 4 minutes for shards that its peers loaded in about 90 s. **This is not fixed.**
  It needs a node with few cores; a bound on the event loop's share while a step waits is the lead.

A lost node's rebuild is slow here for two more reasons, both by arithmetic. The fan-out bound admits 9 receivers of the 37, each of which must index 690,000 rows. And half of the primaries read one in 19 of their spilled vectors, which touches most pages of the scratch file.
