"""Memory that the capacity model sees late, or that a node does not report."""

import contextlib
import time

import numpy as np
import pytest
import redis

from tests.known_issues.expected_failure import check_peak_memory, check_promise, expect_failure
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
@expect_failure("the capacity model has no term for shards", is_deterministic=False)
def test_node_with_many_shards_stays_within_the_limit(start_limited_cluster):
    cluster, client = start_limited_cluster(
        SMALL_LIMIT_MB, ["--shard-count", 4096], node_count=4, dimension=DIMENSION, k=50
    )
    insert_until_full(cluster, "item", 30_000, batch_size=1000)
    insert_until_full(cluster, "user", 40_000, batch_size=1000)
    client.take_snapshot()
    for node in cluster.list_processes("node"):
        check_peak_memory(node, SMALL_LIMIT_MB)


@pytest.mark.slow
@expect_failure("the overhead is measured after the rows are admitted", is_deterministic=False)
def test_bulk_load_keeps_the_required_memory_within_75_percent(start_limited_cluster):
    cluster, client = start_limited_cluster(SMALL_LIMIT_MB, node_count=1, dimension=DIMENSION)
    insert_until_full(cluster, "item", 200_000, batch_size=5000)
    client.take_snapshot()
    required_mb = sample_required_mb(cluster.connect())[-1]
    check_promise(required_mb <= 0.75 * SMALL_LIMIT_MB, f"the node requires {required_mb} MB")


@pytest.mark.slow
@expect_failure("released pages of a request are subtracted twice", is_deterministic=False)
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
    check_promise(min_mb >= initial_mb - 5, f"the required memory fell from {initial_mb} to {min_mb} MB")


@pytest.mark.slow
@expect_failure("the growth of the reverse table is measured afterwards", is_deterministic=False)
def test_burst_keeps_the_required_memory_within_75_percent(start_limited_cluster):
    cluster, client = start_limited_cluster(SMALL_LIMIT_MB, node_count=1, dimension=64, k=50)
    connection, generator = cluster.connect(), np.random.default_rng(0)
    client.upsert_items(np.arange(5000), generator.standard_normal((5000, 64)))
    user_count = 0
    while call_with_retries(connection.get_status)["memory_capacity_used"] < 0.85:
        client.upsert_users(user_count + np.arange(1000), generator.standard_normal((1000, 64)))
        client.take_snapshot()
        user_count += 1000
    initial_mb = sample_required_mb(connection)[-1]
    client.upsert_items(5000 + np.arange(500), 0.01 * generator.standard_normal((500, 64)))
    client.take_snapshot()
    max_mb = max(sample_required_mb(connection))
    check_promise(
        max_mb <= 0.75 * SMALL_LIMIT_MB, f"the required memory rose from {initial_mb} to {max_mb} MB"
    )
