# Lookups on a node with a hung disk grew its memory without a bound

**Found by** a tester, on real processes.

**Symptom.** One of three nodes of 100 MB had a hung disk and spilled lists. Its clients' lookups succeeded through the other copy, and its resident set reached 251 MB in 40 s.

**Cause.** `ListFetcher` put every batch for its own disk into `Pool::kLookup`. The batch was hedged and timed out, but a job in the pool cannot be cancelled. `ReplyLimiter` bounds only the batches of peers.

**Rejected design.** A refusal above a budget could fail lookups on a single node or a slow disk.

**Failed attempt.** Deferring reads only after 64 batches had timed out, and freeing each at its own timeout, bounded the growth too high: the test peaked at 100 and 107 MB.

**Fix.** At most 64 local batches run at once. Later ones wait in order in `ListFetcher`, with the same hedge and timeout as before.
A waiting batch is discarded at the front of the queue if it has timed out or no lookup needs it any more. No batch is refused.

**Test.** `test_node_with_a_hung_disk_answers_lookups_within_the_limit` measured 306 and 320 MB without the fix, and 78 to 82 MB with it. The original case peaked at 74 MB in a hang of 30 s, with no failed lookup.

**Cost.** A node's own clients use at most 64 threads of the lookup pool. While 64 batches hang, a list that was only being edited waits too, or the other copy answers it. Throughput was not benchmarked.
