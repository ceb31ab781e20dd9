# Large requests starved each other

**Found by** a model tester under load. On a node of 100 MB, the largest removal got `BUSY` in 12 of 12 attempts beside four clients with requests of that size. So did the largest lookup and the largest HTTP body.
Sixteen searches with 100,000 excluded IDs starved it too.

**Cause.** The largest request needs all but an eighth of the buffers to be free during its whole upload. A refusal left no trace, so a client that sent again at once always beat one that backed off.

**Fix.** A large request that does not fit waits for up to 5 s in a queue by age (`server/buffer_charge.cc`). It waits as soon as a declared length shows the shortage, so it holds little.

| Rule | Without it |
|---|---|
| Younger requests leave room for the oldest, and for its further arguments | The starvation remains |
| Those that wait behind it hold at most an eighth of the buffers, or get `BUSY` | Two half-received requests deadlock |
| They overtake it for as long as it would not fit without them either | One unread reply and one large writer stop all large lookups |
| A reservation ends after a second with less than 64 KiB of input | A suspended client blocks memory that it does not use |
| After a second, writes above 4 KiB queue too | Many small paced writes keep the buffers occupied |
| The kernel's buffers of waiting uploads have a budget | Each one may hold megabytes there |
| A RESP connection remembers the size of a reply that outgrew its reservation | Its retry again waits for too little |

The inspection of the kernel's buffers could also reset a lone upload, whose input the node was about to read. Such input now has an allowance of one request.

| Rejected option | Why not |
|---|---|
| Refuse, and keep room for the retry | The retry may use another connection or node, and the room is idle during its backoff |
| Reserve every declared length at once | A header of 20 bytes would block the node until the stall timeout |
| One large upload at a time | A slow client blocks all others |

**Tests.** Without the queue, all four cases of `tests/regression/test_large_request_fairness.py` failed in one run, and three in another. `BufferChargeTest` checks its rules on a simulated clock.

**Cost.** A large request may get its `BUSY` 5 s later, and a small write may wait behind a large one. Large requests may fill seven eighths of the buffers instead of three quarters. Throughput was not timed.

**Not bounded.** Small lookups never wait, so if they alone always hold over a quarter of the buffers, the largest request still gets `BUSY`. A queue that is longer than 5 s refuses some of its requests.

## Text that expands: open

A `FORMAT TEXT` write of 12.5 MB with one-digit components got `BUSY` 12 times in a row on a node of 100 MB at 70% of its capacity, and passed in another run. The first guess was that the parser outruns the row cache's spills.
But the resident set rose steadily from about 70 to 93 MB with the rows already spilled: the packed vectors take a quarter of the limit, and the refusal starts at 94%. No wait frees that memory. A fix must spill a request while it is parsed, or send it to the log
in parts with an atomic commit, which [changes the log's format](../../design/large-writes-in-parts.md). Neither was built.

The first test of this was wrong. Its node had 2.4 MB of headroom, and the items needed 7.6 MB, so they were refused in small packed requests too. Items hit only this refusal
if they just fit: with 7.6 and 8.0 MB of headroom, one attempt each got it. Exclusions need no memory capacity, and IDs of three digits also take twice their text.
`tests/known_issues/test_expanding_text.py` now sends those, and checks that the same rows are accepted in parts.

| Further attempt | Result |
|---|---|
| Unmap the program's read-only pages when the parser reaches 94% | Built. They fell from 20 to 13 MB, and two nodes accepted the write with peaks of 93.8 and 94.7 MB. But `memory_capacity_used` fell from 1.00 to 0.86, which admits rows that do not fit once the pages return. Nothing bounds their return during the write either, so it was removed |
| Refuse at a higher share | A full node has 75%, so it would be 100%, without a margin for a round |
| Map the packed arrays from a file | The batch and the segment are copies, which would need it too. A failing disk would crash or block the event loop |
