"""The fixtures must fail a test whose process has crashed."""

import signal
import subprocess

import pytest

from tests.support.client import wait_until
from tests.support.crashes import check_child_processes


# The kernel sends SIGKILL when it is out of memory.
@pytest.mark.parametrize("signal_number", [signal.SIGABRT, signal.SIGKILL])
def test_exit_without_a_signal_from_the_test_is_reported(cluster, signal_number):
    node = cluster.list_processes("node")[0]
    subprocess.run(
        f"prlimit --core=0 --pid {node.pid} && kill -{signal_number:d} {node.pid}", shell=True, check=True
    )
    wait_until(lambda: not node.is_running(), "the node exits")
    for action in (cluster.start, cluster.stop, cluster.close):
        with pytest.raises(AssertionError, match=f"{node.name} has exited by itself"):
            action()
    cluster.expect_exits([node])


def test_crashed_child_is_reported():
    with pytest.raises(AssertionError, match="has crashed"), check_child_processes():
        child = subprocess.Popen("ulimit -c 0; kill -SEGV $$", shell=True)
        child.wait()
    child.returncode = 0  # This test's own fixture has recorded the child too.
