# Concurrent large writes exceeded the memory limit

**Found by** a model tester under stress. Twelve clients each sent 24 MB to one of 12 nodes of 200 MB. After [the rounds were bounded](round-load.md), the nodes still reached 200 to 219 MB before the acknowledgments.

**Cause.** A request may have an eighth of the limit, and each stage held it whole, often twice.

| Stage | Before, in sizes of a request | Now |
|---|---|---|
| The check for repeated IDs | A hash set of up to 2.6 | Up to 16 passes, each over one partition of the IDs |
| Serializing the batch, and then the segment | 2 each | 1: the source's pages are released behind the copy (`base/large_strings.h`) |
| The holder of a copy | 1 per writer, without a bound | Parts of at most 2 MiB, each verified and written at once |
| A hedged copy to a slow node | 1, until its timeout | It ends with the write |
| The scatter step, for each slice | 2 | The parts are buffers that can spill, and only the slice's rows are parsed |
| Repair and scrubbing | 1 on each side | Parts |
| Segments and round messages that wait for the disk | Unbounded | A budget per method, beyond which the sender repeats the call |
| Replies to the reads of other nodes | A tenth of the limit per reader | Reads wait while an eighth of the limit is unsent (`segments/read_budget.h`) |
| Spilled round messages in flight | Two per peer | One budget for all peers |

As a last resort, a large request gets `BUSY` while the node uses over 94% of its limit.

| Rejected option | Why not |
|---|---|
| One budget for whole segments, which writers and holders wait for | Two writers that hold each other's copies deadlock. So does a write that waits for its pacing while the scatter step needs the budget |
| A separate whole-segment budget per stage | Three eighths of the limit do not fit beside a full node's 65% |
| Holders stop reading their sockets | Rounds share those connections, and the kernel aborts one whose window stays closed for the silence timeout |
| Holders pull parts under a budget | A paused writer would keep that budget until its timeout |
| Split a request into several segments | It changes the log's format, and needs an atomic commit of all of them |

**Tests.** `tests/regression/test_request_memory.py` fails on 0.4.0. `RpcTest`, `ReadBudgetTest`, `SegmentFormatTest`, `WriteRequestTest` and `ScatterStepTest` cover the pieces, and the simulation's small deltas make its segments travel in parts.
The tester's scenario now peaks at 180 to 182 MB, as its load alone does.

**Cost.** A large segment takes one round trip per part, and a refused message is sent again. Near the limit, released pages must be faulted in again. Each slice of a large entry may write it to the scratch file. None of this was timed.

**Not bounded.** Each peer may have one partly received message per channel.
