"""Without --retry-timeout, a command takes a refused first connection for a mistyped endpoint."""

from tests.known_issues.expected_failure import check_promise, expect_failure
from tests.regression.test_first_connection import run_status_during_restart


@expect_failure("the first connection is attempted three times, without backoff", is_deterministic=True)
def test_first_connection_is_retried_by_default(start_cluster):
    exit_code = run_status_during_restart(start_cluster(node_count=1))
    check_promise(exit_code == 0, f"status exited with {exit_code}")
