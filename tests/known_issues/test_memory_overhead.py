"""Memory that the capacity model sees late."""

import numpy as np
import pytest

from tests.known_issues.expected_failure import check_promise, expect_failure
from tests.regression.test_memory_capacity import DIMENSION, SMALL_LIMIT_MB, insert_until_full
from tests.regression.test_required_memory import sample_required_mb
from tests.support.client import call_with_retries


@pytest.mark.slow
@expect_failure("the overhead is measured after the rows are admitted", is_deterministic=False)
def test_bulk_load_keeps_the_required_memory_within_75_percent(start_limited_cluster):
    cluster, client = start_limited_cluster(SMALL_LIMIT_MB, node_count=1, dimension=DIMENSION)
    insert_until_full(cluster, "item", 200_000, batch_size=5000)
    client.take_snapshot()
    required_mb = sample_required_mb(cluster.connect())[-1]
    check_promise(required_mb <= 0.75 * SMALL_LIMIT_MB, f"the node requires {required_mb} MB")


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
