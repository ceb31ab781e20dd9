"""A repeated `cluster up` starts processes that it should not, or with other settings than their peers."""

import psutil
import pytest

from tests.fault.network import run_command
from tests.known_issues.expected_failure import check_promise, expect_failure
from tests.known_issues.namespaces import run_in_namespaces
from tests.support.cluster import Cluster, run_snapknn
from tests.support.processes import LONG_FAILURE_TIMEOUT


def read_disk_limit_flag(node):
    return next(flag for flag in psutil.Process(node.pid).cmdline() if flag.startswith("--disk-limit="))


@expect_failure("the default limit is derived again from the free space", is_deterministic=True)
@run_in_namespaces
def test_restarted_node_keeps_its_default_disk_limit(tmp_path):
    """Only the cluster writes to its file system."""
    run_command("ip", "link", "set", "lo", "up")
    run_command("mount", "--types", "tmpfs", "--options", "size=2g", "tmpfs", tmp_path)
    cluster = Cluster(tmp_path / "cluster", node_count=1)
    cluster.start()
    (node,) = cluster.list_processes("node")
    first_flag = read_disk_limit_flag(node)
    cluster.kill([node])
    cluster.start()
    second_flag = read_disk_limit_flag(cluster.list_processes("node")[0])
    cluster.close()
    check_promise(second_flag == first_flag, f"{first_flag} became {second_flag}")


@expect_failure("cluster.json does not record the variable", is_deterministic=True)
def test_restarted_node_keeps_its_category_prefix(start_cluster, monkeypatch):
    with monkeypatch.context() as patch:
        patch.setenv("SNAPKNN_CATEGORY_PREFIX", "lang:")
        cluster = start_cluster(node_count=1)
    cluster.kill(cluster.list_processes("node"))
    cluster.start()
    process = psutil.Process(cluster.list_processes("node")[0].pid)
    check_promise(
        process.environ().get("SNAPKNN_CATEGORY_PREFIX") == "lang:"
        or "--category-prefix=lang:" in process.cmdline(),
        f"the node runs as {process.cmdline()}",
    )


@pytest.mark.slow
@expect_failure("cluster.json does not record a drain", is_deterministic=True)
def test_drained_node_is_not_restarted(start_cluster):
    cluster = start_cluster(node_count=4, thread_count=1, flags=LONG_FAILURE_TIMEOUT)
    node = cluster.list_processes("node")[-1]
    cluster.expect_exits([node])
    run_snapknn("drain", "--endpoint", cluster.endpoints[0], node.name)
    cluster.kill([node])
    run_snapknn("cluster", "up", "--directory", cluster.directory, "--no-wait", check=False)
    restarted_nodes = [
        other for other in cluster.list_processes("node") if other.name == node.name and other.pid != node.pid
    ]
    cluster.expect_exits(restarted_nodes)
    check_promise(not restarted_nodes, f"{node.name} was started again")
