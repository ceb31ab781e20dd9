# A command ignored --retry-timeout if the outage began before it started

**Found by** a model tester of the operator's tools.

**Symptom.** `backup --retry-timeout 1m` started during a restart of its only endpoint, and failed at once with "Connection refused".

**Cause.** Until one connection had succeeded, `ClientChannel::RunCommand` gave up after three attempts per endpoint, so that a mistyped endpoint fails at once.

**First attempt.** Only a given `--retry-timeout` covered the first connection, so that a probe of a stopped cluster would not wait. A scheduled `backup` without the flag still failed during a restart.

**Fix.** The first connection is retried like any other. A client cannot tell a mistyped endpoint from an outage, and the documented health check passes its own timeout. The Kubernetes probes use no command.
The progress reports of a wait made one attempt with a new client each, so they never passed a dead first endpoint. They now share a client.

**Test.** `tests/regression/test_first_connection.py`. Its tests of the default and of the reports failed before.

**Cost.** A wrong endpoint or a missing `--tls-ca-file` is reported after 3 s, but the command fails only after the timeout.
