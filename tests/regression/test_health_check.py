"""Runs the health check of docs/manual/operations.md as it is written."""

import os
import re
import signal
import subprocess

import pytest

from tests.support.client import wait_until
from tests.support.cluster import BINARY, REPOSITORY_DIRECTORY


def run_health_check(cluster):
    section = (
        (REPOSITORY_DIRECTORY / "docs/manual/operations.md").read_text().partition("## Checking a cluster")[2]
    )
    command = re.search(r"```\w*\n(.*?)```", section, re.DOTALL)[1]
    return subprocess.run(
        ["bash", "-c", f'snapknn() {{ "$BINARY" "$@"; }}\n{command}'],
        env=os.environ | {"BINARY": str(BINARY), "ENDPOINT": cluster.endpoints[0]},
        capture_output=True,
        text=True,
        timeout=300,
    )


@pytest.fixture
def healthy_cluster(cluster):
    wait_until(lambda: run_health_check(cluster).returncode == 0, "the health check passes")
    return cluster


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP])
def test_check_fails_while_the_cluster_is_down(healthy_cluster, signal_number):
    for process in healthy_cluster.list_processes():
        process.send_signal(signal_number)
    assert run_health_check(healthy_cluster).returncode != 0


def test_check_fails_without_a_majority_of_the_nodes(healthy_cluster):
    healthy_cluster.kill(healthy_cluster.list_processes("node")[1:])

    def find_verdict():
        result = run_health_check(healthy_cluster)
        assert (result.returncode == 0) == (result.stdout == "true\n")  # True until the failure timeout.
        return result.stdout == "false\n"

    wait_until(find_verdict, "the remaining node reports the others as down")


def test_check_fails_without_a_metadata_quorum(healthy_cluster):
    healthy_cluster.kill(healthy_cluster.list_processes("metadata")[1:])

    def is_status_unavailable():
        result = run_health_check(healthy_cluster)
        assert result.returncode != 0
        return result.stdout == ""

    wait_until(is_status_unavailable, "the coordinator's lease ends")
