# The required memory is too low after a large text request (open)

**Found by** a developer of the front end.

**Symptom.** After a text write of 12 MB, `required_memory_bytes` of a node of 100 MB fell from 73 to 48 MB, and `memory_capacity_used` from 0.93 to 0.74. Both were right again 10 s later. No peak above the limit was seen.

**Likely cause.** `PrefixReleaser` returns the request's pages to the kernel. jemalloc later counts the freed block as dirty, so `ResourceMonitor::UpdateBudget` subtracts it from a resident set that no longer has it.

**Why it is open.** The monitor could purge and measure again before it records a much lower minimum. That changes the measurement behind every capacity decision, so it was not attempted for a fault of this size.

**Test.** `test_large_text_request_does_not_lower_the_required_memory` in `tests/known_issues/test_memory_overhead.py`.
