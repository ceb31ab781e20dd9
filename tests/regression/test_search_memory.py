"""Searches for users with many exclusions stay within the memory of a batch."""

from concurrent.futures import ThreadPoolExecutor

import numpy as np

from tests.regression.test_round_memory import LimitedCluster
from tests.support.client import RETRYABLE_CODES, get_error_code, parse_search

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
