"""Nodes queue the lookups that they forward to a peer with a slow link."""

import json
import os
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import snapknn
from tests.fault.network import run_command
from tests.known_issues.namespaces import run_in_namespaces

LIMIT_MB, USER_COUNT, DIMENSION, THREAD_COUNT = 100, 40_000, 64, 9


def limit_port_bandwidth(port):
    """Limits each direction of the loopback `port` to 10 Mbit/s."""
    commands = ["qdisc add dev lo root handle 1: htb"]
    for class_id, field in (("1:1", "sport"), ("1:2", "dport")):
        commands += [
            f"class add dev lo parent 1: classid {class_id} htb rate 10mbit quantum 1514",
            f"qdisc add dev lo parent {class_id} pfifo limit 30",
            f"filter add dev lo parent 1: protocol ip u32 match ip {field} {port} 0xffff flowid {class_id}",
        ]
    for command in commands:
        run_command("tc", *command.split())


@pytest.mark.slow
@run_in_namespaces
def test_lookups_beside_a_slow_link_stay_within_the_limit(start_limited_cluster, tmp_path):
    assert os.getpid() == 1, "the loopback device must belong to the test's own namespace"
    run_command("ip", "link", "set", "lo", "up", "mtu", 1500, "gso_max_size", 1500)
    cluster, client = start_limited_cluster(LIMIT_MB, node_count=3, dimension=DIMENSION, k=10)
    generator = np.random.default_rng(0)
    client.upsert_items(np.arange(2000), generator.random((2000, DIMENSION)))
    client.upsert_users(np.arange(USER_COUNT), generator.random((USER_COUNT, DIMENSION)))
    client.take_snapshot()
    nodes, coordinator_name = cluster.list_processes("node"), client.get_status()["coordinator"]
    slow_node = next(node for node in nodes if node.name != coordinator_name)
    nodes.remove(slow_node)
    entries = json.loads((cluster.directory / "cluster.json").read_text())["processes"]
    peer_endpoint = next(entry["peer_endpoint"] for entry in entries if entry["name"] == slow_node.name)
    limit_port_bandwidth(peer_endpoint.rpartition(":")[2])
    deadline = time.monotonic() + 45

    def send_lookups(thread_index):
        user_ids = np.random.default_rng(thread_index).integers(USER_COUNT, size=4000)
        endpoint = nodes[thread_index % len(nodes)].endpoint
        with snapknn.Client([endpoint], use_routing=False, lookup_timeout=60) as reader:
            while time.monotonic() < deadline:
                reader.get_neighbor_batch(user_ids)
                time.sleep(0.02)

    with ThreadPoolExecutor(THREAD_COUNT) as pool:
        list(pool.map(send_lookups, range(THREAD_COUNT)))
    for node in nodes:
        assert node.read_peak_resident_bytes() <= LIMIT_MB * 10**6
