# A resumed import reused a token for other rows

A model tester of the tools killed an import while a request was applied but unacknowledged, and added a file that repeats one of its IDs. The resumed
import sent the remaining rows with the recorded token, which the cluster refused, even with `--resend-unacknowledged`.

A pending request that loses some of its rows now counts as changed: the import stops before it writes, and the flag sends the rows with a new token.
The cost is that this case needs the flag. Resending the original rows would avoid that, but a plan does not keep superseded rows.

The test is `ChangesTheTokenOfAPendingRequestWithSupersededRows` in src/tools/import/import_plan_test.cc. `ResumesWithAFileThatSupersedesSentRows`
had asserted the faulty reuse, and now supersedes rows on both sides of the pending request.
