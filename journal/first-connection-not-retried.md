# A command ignored --retry-timeout if the outage began before it started

**Found by** a tester of the operator's tools.

**Symptom.** `backup --retry-timeout 1m` started during a restart of its only endpoint, and failed at once with "Connection refused".

**Cause.** Until one connection had succeeded, `ClientChannel::RunCommand` gave up after three attempts per endpoint, so that a mistyped endpoint fails at once.

**Fix.** A given `--retry-timeout` covers the first connection too.

**Test.** `tests/regression/test_first_connection.py`.

**Cost.** With that flag, a wrong endpoint is reported after 3 s, and the command fails only after the timeout.

**Open.** Without the flag, the command still fails at once (`tests/known_issues/test_default_retry_timeout.py`). The two cases look the same, and retries by default would make
every script that probes a stopped cluster wait for 2 minutes.
