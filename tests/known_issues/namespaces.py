"""Runs a test on the hosts of tests/fault, in namespaces that end with it."""

import functools
import os
import re
import signal
import subprocess
import sys

from tests.fault import testbed
from tests.fault.network import UNSHARE_COMMAND, run_command
from tests.known_issues.expected_failure import KnownIssueError
from tests.support.client import Client, wait_until
from tests.support.cluster import REPOSITORY_DIRECTORY
from tests.support.write import Write


def run_in_namespaces(test):
    """Runs `test`, which must take `tmp_path`, in a second pytest process that has new namespaces."""

    @functools.wraps(test)
    def run_test(**fixtures):
        if "SNAPKNN_IS_IN_NAMESPACES" in os.environ:
            return test(**fixtures)
        node_id = os.environ["PYTEST_CURRENT_TEST"].rpartition(" ")[0]
        command = [*UNSHARE_COMMAND, sys.executable, "-m", "pytest", "--runxfail", "--timeout=0", node_id]
        output = subprocess.run(
            [*command, "-p", "no:cacheprovider", "--basetemp", fixtures["tmp_path"]],
            cwd=REPOSITORY_DIRECTORY,
            env=os.environ | {"SNAPKNN_IS_IN_NAMESPACES": "1"},
            stdout=subprocess.PIPE,
            text=True,
        )
        if match := re.search(r"^E +\S*KnownIssueError: (.*)", output.stdout, re.MULTILINE):
            raise KnownIssueError(match[1])
        assert output.returncode == 0, output.stdout

    return run_test


def create_testbed(directory, member_count=3, node_flags=("--snapshot-interval", 0)):
    """The nodes have the default failure timeout. The constants change only for this test's process."""
    testbed.MEMBER_HOST_COUNT, testbed.FAILURE_TIMEOUT_S, testbed.PROGRESS_TIMEOUT_S = member_count, 3, 180
    flags = ["--dimension", 2, "--k", 4, "--memory-limit", "1GB", *node_flags]
    return testbed.Testbed(directory, directory, flags, seed=0, is_secure=False)


def start_hosts(bed):
    for host in bed.hosts:
        host.start()
    bed.wait_until_healthy()
    wait_until(lambda: try_write(bed), "a write is acknowledged")


def restart_host(host):
    host.kill(signal.SIGINT)
    host.start()


def add_router_rule(rule):
    run_command("nft", f"add rule ip faults forward {rule}")


def try_write(bed):
    """Returns the position of a write to a random node, or None."""
    return bed.call_node(bed.random.choice(bed.nodes), Client.send_write, Write([1], [[1, 2]]))
