"""A cluster whose nodes and metadata members each have a Host, and the means to observe it."""

import contextlib
import http.client
import json
import random
import re
import subprocess
from collections.abc import Callable, Collection
from pathlib import Path
from typing import Any

import redis

from tests.fault.host import Host
from tests.fault.network import Network
from tests.fault.security import Security
from tests.support.client import CONNECTION_ERRORS, Client, is_healthy, wait_until
from tests.support.cluster import run_snapknn

NODE_HOST_COUNT, MEMBER_HOST_COUNT = 5, 3
DOMAIN_COUNT = 3
NODE_PORT, PEER_PORT, HTTP_PORT = 7001, 7002, 7003
ETCD_PORT, ETCD_PEER_PORT, SUPERVISOR_PORT = 2379, 2380, 2381
FAILURE_TIMEOUT_S = 1
PROGRESS_TIMEOUT_S = 60


class Testbed:
    """`node_flags` are the cluster's settings. Hosts keep their files in `directory`."""

    def __init__(
        self,
        directory: Path,
        log_directory: Path,
        node_flags: list[object],
        seed: int,
        is_secure: bool,
        node_count: int = NODE_HOST_COUNT,
        thread_count: int = 2,
    ) -> None:
        self.random = random.Random(seed)
        self.load_process: subprocess.Popen[bytes] | None = None
        self.network = Network(directory)

        def create_hosts(role: str, count: int) -> list[Host]:
            return [Host(f"{role}-{i}", role, self.network, directory, log_directory) for i in range(count)]

        self.nodes, self.members = (
            create_hosts("node", node_count),
            create_hosts("metadata", MEMBER_HOST_COUNT),
        )
        self.hosts = self.members + self.nodes
        self.endpoints = [f"{node.address}:{NODE_PORT}" for node in self.nodes]
        self.security = Security(directory / "security" if is_secure else None)
        if is_secure:
            addresses = ",".join(host.address for host in self.hosts)
            run_snapknn("certificates", "--directory", self.security.directory, "--host", addresses)
        self._clients = {
            node: self.security.create_client(endpoint, 1)
            for node, endpoint in zip(self.nodes, self.endpoints, strict=True)
        }
        for member in self.members:
            member.flags = [
                *("--listen", f"{member.address}:{ETCD_PORT}"),
                *self.security.build_flags(member.role, member.address),
                *("--peer-listen", f"{member.address}:{ETCD_PEER_PORT}"),
                *("--supervisor-listen", f"{member.address}:{SUPERVISOR_PORT}"),
                *("--members", ",".join(f"{other.address}:{SUPERVISOR_PORT}" for other in self.members)),
            ]
        for node in self.nodes:
            node.flags = [
                *("--listen", f"{node.address}:{NODE_PORT}"),
                *self.security.build_flags(node.role, node.address),
                *("--peer-listen", f"{node.address}:{PEER_PORT}"),
                *("--http-listen", f"{node.address}:{HTTP_PORT}"),
                *("--metadata", ",".join(f"{member.address}:{ETCD_PORT}" for member in self.members)),
                *("--name", node.name, "--failure-domain", node.name, "--nodes", node_count),
                *("--threads", thread_count, "--failure-timeout", f"{FAILURE_TIMEOUT_S}s", *node_flags),
            ]

    def request_json(self, member: Host, port: int, method: str, path: str) -> dict[str, Any]:
        """Returns an empty object if `member` does not answer."""
        if context := self.security.create_peer_context(member.address):
            connection = http.client.HTTPSConnection(member.address, port, timeout=1, context=context)
        else:
            connection = http.client.HTTPConnection(member.address, port, timeout=1)
        errors = (OSError, http.client.HTTPException, ValueError)
        with contextlib.closing(connection), contextlib.suppress(*errors):
            connection.request(method, path, "{}" if method == "POST" else None, {"Host": "snapknn%.invalid"})
            return json.load(connection.getresponse())
        return {}

    def call_node(self, node: Host, method: Callable[..., Any], *arguments: str) -> Any:
        """Calls a method of Client. Returns None on any error."""
        with contextlib.suppress(redis.ResponseError, *CONNECTION_ERRORS):
            return method(self._clients[node], *arguments)
        return None

    def wait_for_status(
        self, predicate: Callable[[dict[str, Any]], bool], description: str, extra_time_s: float = 0
    ) -> dict[str, Any]:
        def find_status() -> dict[str, Any] | None:
            status = self.call_node(self.random.choice(self.nodes), Client.get_status)
            return status if status and predicate(status) else None

        return wait_until(find_status, description, PROGRESS_TIMEOUT_S + extra_time_s)

    def find_coordinator(self) -> Host:
        name = self.wait_for_status(lambda status: status["coordinator"], "a coordinator exists")[
            "coordinator"
        ]
        return next(node for node in self.nodes if node.name == name)

    def list_domain_nodes(self, index: int) -> list[Host]:
        """Returns the nodes that the fault `set_domains` puts into failure domain `index`."""
        return self.nodes[index::DOMAIN_COUNT]

    def find_metadata_leader(self) -> Host:
        def is_leader(member: Host) -> bool:
            status = self.request_json(member, ETCD_PORT, "POST", "/v3/maintenance/status")
            return "leader" in status and status["leader"] == status["header"]["member_id"]

        return wait_until(lambda: next(filter(is_leader, self.members), None), "etcd has a leader")

    def wait_for_progress(self, excluded_hosts: Collection[Host] = ()) -> None:
        """Waits until every other node reports a snapshot with writes that were accepted after this call."""
        nodes = [node for node in self.nodes if node not in excluded_hosts]

        def wait_for_record(node: Host, min_snapshot: int) -> int:
            def find_record() -> dict[str, int] | None:
                self.check_processes(excluded_hosts)
                record = self.call_node(node, Client.get_record)
                is_new = record and record["snapshot"] >= min_snapshot and record["inserted_item_count"]
                return record if is_new else None

            description = f"{node} reports snapshot {min_snapshot} or later, with new items"
            return wait_until(find_record, description, PROGRESS_TIMEOUT_S)["snapshot"]

        # The next snapshot may have been cut already, and the one after it may hold only earlier writes.
        min_snapshot = wait_for_record(nodes[0], 0) + 3
        for node in nodes:
            wait_for_record(node, min_snapshot)

    def wait_until_healthy(self) -> None:
        """Waits until the cluster has its full redundancy, so that it may lose disks again."""

        def are_members_serving() -> bool:
            self.check_processes()
            states = [self.request_json(member, SUPERVISOR_PORT, "GET", "/state") for member in self.members]
            return all(state.get("phase") == "SERVING" for state in states)

        wait_until(are_members_serving, "every metadata member serves", PROGRESS_TIMEOUT_S)
        self.wait_for_status(is_healthy, "every node is live and every segment is fully replicated")

    def count_crashes(self, node: Host) -> int:
        """Returns the crashes in a row for which `node` is quarantined, or 0."""
        problems = "\n".join(self.wait_for_status(bool, "a node returns the status")["problems"])
        match = re.search(rf"{node} is quarantined, because it has crashed (\d+) times", problems)
        crash_count = int(match[1]) if match else 0
        if crash_count >= node.start_count:
            raise RuntimeError(f"{node} has started {node.start_count} times, but: {problems}")
        return crash_count

    def wait_for_probations(self) -> None:
        """A probation lasts 3 failure timeouts after the second crash, and doubles with each further one."""
        for node in self.nodes:
            if crash_count := self.count_crashes(node):
                timeout_s = 3 * FAILURE_TIMEOUT_S * 2 ** min(crash_count - 2, 8) + PROGRESS_TIMEOUT_S
                wait_until(lambda node=node: not self.count_crashes(node), f"{node} is readmitted", timeout_s)

    def check_processes(self, excluded_hosts: Collection[Host] = ()) -> None:
        for host in self.hosts:
            if host not in excluded_hosts and (exit_code := host.get_exit_code()) is not None:
                raise RuntimeError(f"{host} exited with code {exit_code}")
        if self.load_process and (exit_code := self.load_process.poll()) is not None:
            raise RuntimeError(f"the load exited with code {exit_code}")

    def format_statuses(self) -> str:
        return "\n".join(f"{node}: {self.call_node(node, Client.get_status)}" for node in self.nodes)
