# Lookups on a node with a hung disk grew its memory without a bound

**Found by** a model tester of lookups, on real processes.

**Symptom.** One of three nodes of 100 MB had a hung disk and spilled lists. Its clients' lookups succeeded through the other copy, and its resident set reached 251 MB in 40 s.

**Cause.** `ListFetcher` put every batch for its own disk into `Pool::kLookup`. The batch was hedged and timed out, but a job in the pool cannot be cancelled. `ReplyLimiter` bounds only the batches of peers.

**Rejected design.** A refusal above a budget could fail lookups on a single node or a slow disk.

**Failed attempt.** Deferring reads only after 64 batches had timed out, and freeing each at its own timeout, bounded the growth too high: the test peaked at 100 and 107 MB.

**Fix.** At most 64 local batches run at once. Later ones wait in order in `ListFetcher`, with the same hedge and timeout as before.
A waiting batch is discarded at the front of the queue if it has timed out or no lookup needs it any more. No batch is refused.

**Test.** `test_node_with_a_hung_disk_answers_lookups_within_the_limit` measured 306 and 320 MB without the fix, and 78 to 82 MB with it. The original case peaked at 74 MB in a hang of 30 s, with no failed lookup.

**Cost.** A node's own clients use at most 64 threads of the lookup pool. While 64 batches hang, a list that was only being edited waits too, or the other copy answers it. Throughput was not benchmarked.

**A regression.** A model tester of this fix gave a single node reads of 30 ms and 400 connections, and 15% of the lookups got `TRYAGAIN`. A waiting batch whose list had become resident was answered ahead of the
running ones, whose timers took that for a lost reply. Only a batch that has read the disk now counts as its progress. The share fell to 0.1%, against 0.5% in release 0.5.0; the rest
probably comes from the lookup threads' own reordering. `tests/regression/test_lookups_on_a_slow_disk.py` fails without this.
