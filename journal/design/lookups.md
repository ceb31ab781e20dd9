# Serving lookups

Targets: 400,000 default lookups per second on 16 nodes and 32 cores at p99 <= 2 ms while rounds run; Redis's rate per core
unpipelined, and twice that pipelined. The first is met over whole intervals at slice 0.005. The other two are met on a busy machine
(worst runs: 1.09 unpipelined, 2.08 at depth 16), whose load costs Redis more than snapknn. [docs/performance.md](../../docs/performance.md#lookups-and-searches) has the current figures.

Unless stated, measurements used 6 cores of a nested virtual machine (Zen 5, Linux 7.3, 250 Hz tick) that other work shared.
That work often ran on the same cores, so most single comparisons below are weak evidence. Each says how many runs it has.

## Tail latency

With 3 nodes, 75,000 lookups/s and rounds on a quarter to all of the time, p99 was 7 to 12 ms.

**Wrong guess: round work stalls the event loop.** We traced `sched_switch`, `sched_waking` and `epoll_wait`, and added up each
kind of event-loop delay above 0.5 ms:

| Delay | Share of the loops' time |
|---|---|
| Runnable, but waiting for a core | 3.4% |
| One long iteration | 0.6%, mostly lookups that had queued behind such a wait |
| Blocked on a shard's mutex, whose writer was preempted | 0.1%, up to 6 ms; 256 stripes have since replaced 16 |

So parsing, commits and checksums needed no moving, and we built neither I/O threads nor a thread for bulk transfers.

In the long waits, a compute thread ran for up to 4 ms beside a runnable loop. A loop that has just run is ineligible in EEVDF
whatever its weight, and the choice is revisited only at the next tick. Also, `cluster up` gives each node its own session, so
autogrouping confines a nice value to its node.

| Variant, one or two runs each | p99 (ms) | Loop waits |
|---|---|---|
| Compute at nice 10 (start) | 7.0, 7.9 | 5.6%, 10.8% |
| Nice 19, storage threads at 5 | 7.0, 4.9 | 9.4%, 2.0% |
| The same, and a 100 µs slice for the loop | 4.2 | 4.4% |
| The same, with `SCHED_BATCH` | 4.8 | 2.7% |
| The same, with `SCHED_IDLE` | 5.8 | 9.8% |
| Loop at `SCHED_RR`, with huge pages | 2.8 | 1.5% |
| Nice 19, short slice, `sched_yield` from a 400 µs timer signal | 1.4 | 0.9% |
| Nice 19, short slice, `sched_yield` at yield points every 200 µs, with huge pages | 1.7 | 0.7% |

- The timer signal covers all code, but costs 36 µs per signal in this virtual machine: 9% of all compute. Rejected.
- `SCHED_RR` needs a privilege, and a saturated loop would starve etcd. Rejected.
- Reading the thread's CPU clock, which only updates the scheduler's accounting, is gentler than a yield but left 3 ms waits.

A microbenchmark was less noisy: three processes on three cores, each with two spinning threads and one that wakes every 200 µs
and works for 25 µs; three runs, with and without sessions.

| Variant | Worst p99 of the wakeup delay |
|---|---|
| Nice 10 | 11.5 ms |
| And the short slice | 7.6 ms |
| And a CPU clock read every 200 µs | 5.0 ms |
| And a yield instead | 0.26 ms |
| The same at nice 19 | 0.23 ms |

We kept nice 10, since 19 adds nothing and starves rounds beside any busy thread. Yields happen only within 100 ms of a lookup,
and less often after a yield that took long. The yield points' clock reads took 1% of a round's user time until they were gated too.

**A first comparison in the finished system was inconclusive.** With and without the yields, three alternating runs each:

| Load | p99 without (ms) | p99 with (ms) |
|---|---|---|
| Rounds on an eighth of the time | 1.10, 1.12, 2.51 | 1.11, 2.53, 1.27 |
| Rounds back to back | 6.7, 6.8, 12.7 | 7.7, 8.0, 4.9 |
| The same, after more yield points | 8.4, 8.6, 11.7 | 8.1, 8.2, 5.8 |

Traces of the last two loads show a second cluster's compute threads on the same cores. In the last, they caused 313 ms of the
loops' waits, and the measured cluster's own threads 62 ms.

**The yields stay.** We repeated the comparison on 6 reserved cores of a busy machine, in nine alternating pairs of runs. The build without
yields lacks the call of `RequestYields`. Rounds ran back to back:

```
snapknn bench --nodes 3 --threads-per-node 2 --threads 2 --users 100000 --items 200000 --inserts 20000 \
  --user-updates 4000 --lookup-rate 40000 --snapshots 25 --sample-size 0
```

| | Without | With |
|---|---|---|
| p99 of a run (ms): best, median, worst | 6.8, 7.8, 9.4 | 2.2, 6.5, 8.3 |
| p99 of a snapshot (ms): quartiles of 225 | 3.7, 7.6, 9.2 | 1.8, 2.7, 7.9 |
| Snapshots with p99 at most 2.5 ms | 20 | 105 |
| Core-seconds per snapshot, median run | 3.45 | 3.48 |
| Lag p50 (ms), median run | 785 | 839 |

They cut the typical snapshot's p99 to a third, for 7% more lag under saturation. They do not fix the worst third of the snapshots,
whose cause is unknown. Wrong guess: other work on the same cores. In the last four pairs we sampled the run queues, found almost no foreign
thread and 0.1% steal time, and such snapshots remained. The load generator's own threads and first touches of huge pages are the next suspects.

**A failed experiment.** Ten variants ran at 400,000 lookups/s on a 32-core machine, with rounds back to back. Its vCPUs waited
for the host for 6% to 40% of their CPU time, and p99 (12 to 88 ms) followed that wait, not the variant. `SCHED_IDLE` with yields,
and keeping compute threads off 6 cores, were the two below the trend; both deserve another try.

**The load generator** added to what it measured. Each of its threads wrote to all 16 nodes per tick, at about 20 µs per write.
Each thread now keeps the lookups of a quarter of the nodes. p50 went from 0.68 ms to 0.35 ms, but on different machines.

Left: a first touch of a huge page stalls a thread for up to 10 ms in this virtual machine, and cannot be preempted. Long sorts have no
yield point. A shard's table mutex is held while its arrays grow, which delays lookups during a load of new users.

## CPU time per lookup

The floor is the kernel's TCP path and the wakeup of the client, which Redis pays too. In ns per lookup, from `perf`:

| Depth | Wakeup | Rest of the kernel | snapknn's code | Redis's code |
|---|---|---|---|---|
| 1 | 4,100 to 6,200 | 8,700 to 10,600 | 2,400 to 2,900 | 3,000 |
| 16 | 240 to 360 | 570 to 620 | 810 | 1,730 |
| 64 | 70 to 160 | 210 to 310 | 880 | 1,660 to 2,030 |

The machine's speed drifted by 30%, so each step is given as snapknn's user time over Redis's in the same minute (two runs each).

| Step | Depth 16 | Depth 64 |
|---|---|---|
| Start. 40% of all time was in three dependent cache misses: hash slot, user, list | not split | |
| Read all lookups of a loop iteration with staged prefetches; keep 64 spare output buffers; huge pages | 0.71, 0.57 | 0.64, 0.70 |
| One-pass parser, one clock read per turn instead of three per lookup, one shard search instead of two | | 0.65, 0.68 |
| Read as soon as 16 are queued, so that the queue stays in the cache | 0.53, 0.57 | 0.43, 0.49 |
| Prefetch a list two lookups ahead, instead of all 16 at once | 0.47, 0.47 | 0.43, 0.53 |

The one-pass parser and the clock change removed about 8% of the profile, which the ratio does not show. The overall rate against
Redis went from 0.82 to 0.90 unpipelined and from 0.76 to 1.30 at depth 16, with etcd charged to snapknn. We then stopped
charging etcd, whose 0.1 cores do not depend on the lookup rate and are not on the server's core. That, and noise, explain the step
from 0.90 to 1.07; no code change does.

### Second pass: from 1.3 to 2 times Redis at depth 16

**Roofline at depth 16.** The kernel takes 0.75 to 1.0 µs per lookup for one `recv`, one `send` with the whole loopback path, and the client's
wakeup. Redis pays the same and 2.0 to 2.5 µs of its own, so a server without any code would reach about 3.4 times its rate. A lookup must load 12
cache lines from 4 pages, which we estimate at 0.15 µs if 16 lookups overlap. Unpipelined, the kernel has 86% of the time and the limit is about 1.3.

`perf annotate` showed 19% of all time on the `prefetch` instructions themselves. A prefetch that misses the TLB does not retire before its
page walk ends, and the mutex between two prefetches kept their walks from overlapping.

Each row adds to the one before. Figures are ns per lookup, user + kernel, as means of five alternating runs. The machine's load differed between
the two sets, and single runs varied by 20%, so only the first and last steps are clearly above the noise.

| Step | Depth 16 | Depth 64 | Depth 1 |
|---|---|---|---|
| Set 1: start | 991 + 1,039 | | 2,400 + 15,500 |
| Write after the reads of all ready sockets: fewer wakeups of the client, and one `epoll_wait` less | 980 + 731 | | 3,100 + 13,800 |
| Redis | 2,084 + 807 | | 3,900 + 14,700 |
| Set 2: the step above | 1,321 + 1,056 | 954 + 297 | |
| A callback without an allocation or a reference count; the request passed by reference | 1,131 + 958 | 1,004 + 386 | |
| A list's IDs stored apart from its distances | 1,001 + 872 | 987 + 372 | |
| Lock once per window, then prefetch in loops without locks | 715 + 1,001 | 735 + 363 | |
| Redis | 2,468 + 1,099 | 2,535 + 445 | |

Rows 2 to 4 of set 2 also kept up to two user IDs inside the request. That saved one allocation, and we reverted it, since it changed a type
that tests share. Finding the shard by index instead of in a `std::map` then removed 2.7% of the profile.

**The benchmark's worst run measured drift.** With whole runs alternating, Redis itself ranged from 49,800 to 71,300 per core-second, and the final code's
ratios were (median, worst) 1.12, 0.98 at depth 1; 2.40, 1.53 at depth 16; 2.26, 2.12 at depth 64. The script now alternates 8 times within each run. The
next measurement, of the same binary, gave 1.15, 1.09; 2.13, 2.08; 3.18, 2.98. Both ran at a load average of 70 to 90 on the other cores, where Redis
reached 240,000 at depth 16. At a load of 17 it reached 350,000, so expect a lower ratio on an idle machine.

Not built:

- **No `epoll_ctl` per read.** Asio's `async_wait` makes one, which costs 4% unpipelined and 2.5% at depth 16. `async_receive` would trade it for a `recv`
  that returns `EAGAIN`. A nested epoll descriptor would save it at saturation but add a system call to every wakeup at low load, the usual case.
- **io_uring.** It saves system call entries and that `epoll_ctl`, about 7% of the unpipelined profile. TCP and the wakeups stay. It would be a second I/O path.
- **A faster forwarded path.** With 8 nodes on one core, the kernel has 60% of the time at depth 16 and 74% unpipelined, led by wakeups and
  context switches. No function of the fetcher exceeds 1.5%. The steps above left it unchanged: 46.0 to 47.0 µs unpipelined and
  5.2 to 5.0 µs at depth 16 (means of eight alternating runs).

**HTTP.** Writing a lookup's JSON text directly cut user time from 11.3 to 11.6 µs to 9.2 to 9.8 µs (two undisturbed runs each). Beast's response
serializer had about 8% of the remaining profile, so the header is now formatted directly too. The kernel has 60%. Under a heavier load of the machine,
both changes and the steps above took 24,700 to 26,400 lookups per core-second to 36,900 to 40,100 (three alternating runs).

## Other costs

- **Idle.** 16 idle nodes use 0.03 cores, and etcd 0.14 ([performance.md](performance.md)). On the 32-core machine, the whole
  cluster used 0.23 cores right after loading slice 0.005; the earlier 1.1 did not recur.
- **Transport.** In steady snapshots on 8 nodes, main threads have under 10% of the samples. Their copies are 1.0% in the kernel and
  0.5% in user space. Reading straight into a message could save only the latter, so nothing changed then, nor did write batching.
  [front-end.md](front-end.md#copies-in-net) has the later change.
- **Protocol.** We read the server against the sections of Redis's `protocol-spec.md` on RESP3 types, the handshake, pipelining and
  inline commands. No reply is malformed. `INFO` is a bulk string under RESP3, where Redis sends a verbatim one, and a `HELLO` whose
  `AUTH` succeeds authenticates even if a later option is invalid. Both stay. `PING` with two arguments named `ECHO` in its error.
