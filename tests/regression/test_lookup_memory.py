"""A backlog of lookups leaves a node within --memory-limit."""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np

import snapknn
from tests.fault.shim import Shim
from tests.support.processes import find_coordinator, start_process, stop_process

LIMIT_MB = 100
USER_COUNT = 20_000  # Their lists exceed the row caches.
BATCH_SIZE = 2000
THREAD_COUNT = 6
K = 256


def test_resumed_node_answers_its_lookup_backlog_within_the_limit(start_limited_cluster):
    cluster, client = start_limited_cluster(LIMIT_MB, node_count=4, dimension=2, k=K)
    client.upsert_items(np.arange(K), np.arange(float(K)).repeat(2).reshape(-1, 2))
    client.upsert_users(np.arange(USER_COUNT), np.zeros((USER_COUNT, 2)))
    client.take_snapshot()
    coordinator_name = client.get_status()["coordinator"]
    nodes = cluster.list_processes("node")
    paused_node = next(node for node in nodes if node.name != coordinator_name)
    endpoints = [node.endpoint for node in nodes if node is not paused_node]

    def send_lookups(thread_index, lookup_count):
        endpoint = endpoints[thread_index % len(endpoints)]
        generator = np.random.default_rng(thread_index)
        with snapknn.Client([endpoint], use_routing=False, lookup_timeout=30) as reader:
            for _ in range(lookup_count):
                user_ids = generator.integers(USER_COUNT, size=BATCH_SIZE)
                batch = reader.get_neighbor_batch(user_ids, with_scores=True)
                assert (batch.item_ids == np.arange(K)).all()
                # A node avoids a slow peer for 100 ms, and only then adds to its backlog again.
                time.sleep(0.15)

    with ThreadPoolExecutor(THREAD_COUNT) as pool:
        paused_node.send_signal(signal.SIGSTOP)
        try:
            list(pool.map(send_lookups, range(THREAD_COUNT), [20] * THREAD_COUNT))
        finally:
            paused_node.send_signal(signal.SIGCONT)
        list(pool.map(send_lookups, range(THREAD_COUNT), [10] * THREAD_COUNT))
    assert paused_node.read_peak_resident_bytes() <= LIMIT_MB * 10**6


def start_cluster_with_shim(start_cluster, tmp_path, monkeypatch):
    """Returns three loaded nodes, one that is not the coordinator, and the shim of its disk."""
    flags = ["--memory-limit", f"{LIMIT_MB}MB"]
    cluster = start_cluster(node_count=3, thread_count=1, dimension=2, k=K, flags=flags)
    coordinator_name = find_coordinator(cluster).name
    hung_node = next(node for node in cluster.list_processes("node") if node.name != coordinator_name)
    shim = Shim(tmp_path, tmp_path / "unused")
    with monkeypatch.context() as patch:
        for name, value in shim.environment.items():
            patch.setenv(name, value)
        start_process(cluster, hung_node, stop_process(hung_node))
    hung_node = next(node for node in cluster.list_processes("node") if node.name == hung_node.name)
    with snapknn.Client(cluster.endpoints) as client:
        client.upsert_items(np.arange(K), np.arange(float(K)).repeat(2).reshape(-1, 2))
        client.upsert_users(np.arange(USER_COUNT), np.zeros((USER_COUNT, 2)))
        client.take_snapshot()
    return cluster, hung_node, shim


def test_node_with_a_hung_disk_answers_lookups_within_the_limit(start_cluster, tmp_path, monkeypatch):
    _, hung_node, shim = start_cluster_with_shim(start_cluster, tmp_path, monkeypatch)

    def send_lookups(thread_index):
        generator = np.random.default_rng(thread_index)
        with snapknn.Client([hung_node.endpoint], use_routing=False, lookup_timeout=30) as reader:
            for _ in range(400):
                batch = reader.get_neighbor_batch(generator.integers(USER_COUNT, size=BATCH_SIZE), count=10)
                assert (batch.item_ids == np.arange(10)).all()

    shim.control["is_disk_hung"] = 1
    try:
        with ThreadPoolExecutor(THREAD_COUNT) as pool:
            list(pool.map(send_lookups, range(THREAD_COUNT)))
        peak_bytes = hung_node.read_peak_resident_bytes()
    finally:
        shim.control["is_disk_hung"] = 0
    assert peak_bytes <= LIMIT_MB * 10**6
