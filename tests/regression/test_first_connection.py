"""A command that starts during an outage retries for --retry-timeout."""

import itertools
import socket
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


def test_first_connection_is_retried_by_default(start_cluster):
    assert run_status_during_restart(start_cluster(node_count=1)) == 0


def test_progress_reports_fail_over(start_cluster, tmp_path):
    (endpoint,) = start_cluster(node_count=1, dimension=1, snapshot_interval_ms=3_600_000).endpoints
    (path := tmp_path / "items.jsonl").write_text('{"id": 1, "vector": [1]}')
    with socket.socket() as closed_port:
        closed_port.bind(("127.0.0.1", 0))
        endpoints = f"127.0.0.1:{closed_port.getsockname()[1]},{endpoint}"
        command = [BINARY, "import", "--endpoint", endpoints, "--items", path, "--wait"]
        with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as process:
            try:
                reports = (line for line in process.stderr if "Waiting for the snapshot" in line)
                assert any("of backlog" in report for report in itertools.islice(reports, 6))
            finally:
                process.kill()
