# The health check passed without a status

**Found by** a model tester of the operator's procedures. On Debian 12, the check of docs/manual/operations.md exited with 0 while its endpoint, the metadata quorum or the
whole cluster was down.

**Cause.** A pipeline has the exit status of its last command. A failed `status --json` prints nothing, and `jq -e` 1.6 accepts empty input. No test ran the documented text.

**Fix.** The check uses `jq -en 'input | ...'`, for which empty input is an error. It also fails on an empty list of nodes or members, and gives up after timeouts of 10 s.
`set -o pipefail` was rejected, because it would change the shell into which the check is pasted.

The example alerts had the same fault: every rule that pages needed a metric from some node, so a cluster that was entirely down raised only tickets.
`SnapknnClusterUnavailable` starts from Prometheus's own `up` series, and pages unless a node reports that it answers default lookups.

**Tests.** tests/regression/test_health_check.py runs the document's text, and tests/server/test_alerts.py runs Prometheus, against a cluster that is down, has no majority, or
has no metadata quorum.

**Cost.** Operators must replace their copies. `make test-clients` also installs Prometheus.
