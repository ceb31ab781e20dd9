"""Required memory that belongs to no row."""

import contextlib
import time

import numpy as np
import pytest
import redis

from tests.regression.test_memory_capacity import DIMENSION, SMALL_LIMIT_MB, insert_until_full
from tests.support.client import call_with_retries

REPORT_DELAY_S = 7


def sample_required_mb(connection):
    """Returns the first node's required memory over the time in which its report follows a change."""
    samples_mb = []
    for _ in range(5 * REPORT_DELAY_S):
        time.sleep(0.2)
        samples_mb.append(call_with_retries(connection.get_status)["nodes"][0]["required_memory_bytes"] / 1e6)
    return samples_mb


@pytest.mark.slow
@pytest.mark.parametrize("shard_count", [2048, 4096])
def test_node_with_many_shards_stays_within_the_limit(start_limited_cluster, shard_count):
    cluster, client = start_limited_cluster(
        SMALL_LIMIT_MB, ["--shard-count", shard_count], node_count=4, dimension=DIMENSION, k=50
    )
    insert_until_full(cluster, "item", 8000, batch_size=1000)
    insert_until_full(cluster, "user", 60_000, batch_size=200)
    assert client.take_snapshot().user_count > 0
    for item_ids in np.split(np.arange(4000), 8):  # The lists move to further size classes.
        client.expire_items(item_ids)
        client.take_snapshot()
    for node in cluster.list_processes("node"):
        assert node.read_peak_resident_bytes() <= SMALL_LIMIT_MB * 10**6


@pytest.mark.slow
def test_items_that_fill_many_shards_stay_within_the_limit(start_limited_cluster):
    cluster, client = start_limited_cluster(
        SMALL_LIMIT_MB, ["--shard-count", 4096], node_count=4, dimension=DIMENSION, k=50
    )
    insert_until_full(cluster, "item", 30_000, batch_size=1000)
    insert_until_full(cluster, "user", 40_000, batch_size=1000)
    assert client.take_snapshot().item_count > 0
    for node in cluster.list_processes("node"):
        assert node.read_peak_resident_bytes() <= SMALL_LIMIT_MB * 10**6


@pytest.mark.slow
def test_large_text_request_does_not_lower_the_required_memory(start_limited_cluster):
    cluster, client = start_limited_cluster(SMALL_LIMIT_MB, node_count=1, dimension=DIMENSION)
    insert_until_full(cluster, "item", 20_000, batch_size=5000)
    client.take_snapshot()
    connection = cluster.connect()
    initial_mb = sample_required_mb(connection)[-1]
    ids = np.arange(12_000)
    texts = ",".join(map(str, ids)), ",".join(["0.5"] * (len(ids) * DIMENSION))
    with contextlib.suppress(redis.ResponseError):  # A refused request has the same effect.
        connection.execute("KNN.WRITE", "FORMAT", "TEXT", "ITEMS", *texts)
    min_mb = min(sample_required_mb(connection))
    assert min_mb >= initial_mb - 5
