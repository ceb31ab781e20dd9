"""A command that starts during an outage retries for --retry-timeout."""

import subprocess

from tests.support.cluster import BINARY


def run_status_during_restart(cluster, *flags):
    """Returns the exit code. The cluster starts once the command has reported a retry or an error."""
    command = [BINARY, "status", "--endpoint", cluster.endpoints[0], *flags]
    cluster.stop()
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as process:
        print(process.stderr.readline())
        cluster.start()
        print(process.stderr.read())
    return process.returncode


def test_first_connection_is_retried_for_a_given_retry_timeout(start_cluster):
    assert run_status_during_restart(start_cluster(node_count=1), "--retry-timeout=3m") == 0
