"""Idle connections cannot take the file descriptors that a node needs for its files and health checks."""

import contextlib
import json
import socket
import subprocess

import pytest

from tests.server.http_client import connect_http
from tests.support.cluster import BINARY
from tests.support.write import Write

DESCRIPTOR_LIMIT = 512


@pytest.mark.parametrize("endpoint_key", ["endpoint", "http_endpoint", "peer_endpoint"])
def test_idle_connections_leave_descriptors_for_files(start_cluster, endpoint_key):
    cluster = start_cluster(node_count=1, dimension=1, flags=["--memory-limit", "1GB"])
    cluster.kill(cluster.list_processes("node"))
    command = ["prlimit", f"--nofile={DESCRIPTOR_LIMIT}", BINARY, "cluster", "up", "--directory"]
    subprocess.run([*command, cluster.directory], check=True)
    client = cluster.connect()
    client.take_snapshot()
    processes = json.loads((cluster.directory / "cluster.json").read_text())["processes"]
    (address,) = (process[endpoint_key].split(":") for process in processes if process["role"] == "node")
    with contextlib.ExitStack() as stack:
        for _ in range(DESCRIPTOR_LIMIT + 100):
            stack.enter_context(socket.create_connection(address, timeout=120))
        with connect_http(cluster) as monitor:
            assert monitor.send_request("GET", "/livez").status == 200
        client.send_write(Write([1], [[0.5]], user_ids=[7], user_vectors=[[0.0]]))
        client.take_snapshot()
        assert list(client.get_lists([7]).entries[0].ids) == [1]
    assert "Too many open files" not in "".join(path.read_text() for path in cluster.directory.rglob("*.log"))
