"""A cluster near its capacity survives the writes that pass no admission, and a change of its coordinator."""

import contextlib
import os
import signal
import time
from pathlib import Path

import numpy as np

import snapknn
from tests.support.client import wait_until
from tests.support.cluster import run_snapknn
from tests.support.processes import LONG_FAILURE_TIMEOUT, find_coordinator
from tests.support.write import Write
from tests.tools.rows import assert_exact_lists, generate_vectors


def measure_disk_bytes(node):
    """Includes the files that the node has open but has unlinked."""
    sizes = {}
    paths = [Path(root, name) for root, _, names in os.walk(node.data_directory) for name in names]
    for path in [*paths, *Path(f"/proc/{node.pid}/fd").iterdir()]:
        with contextlib.suppress(OSError):
            if path.resolve().is_relative_to(node.data_directory):
                sizes[path.stat().st_ino] = path.stat().st_blocks * 512
    return sum(sizes.values())


def start_nearly_full_cluster(start_cluster, users, items, memory_limit, node_count):
    """Loads the rows, and lowers --disk-limit until they use 95% of the capacity. Also returns that limit."""
    initial_limit_bytes = 10**10
    flags = ["--memory-limit", memory_limit, "--disk-limit", f"{initial_limit_bytes}B", *LONG_FAILURE_TIMEOUT]
    cluster = start_cluster(
        node_count=node_count, dimension=users.shape[1], k=50, thread_count=1, flags=flags
    )
    with snapknn.Client(cluster.endpoints) as client:
        client.upsert_items(range(len(items)), items)
        client.wait_until_visible(client.upsert_users(range(len(users)), users))
        status = client.get_status()
    limit_bytes = int(status["nodes"][0]["disk_limit_bytes"] * status["disk_capacity_used"] / 0.95)
    cluster.stop()
    run_snapknn("cluster", "up", "--directory", cluster.directory, f"--disk-limit={limit_bytes}B")
    return cluster, limit_bytes


def assert_sample_is_exact(cluster, client, users, item_ids, items):
    user_ids = np.arange(0, len(users), len(users) // 100)
    batch = client.get_neighbor_batch(user_ids, with_scores=True)
    assert_exact_lists(cluster, batch.item_ids, batch.scores, users[user_ids], item_ids, items[item_ids])


def test_mass_expiries_are_published_and_their_space_is_freed(start_cluster):
    users, items = generate_vectors(20_000, 1, 16), generate_vectors(16_384, 2, 16)
    cluster, _ = start_nearly_full_cluster(start_cluster, users, items, "1GB", node_count=8)
    with snapknn.Client(cluster.endpoints, lookup_timeout=30) as client:
        client.set_snapshot_interval(500)
        item_count = len(items)
        while item_count > 256:
            position = client.expire_items(range(item_count // 2, item_count))
            item_count //= 2
            wait_until(
                lambda position=position: client.get_status()["snapshot"]["cutoff_position"] >= position,
                "the expiry is published",
            )
        assert_sample_is_exact(cluster, client, users, np.arange(item_count), items)
        client.wait_until_visible(client.upsert_items([item_count], items[[item_count]]))


def test_spilled_rows_stay_within_the_disk_limit(start_cluster):
    users, items = generate_vectors(75_000, 1, 48), generate_vectors(20_500, 2, 48)
    items[20_000:] /= 100  # These items enter every list.
    cluster, limit_bytes = start_nearly_full_cluster(
        start_cluster, users, items[:20_000], "100MB", node_count=4
    )
    nodes = cluster.list_processes("node")
    with snapknn.Client(cluster.endpoints, lookup_timeout=30) as client:
        wait_until(lambda: not client.get_status()["problems"], "the backups are loaded")
        client.set_snapshot_interval(3000)
        position = client.upsert_items(range(20_000, len(items)), items[20_000:])

        def is_published():
            assert max(map(measure_disk_bytes, nodes)) <= 1.03 * limit_bytes
            return client.get_status()["snapshot"]["cutoff_position"] >= position

        wait_until(is_published, "the items are published")
        assert_sample_is_exact(cluster, client, users, np.arange(len(items)), items)


def test_items_can_be_written_again_after_all_have_expired(start_cluster):
    limit_bytes = 100_000_000
    topics = generate_vectors(12, 0, 512)
    users, items = (
        topics[np.arange(count) % len(topics)] + generate_vectors(count, count, 512) / 5
        for count in (90_000, 6000)
    )
    flags = ["--memory-limit", f"{limit_bytes}B", "--disk-limit", "10GB", *LONG_FAILURE_TIMEOUT]
    cluster = start_cluster(node_count=6, dimension=512, k=10, thread_count=1, flags=flags)
    item_ids = np.arange(len(items))
    with snapknn.Client(cluster.endpoints, lookup_timeout=30) as client:
        client.upsert_items(item_ids, items)
        client.wait_until_visible(client.upsert_users(range(len(users)), users))
        client.wait_until_visible(client.expire_items(item_ids))
        wait_until(lambda: client.get_status()["memory_capacity_used"] < 1, "the cluster has headroom")
        client.wait_until_visible(client.upsert_items(item_ids, items))
        assert_sample_is_exact(cluster, client, users, item_ids, items)
    assert max(node.read_peak_resident_bytes() for node in cluster.list_processes("node")) <= limit_bytes


def test_new_coordinator_refuses_a_drain_of_a_full_cluster(start_cluster):
    cluster = start_cluster(
        node_count=5, dimension=256, snapshot_interval_ms=1000, flags=["--disk-limit", "40MB"]
    )
    nodes, generator = cluster.list_processes("node"), np.random.default_rng(0)
    client = cluster.connect()

    def is_write_refused():
        write = Write(generator.integers(2**62, size=500), generator.random((500, 256)))
        return "not enough" in str(client.execute_pipeline([write.build_command()]))

    wait_until(is_write_refused, "the cluster is full")
    index = nodes.index(find_coordinator(cluster))
    client = cluster.connect(index + 1)
    nodes[index].send_signal(signal.SIGINT)
    for _ in range(150):
        (reply,) = client.execute_pipeline([["KNN.ADMIN", "DRAIN", nodes[index - 1].name]])
        assert reply != b"OK"
        time.sleep(0.02)
