# Memory faults that remain open

| Fault | Evidence | Cause and possible fix |
|---|---|---|
| Users before items | Six nodes of 100 MB took 88,000 users and then 22,000 items of dimension 256. The gauge reached 1.49 and settled at 1.10, with a peak of 98 MB | In another run, a node required 71 MB, of which 35 MB were allocated, 7 MB were gaps in slabs and 4 MB the allocator's metadata. A heap profile showed no leak. A replan doubles the balls' copies, and `ComputeMaxBallCopies` ignores the measured overhead that the gauge includes |
| Unequal limits | A node of 100 MB among three of 8 GB reached 110 MB in a load of items, in one run | By the code, the limits of the coordinator and of the senders size the rounds and deltas. They should follow the smallest limit |
| A small node stays admitted | A model tester of the limits ended its quarantine by an outage. It reached 143 of 100 MB | `JudgeLimits` checks the memory only of nodes that are not live |
| Searches for users with many exclusions | The same tester took 15 nodes of 100 MB to 105 MB | `EstimateTransferBytes` counts a user's exclusions once, although every node receives them |
