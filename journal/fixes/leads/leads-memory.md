# Leads on the memory of threads, joins and searches

Model testers suspected these, or saw them once. [Other leads](leads-crashes-and-limits.md) cover a full cluster that loses several nodes.

| Lead | Result |
|---|---|
| `--threads 64` exceeds the limit | Reproduced and [fixed](../memory/index-and-thread-memory.md) |
| A join at dimension 1,024 on 40 nodes | Fixed by the bound on the queries of all nodes (round-load.md). The test has 24 nodes |
| A moved user's 24 vectors cannot spill; all hits of the searches are read at once | Fixed (score-request-memory.md, search-memory.md) |
| A burst's index uses the unlimited cache | Refuted by reading: it holds one round's items, which take at most a 32nd of the limit. The storm test's bursts stayed within the limit |
| A cluster that 0.3.0 left in a crash loop | It resumes (`test_upgrade_ends_a_crash_loop`) |
