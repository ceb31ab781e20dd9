# Memory faults that remain open

| Fault | Evidence | Cause and possible fix |
|---|---|---|
| Users before items | Six nodes of 100 MB took 88,000 users and then 22,000 items of dimension 256. The gauge reached 1.49 and settled at 1.10, with a peak of 98 MB. Two later runs stayed at 1.22 to 1.32, with up to 80 MB required and a peak of 99 MB | In another run, a node required 71 MB, of which 35 MB were allocated, 7 MB were gaps in slabs and 4 MB the allocator's metadata. A heap profile showed no leak. A replan doubles the balls' copies, and `ComputeMaxBallCopies` ignores the measured overhead that the gauge includes |
| Longer lists, wider balls | On six nodes of 100 MB at 0.92, 500 items near the mean took the gauge to 1.30 and then 1.10, with a peak of 93 MB. At 0.93, the removal of 96% of the items took it to 1.07 | The capacity sees the [reverse table's growth](round-memory.md#what-is-not-bounded) and the copies of balls only afterwards |
| Unequal limits | A node of 100 MB among three of 8 GB reached 110 MB in a load of items, and 175 MB with requests of 20 MB | By the code, the limits of the coordinator and of the senders size the rounds and deltas. They should follow the smallest limit |
| A small node stays admitted | A model tester of the limits ended its quarantine by an outage. It reached 143 of 100 MB | `JudgeLimits` checks the memory only of nodes that are not live |

`tests/known_issues/test_memory_capacity.py` shows all but the second as expected failures.
