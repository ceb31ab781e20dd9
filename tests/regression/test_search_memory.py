"""Searches for users with many exclusions stay within the memory of a batch."""

from concurrent.futures import ThreadPoolExecutor

import numpy as np

from tests.regression.test_round_memory import LimitedCluster
from tests.support.client import RETRYABLE_CODES, call_with_retries, get_error_code, parse_search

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
