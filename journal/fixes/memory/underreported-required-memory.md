# The required memory was too low after a large text request

**Found by** a model developer of the front end.

**Symptom.** After a text write of 12 MB, `required_memory_bytes` of a node of 100 MB fell from 73 to 48 MB, and `memory_capacity_used` from 0.93 to 0.74. Both were right again 10 s later. No peak above the limit was seen.

**Cause.** `PrefixReleaser` returns the request's pages to the kernel. jemalloc later counts the freed block as dirty, so `ResourceMonitor::UpdateBudget` subtracts it from a resident set that no longer has it.

**Fix.** If a sample is more than a 100th of the limit below the required memory, the monitor purges the freed blocks and measures again. That also covers freed capacity that was never touched.
It does so only in the compact mode of the allocator, because the fast mode releases no pages and keeps freed memory on purpose.

**Test.** `test_large_text_request_does_not_lower_the_required_memory` in `tests/regression/test_required_memory.py`. Without the fix, the value fell from 49 to 34 MB.

**Cost.** One purge per such sample, of memory that the compact mode would release within 2 s. It was not timed.
