"""The items of one topic are stored in one group of nodes, whatever room the other nodes have."""

import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import snapknn
from tests.known_issues.loads import TopicGenerator
from tests.support.processes import LONG_FAILURE_TIMEOUT

DIMENSION = 16
BATCH_SIZE = 20_000
LIMIT_BYTES = 100_000_000
REPORT_DELAY_S = 5


def insert_items(client, generator, first_id, count, **options):
    for batch_id in range(first_id, first_id + count, BATCH_SIZE):
        vectors = generator.generate_vectors(BATCH_SIZE, spread=0.1, **options)
        client.upsert_items(batch_id + np.arange(BATCH_SIZE), vectors)


def start_loaded_cluster(start_cluster, generator, node_count, item_count):
    flags = ["--memory-limit", f"{LIMIT_BYTES}B", *LONG_FAILURE_TIMEOUT]
    cluster = start_cluster(node_count=node_count, dimension=DIMENSION, k=10, thread_count=1, flags=flags)
    with snapknn.Client(cluster.endpoints, retry_timeout=300) as client:
        insert_items(client, generator, 0, item_count)
        client.upsert_users(range(BATCH_SIZE), generator.generate_vectors(BATCH_SIZE, spread=0.1))
        client.take_snapshot()
        assert client.get_status()["snapshot"]["region_count"] > 1
    generator.centers[0] += 0.3  # The new topic has no users, so its items are not hot.
    return cluster


def test_full_group_causes_a_replan(start_cluster):
    """The new items are fewer than half of all, so uneven work causes no replan."""
    item_count, new_item_count = 1_700_000, 1_100_000
    generator = TopicGenerator(DIMENSION, topic_count=64)
    cluster = start_loaded_cluster(start_cluster, generator, 16, item_count)
    with snapknn.Client(cluster.endpoints, retry_timeout=180) as client:
        insert_items(client, generator, item_count, new_item_count - BATCH_SIZE, topic=0)
        client.take_snapshot()
        # The nodes report the memory of applied rows with a delay.
        time.sleep(2 * REPORT_DELAY_S)
        insert_items(client, generator, item_count + new_item_count - BATCH_SIZE, BATCH_SIZE)
        assert client.take_snapshot().item_count == item_count + new_item_count


@pytest.mark.slow
def test_backlog_of_one_topic_stays_within_the_memory_limit(start_cluster):
    item_count, writer_count, items_per_writer = 2_000_000, 12, 160_000
    generator = TopicGenerator(DIMENSION, topic_count=64)
    cluster = start_loaded_cluster(start_cluster, generator, 24, item_count)
    vectors = generator.generate_vectors(writer_count * items_per_writer, topic=0, spread=0.1)

    def run_writer(index):
        with snapknn.Client(cluster.endpoints, retry_timeout=180) as client:
            for rows in np.arange(index, len(vectors), writer_count).reshape(-1, BATCH_SIZE):
                client.upsert_items(item_count + rows, vectors[rows])

    with ThreadPoolExecutor(writer_count) as executor:
        list(executor.map(run_writer, range(writer_count)))
    with snapknn.Client(cluster.endpoints) as client:
        assert client.take_snapshot().item_count == item_count + writer_count * items_per_writer
    peaks = {node.name: node.read_peak_resident_bytes() for node in cluster.list_processes("node")}
    assert max(peaks.values()) <= LIMIT_BYTES, peaks
