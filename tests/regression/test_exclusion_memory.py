"""In a round, every node may send one user's whole set of exclusions to the same group member."""

import numpy as np
import pytest

from tests.regression.test_memory_capacity import SMALL_LIMIT_MB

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
def test_round_for_users_with_the_most_exclusions_stays_within_the_limit(start_limited_cluster):
    user_count = 2 * NODE_COUNT
    cluster, client = start_cluster_with_exclusions(start_limited_cluster, user_count)
    vectors = np.random.default_rng(1).standard_normal((user_count, DIMENSION))
    client.upsert_users(np.arange(user_count), vectors)
    client.take_snapshot()
    for node in cluster.list_processes("node"):
        assert node.read_peak_resident_bytes() <= SMALL_LIMIT_MB * 10**6


def test_lists_are_exact_if_the_exclusions_take_several_passes(start_limited_cluster):
    user_count, excluding_user_count, exclusion_count, k = 20, 5, 200_000, 5
    _, client = start_limited_cluster(
        SMALL_LIMIT_MB, node_count=3, dimension=2, k=k, exclusion_limit=exclusion_count
    )
    # The existing items are spread over all batches of a set, of which a pass holds one.
    item_ids = 5000 * np.arange(100)
    client.upsert_items(item_ids, np.arange(100.0).repeat(2).reshape(-1, 2))
    user_ids = np.arange(user_count)
    client.upsert_users(user_ids, np.zeros((user_count, 2)))
    excluded_ids = [5000 * user_id + np.arange(exclusion_count) for user_id in range(excluding_user_count)]
    for user_id, ids in enumerate(excluded_ids):
        client.exclude_items(np.full(exclusion_count, user_id), ids)
    client.take_snapshot()
    client.upsert_users(user_ids, -1.0 - user_ids.repeat(2).reshape(-1, 2))
    client.take_snapshot()
    for user_id in range(user_count):
        expected = np.setdiff1d(item_ids, excluded_ids[user_id] if user_id < excluding_user_count else [])
        assert client.get_neighbors(user_id, require_newest=True).item_ids.tolist() == expected[:k].tolist()
