# A tool that had lost the target kept the source off

**Found by** an independent tester of the new switch. The only node that `--to` named died during the pause, and a reader waited 126 s.

**Cause.** The tool retried `ACTIVATE`, and its renewals kept the committed source from redirecting.

**Fix.** The source redirects 5 s after its commit, whatever the renewals. The tool retries `ACTIVATE` on the destinations too.

**Test.** `RenewalsDoNotDelayTheRedirectionAfterTheCommit` and `test_a_switch_completes_after_its_only_endpoint_of_the_target_has_failed`.

**Cost.** If the activation takes over 5 s, readers are redirected to a target that is still fenced.
