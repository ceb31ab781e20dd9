"""Every node may send one user's whole set of exclusions to the same peer at the same time."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from tests.known_issues.expected_failure import check_peak_memory, expect_failure
from tests.regression.test_exclusion_memory import NODE_COUNT, start_cluster_with_exclusions
from tests.regression.test_memory_capacity import SMALL_LIMIT_MB
from tests.support.client import call_with_retries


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
