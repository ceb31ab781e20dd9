# The time of CI

`.ci/run` took 31 to 48 minutes in seven serial stages. The target is 15 minutes on 32 cores with warm caches.
The figures of the first table are each from one run on a busy machine.

| Work | CPU seconds | Notes |
|---|---|---|
| Cold unity builds: asan, tsan, debug, fuzz | 2,807, 1,608, 702, 431 | A cached release build takes 56 |
| clang-tidy, 570 files | 6,251 | Scanning all includes, with one cached file, takes 21 |
| CTest: asan, tsan, release, fuzz | 6,883, 5,183, 1,107, 46 | At least 413 s on 32 cores |
| Cluster tests of `make test`, without fault scenarios | 2,127 | Their wall times total 3,937 s |
| Regression tests and known issues | 1,148 | Their wall times total 2,233 s |

The cluster tests were expected to be the largest stage, but a test uses about half a core. The sanitized C++ tests use
more CPU time, and `JoinTest.EqualsBruteForceInRotatedCells` has a fifth of their summed wall time.

## Decision

- Three phases: compilers and linters, C++ tests, and cluster tests. Each cluster suite has its own cores.
- One pytest worker runs per two cores, longest test first. The default scheduler of pytest-xdist gives one worker
  many consecutive tests, and the fault scenarios are consecutive.
- A pass of clang-tidy is cached by its inputs, without the checkout's path.

- The thread sanitizer runs only the first parameter of each scenario. None of the 725 scenarios started a thread under `strace`, so only the order of locks can fail there. The others took 43% of that stage's summed time.
- The simulation's tests start first, and their replays run concurrently. In sequence, one of them took 570 s under the address sanitizer.
- The address sanitizer records 4 frames per allocation instead of 30, which shortens its reports but not its checks. With 3, one scenario took 57 instead of 71 CPU seconds.
- The client tests run in parallel: 209 s instead of 413 s.

## Result

One run on an otherwise nearly idle machine of 32 cores took 893 s, after a change of three test files. After changes of most headers, and beside other work, the first phase took 416 s.

| Phase | Seconds | Longest stage |
|---|---|---|
| Compilers and linters | 65 | The build with the address sanitizer |
| C++ tests | 489 | The address sanitizer. All cores are busy until the last seconds, so only fewer tests or more cores would shorten it |
| Cluster tests | 339 | `make test`, with 9 workers on 18 cores |

## From 950 s

New tests raised the time to about 950 s. Under the address sanitizer the profiles are flat: a third of a simulation's time is in the sanitizer's runtime, and no function of the engine has 4% of a join test.
The variants below ran at the same time on a busy machine. The figures are user plus system CPU seconds, with one value per run.

| Variant | 4 seeds | 3 join tests | 60 scenarios | Verdict |
|---|---|---|---|---|
| 4 frames per allocation | 26.9 | 22.5 | | |
| 2 frames, which need no unwinding | 25.2, 24.6, 24.9 | 22.7, 22.1, 22.4 | 228 | Taken |
| 2 frames, and no release of freed memory to the kernel | 25.2 | 21.3 | | Taken |
| 2 frames, and a quarantine of 16 MB | 27.6 | 22.0 | | No gain, and a weaker check |
| 2 frames, and `-O2` instead of `-O1` | 23.8, 24.3 | 20.7, 20.9 | 225 | 1 to 7% does not pay for a cold compiler cache |
| 0 or 1 frames | | | | A test program's leak was no longer reported |

`-O2` was expected to gain a fifth. jemalloc shortens the release simulation by 12% (15.2 s instead of 17.3 s for 12 seeds), which is a few seconds of CI, so it is not linked.

The first two phases are now one: each C++ test stage builds its own preset, and starts its tests when that is done. With warm caches, the builds are mostly serial steps such as CMake, protoc and linking.
**The target is missed: a run with warm caches took 1,036 s**, beside a short background job. The compilers, linters and C++ tests took 655 s of it, and the cluster tests 380 s.

The address and thread sanitizers' stages take 655 and 617 s side by side, and keep all cores busy. Their profiles are flat and no variant above gains over 7%, so only fewer checks or more cores would shorten them much.
The cluster tests bound delays, and cannot run beside them.

## What failed

With seven tests on four cores, beside compilers under `SCHED_IDLE`, `ci_kill`, `ci_pause` and
`test_member_rejoins_beside_one_that_cannot` timed out. So compilers never overlap cluster tests, even at idle priority.

Linux's autogroups share the CPU between sessions first, and apply priorities only within one. `cluster up` gives each process its own session, while a fault scenario has one for all of its processes.
So a test of 12 nodes on the same cores starves a scenario, and `SCHED_IDLE` in another session has no effect.
