"""Every node may send one user's whole set of exclusions to the same peer at the same time."""

from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from tests.known_issues.expected_failure import check_peak_memory, expect_failure
from tests.regression.test_memory_capacity import SMALL_LIMIT_MB
from tests.support.client import call_with_retries

NODE_COUNT, DIMENSION = 16, 64
EXCLUSION_COUNT, BATCH_SIZE = 1 << 20, 1 << 18


def start_cluster_with_exclusions(start_limited_cluster, user_count):
    cluster, client = start_limited_cluster(
        SMALL_LIMIT_MB, node_count=NODE_COUNT, dimension=DIMENSION, exclusion_limit=EXCLUSION_COUNT
    )
    generator = np.random.default_rng(0)
    client.upsert_items(np.arange(5000), generator.standard_normal((5000, DIMENSION)))
    client.upsert_users(np.arange(user_count), generator.standard_normal((user_count, DIMENSION)))
    client.take_snapshot()
    for user_id in range(user_count):
        for first_id in range(10**6, 10**6 + EXCLUSION_COUNT, BATCH_SIZE):
            client.exclude_items(np.full(BATCH_SIZE, user_id), first_id + np.arange(BATCH_SIZE))
    client.take_snapshot()
    return cluster, client


@pytest.mark.slow
@expect_failure("a group member holds the exclusions of all queries of a round", is_deterministic=False)
def test_round_for_users_with_the_most_exclusions_stays_within_the_limit(start_limited_cluster):
    user_count = 2 * NODE_COUNT
    cluster, client = start_cluster_with_exclusions(start_limited_cluster, user_count)
    vectors = np.random.default_rng(1).standard_normal((user_count, DIMENSION))
    client.upsert_users(np.arange(user_count), vectors)
    client.take_snapshot()
    for node in cluster.list_processes("node"):
        check_peak_memory(node, SMALL_LIMIT_MB)


@pytest.mark.slow
@expect_failure("a node does not bound the bytes of its peers' searches", is_deterministic=False)
def test_searches_on_all_nodes_with_the_most_exclusions_stay_within_the_limit(start_limited_cluster):
    cluster, _ = start_cluster_with_exclusions(start_limited_cluster, user_count=1)

    def search_user(node_index):
        connection = cluster.connect(node_index)
        call_with_retries(lambda: connection.execute("KNN.SEARCH", "COUNT", 1, "USER", 0))

    with ThreadPoolExecutor(NODE_COUNT) as executor:
        list(executor.map(search_user, range(NODE_COUNT)))
    for node in cluster.list_processes("node"):
        check_peak_memory(node, SMALL_LIMIT_MB)
