# Serving lookups

Targets: 400,000 default lookups per second on 16 nodes and 32 cores at p99 <= 2 ms while rounds run; Redis's rate per core
unpipelined, and twice that pipelined. The first is met over whole intervals at slice 0.005, the second narrowly, and the third
is missed (1.33 at depth 16, 1.76 at depth 64). [docs/lookups.md](../docs/lookups.md) has the current figures.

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

**The yields' own gain in the finished system is not established.** With and without them, three alternating runs each:

| Load | p99 without (ms) | p99 with (ms) |
|---|---|---|
| Rounds on an eighth of the time | 1.10, 1.12, 2.51 | 1.11, 2.53, 1.27 |
| Rounds back to back | 6.7, 6.8, 12.7 | 7.7, 8.0, 4.9 |
| The same, after more yield points | 8.4, 8.6, 11.7 | 8.1, 8.2, 5.8 |

Traces of the last two loads show a second cluster's compute threads on the same cores. In the last, they caused 313 ms of the
loops' waits, and the measured cluster's own threads 62 ms. Repeat this comparison on an idle machine.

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

What remains at depth 64: 21% waits for a list's 13 cache lines, since IDs and distances are interleaved; 12% is six mutex pairs.
Storing IDs apart would halve the first. Unpipelined, Asio's `epoll_ctl` per request costs 4%. A nested epoll descriptor would
save it at saturation but add a system call to every wakeup at low load, the usual case, so we did not build it.

## Other costs

- **Idle.** 16 idle nodes use 0.03 cores, and etcd 0.14 ([performance.md](performance.md)). On the 32-core machine, the whole
  cluster used 0.23 cores right after loading slice 0.005; the earlier 1.1 did not recur.
- **Transport.** In steady snapshots on 8 nodes, main threads have under 10% of the samples. Their copies are 1.0% in the kernel and
  0.5% in user space. Reading straight into a message could save only the latter, so nothing changed, nor did write batching.
- **Protocol.** We read the server against the sections of Redis's `protocol-spec.md` on RESP3 types, the handshake, pipelining and
  inline commands. No reply is malformed. `INFO` is a bulk string under RESP3, where Redis sends a verbatim one, and a `HELLO` whose
  `AUTH` succeeds authenticates even if a later option is invalid. Both stay. `PING` with two arguments named `ECHO` in its error.
