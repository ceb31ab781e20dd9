# Tests passed although a node had crashed

**Found by** a model reviewer of the tests.

**Cause.** The cluster tolerates a lost node, and `cluster up` replaces it, so most tests could not notice a crash.

**Fix.** An audit hook records the processes that a test signals. Before each `cluster up` and `cluster down`, and at the end of the test, every other process of the cluster must be running. That also finds
an exit with an error and a kill by the kernel. A second check covers all subprocesses of a test, tools included, and a third searches the logs.

**Rejected.** Making the test a subreaper gives exit codes, but leaves it the zombies of every orphan. A signal handler that writes to the log misses `SIGKILL`.

**Limit.** A `SIGSEGV` after the test's own `SIGTERM` shows only in the fault scenarios, whose nodes are children of the harness, and under the sanitizers.

**Test.** `tests/integration/test_crash_detection.py`.

**Cost.** A test that provokes an exit must declare it. The time of the checks was not measured.
