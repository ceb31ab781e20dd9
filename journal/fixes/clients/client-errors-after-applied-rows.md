# InvalidError after applied rows

**Found by** two model testers. One expire time in seconds among 90,000 raised `InvalidError`, which promises that nothing was applied, while 74,580 items were live. So did a write
whose reply was lost and whose retry reached a node with a smaller request limit.

**Cause.** The server checks units one batch at a time, and both clients passed a refusal on without regard to other batches or earlier attempts.

**Fix.** The Python client checks the units of a call with several batches first. It asks for a new status only if a time is below 10^12, since a replay accepts those. Any refusal
after an attempt in doubt, or beside a batch that was not refused, is an unknown outcome; the C++ client now does the same for a refused retry. `CONFLICT` stays, because
the server checks the token before the offset. Sending the extreme rows first would have avoided a second copy of the rule, but writes them twice.

**Tests.** `test_refused_*` and `test_time_in_another_unit_*` in clients/python/tests/test_failover.py, and `ReportsUnknownIfTheRetryOfAWriteIsInvalid`. All failed before.

**Cost.** A few passes over the array of times.
