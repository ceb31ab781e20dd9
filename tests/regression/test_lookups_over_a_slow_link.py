"""Nodes queue the lookups that they forward to a peer with a slow link."""

import json
import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
import redis

import snapknn
from tests.fault.network import run_command
from tests.known_issues.namespaces import run_in_namespaces
from tests.support.processes import find_coordinator

LIMIT_MB, USER_COUNT, DIMENSION, THREAD_COUNT = 100, 40_000, 64, 9
CONNECTION_COUNT = 800


def limit_port_bandwidth(port, rate):
    """Limits each direction of the loopback `port` to `rate`, in the syntax of tc."""
    commands = ["qdisc add dev lo root handle 1: htb"]
    for class_id, field in (("1:1", "sport"), ("1:2", "dport")):
        commands += [
            f"class add dev lo parent 1: classid {class_id} htb rate {rate} quantum 1514",
            f"qdisc add dev lo parent {class_id} pfifo limit 30",
            f"filter add dev lo parent 1: protocol ip u32 match ip {field} {port} 0xffff flowid {class_id}",
        ]
    for command in commands:
        run_command("tc", *command.split())


def run_lookups_beside_slow_link(start_limited_cluster, rate, duration_s):
    """Returns the nodes whose links are not limited."""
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
    limit_port_bandwidth(peer_endpoint.rpartition(":")[2], rate)
    deadline = time.monotonic() + duration_s

    def send_lookups(thread_index):
        user_ids = np.random.default_rng(thread_index).integers(USER_COUNT, size=4000)
        endpoint = nodes[thread_index % len(nodes)].endpoint
        with snapknn.Client([endpoint], use_routing=False, lookup_timeout=60) as reader:
            while time.monotonic() < deadline:
                reader.get_neighbor_batch(user_ids)
                time.sleep(0.02)

    with ThreadPoolExecutor(THREAD_COUNT) as pool:
        list(pool.map(send_lookups, range(THREAD_COUNT)))
    return nodes


@pytest.mark.slow
@run_in_namespaces
def test_lookups_beside_a_slow_link_stay_within_the_limit(start_limited_cluster, tmp_path):
    for node in run_lookups_beside_slow_link(start_limited_cluster, "10mbit", 45):
        assert node.read_peak_resident_bytes() <= LIMIT_MB * 10**6


@pytest.mark.slow
def test_hedges_are_sent_once_the_other_copy_catches_up(start_cluster):
    """Without a hedge, a lookup waits half the failure timeout, which exceeds the client's timeout."""
    flags = ["--memory-limit", "4GB", "--failure-timeout", "40s"]
    cluster = start_cluster(node_count=4, dimension=2, k=1, flags=flags)
    with snapknn.Client(cluster.endpoints) as client:
        client.upsert_items([7], np.zeros((1, 2)))
        client.upsert_users(np.arange(256), np.zeros((256, 2)))
        client.take_snapshot()
    entry_node = find_coordinator(cluster)
    paused_node, *busy_nodes = [node for node in cluster.list_processes("node") if node != entry_node]

    def send_lookup():
        with redis.Redis.from_url(f"redis://{entry_node.endpoint}", socket_timeout=12) as connection:
            return connection.execute_command("KNN.GET", "USERS", *range(256))[1]

    with ThreadPoolExecutor(CONNECTION_COUNT) as pool:
        try:
            for node in (paused_node, *busy_nodes):
                node.send_signal(signal.SIGSTOP)
            futures = [pool.submit(send_lookup) for _ in range(CONNECTION_COUNT)]
            time.sleep(0.5)
            for node in busy_nodes:
                node.send_signal(signal.SIGCONT)
            assert all(future.result() == [np.uint64(7).tobytes()] * 256 for future in futures)
        finally:
            paused_node.send_signal(signal.SIGCONT)
