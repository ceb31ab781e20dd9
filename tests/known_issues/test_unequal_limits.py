"""A node divides a segment into messages by its own memory limit, not by that of the receiver."""

import pytest

from tests.known_issues.expected_failure import check_peak_memory, expect_failure
from tests.regression import test_memory_capacity as capacity


@pytest.mark.slow
@expect_failure("a segment of up to 42 MB arrives as one message", is_deterministic=False)
def test_small_node_stores_the_large_writes_of_its_peers_within_its_limit(start_limited_cluster):
    cluster, client = start_limited_cluster(8000, node_count=3, dimension=capacity.DIMENSION)
    node = capacity.restart_with_small_limit(cluster)
    capacity.wait_for_small_node(client, "live")
    capacity.insert_until_full(cluster, "item", 152_000, batch_size=38_000)
    client.take_snapshot()
    check_peak_memory(node, capacity.SMALL_LIMIT_MB)
