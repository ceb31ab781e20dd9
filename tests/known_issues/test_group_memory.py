"""The balls of one topic's users take the nodes of a group close to their limit before a replan."""

import numpy as np
import pytest

from tests.known_issues.expected_failure import check_peak_memory, expect_failure
from tests.known_issues.loads import TopicGenerator
from tests.regression.test_memory_capacity import DIMENSION, SMALL_LIMIT_MB, insert_unless_full


@pytest.mark.slow
@expect_failure("the room of a group leaves too little margin", is_deterministic=False)
def test_users_of_one_topic_stay_within_the_limit(start_limited_cluster):
    cluster, client = start_limited_cluster(SMALL_LIMIT_MB, node_count=24, dimension=16, k=10)
    generator = TopicGenerator(16, topic_count=64)
    for first_id in range(0, 2_000_000, 20_000):
        client.upsert_items(first_id + np.arange(20_000), generator.generate_vectors(20_000, spread=0.1))
    client.upsert_users(np.arange(100_000), generator.generate_vectors(100_000, spread=0.1))
    client.take_snapshot()
    generator.centers[0] += 0.3
    connection = cluster.connect()
    for first_id in range(100_000, 740_000, 20_000):
        vectors = generator.generate_vectors(20_000, 0, spread=0.1)
        if not insert_unless_full(connection, "user", first_id, vectors):
            break
    client.take_snapshot()
    assert client.get_status()["memory_capacity_used"] > 0.9
    for node in cluster.list_processes("node"):
        check_peak_memory(node, SMALL_LIMIT_MB)


@pytest.mark.slow
@expect_failure("the room of a group leaves too little margin", is_deterministic=False)
def test_users_of_one_topic_with_long_vectors_stay_within_the_limit(start_limited_cluster):
    """The balls exceed the memory of the largest group that a square grid allows."""
    cluster, client = start_limited_cluster(SMALL_LIMIT_MB, node_count=16, dimension=DIMENSION, k=10)
    generator = TopicGenerator(DIMENSION, topic_count=64)
    client.upsert_items(np.arange(100_000), generator.generate_vectors(100_000, spread=0.1))
    client.upsert_users(np.arange(10_000), generator.generate_vectors(10_000, spread=0.1))
    client.take_snapshot()
    for first_id in range(10_000, 460_000, 5000):
        client.upsert_users(first_id + np.arange(5000), generator.generate_vectors(5000, 0, spread=0.1))
    client.take_snapshot()
    for node in cluster.list_processes("node"):
        check_peak_memory(node, SMALL_LIMIT_MB)
