"""Searches for users with many exclusions stay within the memory of a batch."""

from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from tests.regression.test_exclusion_memory import start_cluster_with_exclusions
from tests.regression.test_memory_capacity import SMALL_LIMIT_MB
from tests.regression.test_round_memory import LimitedCluster
from tests.support.client import RETRYABLE_CODES, call_with_retries, get_error_code, parse_search
from tests.support.search import Search

NODE_COUNT = 12
USER_COUNT = 8
EXCLUSION_COUNT = 4096


def test_pipelined_searches_for_users_at_the_exclusion_limit(start_cluster):
    cluster = LimitedCluster(start_cluster, 400 * 10**6, dimension=2, node_count=NODE_COUNT)
    cluster.write_vectors("item", np.arange(100).repeat(2).reshape(-1, 2))
    cluster.write_vectors("user", np.zeros((USER_COUNT, 2)))
    for user_id in range(USER_COUNT):
        # The user's nearest remaining item has the user's ID.
        item_ids = np.arange(EXCLUSION_COUNT) + 1000 * (np.arange(EXCLUSION_COUNT) >= user_id)
        cluster.send_write(excluded_user_ids=np.full(EXCLUSION_COUNT, user_id), excluded_item_ids=item_ids)
    cluster.take_snapshot()
    nodes = cluster.cluster.list_processes("node")
    initial_bytes = np.array([node.read_peak_resident_bytes() for node in nodes])

    def count_answered_searches(node_index):
        commands = [["KNN.SEARCH", "COUNT", 1, "USER", index % USER_COUNT] for index in range(400)]
        answer_count = 0
        for index, reply in enumerate(cluster.cluster.connect(node_index).execute_pipeline(commands)):
            if isinstance(reply, Exception):
                assert get_error_code(reply) in RETRYABLE_CODES
            else:
                assert list(parse_search(reply).entries[0].ids) == [index % USER_COUNT]
                answer_count += 1
        return answer_count

    with ThreadPoolExecutor(NODE_COUNT) as pool:
        assert sum(pool.map(count_answered_searches, range(NODE_COUNT))) > 0
    growth_bytes = np.median([node.read_peak_resident_bytes() for node in nodes] - initial_bytes)
    assert growth_bytes <= cluster.limit_bytes / 3


def test_one_search_for_a_user_with_very_many_exclusions(start_limited_cluster):
    limit_mb, exclusion_count = 100, 1 << 19
    cluster, client = start_limited_cluster(
        limit_mb, node_count=NODE_COUNT, dimension=2, exclusion_limit=exclusion_count
    )
    client.upsert_items(np.arange(100), np.arange(100.0).repeat(2).reshape(-1, 2))
    client.upsert_users([0], np.zeros((1, 2)))
    client.exclude_items(np.zeros(exclusion_count, np.uint64), 2 * np.arange(exclusion_count))
    client.take_snapshot()
    connection = cluster.connect()
    reply = call_with_retries(lambda: connection.execute("KNN.SEARCH", "COUNT", 1, "USER", 0))
    assert list(parse_search(reply).entries[0].ids) == [1]
    assert cluster.list_processes("node")[0].read_peak_resident_bytes() <= limit_mb * 10**6


@pytest.mark.slow
def test_searches_on_all_nodes_with_the_most_exclusions_stay_within_the_limit(start_limited_cluster):
    cluster, _ = start_cluster_with_exclusions(start_limited_cluster, user_count=1)

    def search_user(node_index):
        connection = cluster.connect(node_index)
        call_with_retries(lambda: connection.execute("KNN.SEARCH", "COUNT", 1, "USER", 0))

    with ThreadPoolExecutor(cluster.node_count) as executor:
        list(executor.map(search_user, range(cluster.node_count)))
    for node in cluster.list_processes("node"):
        assert node.read_peak_resident_bytes() <= SMALL_LIMIT_MB * 10**6


@pytest.mark.parametrize("metric", ["l2", "inner_product"])
def test_searches_are_exact_if_their_exclusions_exceed_the_budget_of_a_call(start_limited_cluster, metric):
    """On four nodes, a call carries up to 65,536 exclusions."""
    item_count = 120_000
    cluster, client = start_limited_cluster(
        500, node_count=4, dimension=1, metric=metric, exclusion_limit=item_count
    )
    # The results are in the order of the IDs, and pages end among equal scores.
    item_ids = np.arange(item_count)
    client.upsert_items(item_ids, (item_ids // 7.0).reshape(-1, 1))
    exclusions = [item_ids[item_ids % 300 != 0], item_ids[:9], item_ids, item_ids[5:], item_ids[:70_000]]
    client.upsert_users(range(len(exclusions)), np.full((len(exclusions), 1), -1.0))
    for user_id, ids in enumerate(exclusions):
        client.exclude_items(np.full(len(ids), user_id), ids)
    client.take_snapshot()
    searches = [
        Search(user_id=user_id, count=count, excluded_ids=item_ids[1:end])
        for user_id in range(len(exclusions))
        for count, end in ((1, 2), (1000, 2), (50, 90_000))
    ]
    replies = cluster.connect().execute_pipeline([search.build_command() for search in searches])
    for search, reply in zip(searches, replies, strict=True):
        expected = np.setdiff1d(item_ids, np.union1d(exclusions[search.user_id], search.excluded_ids))
        assert list(parse_search(reply).entries[0].ids) == expected[: search.count].tolist()
