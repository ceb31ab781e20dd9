"""Real processes that find each other by DNS names, with wrong addresses, no DNS server or a wrong clock.

Each case runs this module again in its own network, mount and PID namespaces.
"""

import subprocess
import sys
from collections.abc import Callable
from pathlib import Path

import pytest

from tests.fault.host import Host
from tests.fault.name_server import NameServer
from tests.fault.network import UNSHARE_COMMAND, run_command
from tests.fault.testbed import ETCD_PORT, PROGRESS_TIMEOUT_S
from tests.fault.testbed import Testbed as _Testbed
from tests.integration.random_writes import RandomWriter
from tests.support.checked_cluster import CheckedCluster
from tests.support.client import Client, wait_until
from tests.support.cluster import REPOSITORY_DIRECTORY, Cluster

ROUTER_ADDRESS = "10.200.1.1"
YEAR_S = 365 * 86_400


class NamedCluster(Cluster):
    """A healthy Testbed with a few rows, whose nodes reach each other and the metadata members by name."""

    def __init__(self, directory: Path, is_secure: bool = False) -> None:
        hosts_directory = directory / "hosts"
        hosts_directory.mkdir()
        run_command("mount", "--types", "tmpfs", "tmpfs", hosts_directory)
        super().__init__(directory)
        flags: list[object] = [f"--dimension={self.dimension}", f"--k={self.k}", "--snapshot-interval=0"]
        self.testbed = _Testbed(hosts_directory, directory, flags, seed=0, is_secure=is_secure)
        self.nodes = self.testbed.nodes
        self.name_server = NameServer(ROUTER_ADDRESS, directory)
        self.name_server.addresses = {host.name: host.address for host in self.testbed.hosts}
        member_endpoints = ",".join(f"{member.name}.test:{ETCD_PORT}" for member in self.testbed.members)
        for node in self.nodes:
            node.flags[node.flags.index("--metadata") + 1] = member_endpoints
            node.flags += ["--advertise-host", f"{node.name}.test"]
        for host in self.testbed.hosts:
            host.start()
        self.testbed.wait_until_healthy()
        self.coordinator = self.testbed.find_coordinator()
        self.followers = [node for node in self.nodes if node is not self.coordinator]
        self.writer = RandomWriter(CheckedCluster(self))
        self.writer.insert_rows(user_count=400, item_count=1000)
        self.check_snapshots()

    def connect(self, node_index: int = 0) -> Client:
        return self.testbed.security.create_client(self.testbed.endpoints[node_index], PROGRESS_TIMEOUT_S)

    def check_snapshots(self, *excluded_nodes: Host) -> None:
        """Writes through the other nodes, and compares every list with the oracle."""
        indices = [index for index, node in enumerate(self.nodes) if node not in excluded_nodes]
        self.writer.checked.select_nodes(indices)
        self.writer.run_snapshots(3, size=50)

    def wait_for_problem(self, *parts: str) -> None:
        self.testbed.wait_for_status(
            lambda status: any(all(part in problem for part in parts) for problem in status["problems"]),
            f"a problem contains {parts}",
        )


def restart_node(node: Host, advertised_node: Host | None = None) -> None:
    node.kill()
    node.flags[node.flags.index("--advertise-host") + 1] = f"{(advertised_node or node).name}.test"
    node.start()


def check_duplicate_address(directory: Path) -> None:
    cluster = NamedCluster(directory)
    node, owner = cluster.followers[:2]
    restart_node(node, advertised_node=owner)
    message = f"node '{node}' cannot join, because member '{owner}' has its peer address {owner}.test"
    cluster.wait_for_problem(message)
    cluster.check_snapshots(node)
    assert node.count_log_matches(message) > 0

    restart_node(node)
    cluster.testbed.wait_until_healthy()
    cluster.check_snapshots()


def check_stale_dns_record(directory: Path) -> None:
    cluster = NamedCluster(directory)
    node, other_node = cluster.followers[:2]
    cluster.name_server.addresses[node.name] = other_node.address
    restart_node(node)
    cluster.wait_for_problem(f"node '{other_node}' answers there, not node '{node}'")
    cluster.check_snapshots(node)

    cluster.name_server.addresses[node.name] = node.address
    cluster.testbed.wait_until_healthy()
    cluster.testbed.check_processes()
    for lost_node in (node, other_node):
        lost_node.kill()
    cluster.check_snapshots(node, other_node)


def check_failover_without_dns(directory: Path) -> None:
    cluster = NamedCluster(directory)
    hosts = cluster.testbed.hosts
    queries = {(node.address, host.name) for node in cluster.followers for host in hosts if host is not node}
    wait_until(lambda: queries <= cluster.name_server.answered_names, "each node has resolved all names", 60)
    cluster.name_server.is_silent = True
    cluster.coordinator.kill()
    cluster.testbed.find_metadata_leader().kill()
    for node in cluster.followers:
        node.destroy_sockets()
    cluster.testbed.wait_for_status(
        lambda status: status["coordinator"] not in ("", cluster.coordinator.name), "a new coordinator exists"
    )
    cluster.check_snapshots(cluster.coordinator)


def check_wrong_clock_with_tls(directory: Path) -> None:
    cluster = NamedCluster(directory, is_secure=True)
    node = cluster.followers[0]
    for offset_s in (30 * YEAR_S, -YEAR_S):
        log_count = node.count_log_matches("correct the caller's clock")
        node.kill()
        node.shim.control["clock_offset_s"] = offset_s
        node.start()
        cluster.wait_for_problem(f"{node} is down", "its clock is wrong")
        wait_until(
            lambda log_count=log_count: node.count_log_matches("correct the caller's clock") > log_count,
            "the node logs the cause",
        )
        node.shim.control["clock_offset_s"] = 0
        cluster.testbed.wait_until_healthy()
    cluster.check_snapshots()


CASES: dict[str, Callable[[Path], None]] = {
    "duplicate_address": check_duplicate_address,
    "stale_dns_record": check_stale_dns_record,
    "failover_without_dns": check_failover_without_dns,
    "wrong_clock_with_tls": check_wrong_clock_with_tls,
}


@pytest.mark.parametrize("name", CASES)
def test_lists_stay_exact_and_status_names_the_cause(name, tmp_path):
    command = [*UNSHARE_COMMAND, sys.executable, "-m", "tests.fault.test_addresses", name, str(tmp_path)]
    assert subprocess.run(command, cwd=REPOSITORY_DIRECTORY, check=False).returncode == 0


if __name__ == "__main__":
    CASES[sys.argv[1]](Path(sys.argv[2]))
