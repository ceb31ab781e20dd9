"""The capacity of real clusters through removals, churn and drains, and beside many tokens and sources."""

from functools import partial

import numpy as np
import pytest

import snapknn
from tests.support.client import call_with_retries, wait_until
from tests.support.write import Write
from tests.tools.rows import generate_vectors, get_error_output, run_command

DIMENSION = 64
BATCH_SIZE = 8000


def start_small_nodes(start_cluster, limit_mb):
    flags = ["--memory-limit", f"{limit_mb}MB"]
    return start_cluster(node_count=4, dimension=DIMENSION, snapshot_interval_ms=300, flags=flags)


def assert_peak_memory(cluster, limit_mb):
    for node in cluster.list_processes("node"):
        assert node.read_peak_resident_bytes() < limit_mb * 10**6


def get_used_share(client):
    return client.get_status()["memory_capacity_used"]


def insert_batch(client, batch_index):
    ids = batch_index * BATCH_SIZE + np.arange(BATCH_SIZE)
    return client.upsert_items(ids, generate_vectors(BATCH_SIZE, batch_index, DIMENSION))


def expire_batches(client, first_index, end_index):
    return client.expire_items(np.arange(first_index * BATCH_SIZE, end_index * BATCH_SIZE))


# The batches take 80 to 90% of the capacity, and do not fit on two nodes.
@pytest.mark.parametrize(("limit_mb", "batch_count"), [(100, 55), (150, 110)])
def test_capacity_follows_the_live_items(start_cluster, limit_mb, batch_count):
    cluster = start_small_nodes(start_cluster, limit_mb)
    with snapknn.Client(cluster.endpoints, retry_timeout=120) as client:
        for batch_index in range(batch_count):
            position = insert_batch(client, batch_index)
        client.wait_until_visible(position)
        full_share = get_used_share(client)
        assert full_share > 0.75
        assert "draining 'node-3' would leave not enough memory" in get_error_output(
            cluster, "drain", "node-3"
        )
        assert {node["state"] for node in client.get_status()["nodes"]} == {"live"}

        first_index = batch_count * 3 // 10
        client.wait_until_visible(expire_batches(client, 0, first_index))
        max_share = 0.75 * max(full_share, 0.8)  # 70% of the items remain.
        wait_until(
            lambda: get_used_share(client) < max_share, "the removals free their share of the capacity"
        )
        for batch_index in range(batch_count, batch_count + first_index):
            insert_batch(client, batch_index)

        for batch_index in range(first_index, first_index + batch_count):
            expire_batches(client, batch_index, batch_index + 1)
            position = insert_batch(client, batch_index + batch_count)
        assert client.wait_until_visible(position).item_count == batch_count * BATCH_SIZE

        client.wait_until_visible(expire_batches(client, 0, first_index + batch_count * 7 // 4))
        wait_until(
            lambda: run_command(cluster, "drain", "node-3", check=False).returncode == 0, "the drain fits"
        )
    assert_peak_memory(cluster, limit_mb)


@pytest.mark.parametrize("kind", ["tokens", "sources"])
def test_tokens_and_sources_leave_the_capacity_to_the_data(start_cluster, kind):
    def build_command(index):
        if kind == "tokens":
            return Write(expired_item_ids=[1]).build_command(f"token-{index}")
        return Write(source=(f"kafka/clip-events/partition-{index}", 0, 1)).build_command(f"token-{index}")

    cluster = start_small_nodes(start_cluster, 100)
    connection = cluster.connect()
    positions = []
    request_count = 250_000 if kind == "tokens" else 100_000
    for first in range(0, request_count, 2000):
        commands = [build_command(index) for index in range(first, first + 2000)]
        for command, reply in zip(commands, connection.execute_pipeline(commands), strict=True):
            is_accepted = isinstance(reply, int)
            positions.append(
                reply if is_accepted else call_with_retries(partial(connection.execute, *command))
            )
    for index in range(0, request_count, 997):
        assert call_with_retries(partial(connection.execute, *build_command(index))) == positions[index]
    with snapknn.Client(cluster.endpoints) as client:
        wait_until(lambda: get_used_share(client) < 0.35, "the coordinator's memory leaves the capacity free")
        client.wait_until_visible(insert_batch(client, 0))
    assert_peak_memory(cluster, 100)
