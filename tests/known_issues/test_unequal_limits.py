"""A node divides a segment into messages by its own memory limit, not by that of the receiver."""

from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from tests.known_issues.expected_failure import check_peak_memory, expect_failure
from tests.regression import test_memory_capacity as capacity
from tests.support.client import call_with_retries
from tests.support.write import Write


@pytest.mark.slow
@expect_failure("a segment of up to 42 MB arrives as one message", is_deterministic=False)
def test_small_node_stores_the_large_writes_of_its_peers_within_its_limit(start_limited_cluster):
    cluster, client = start_limited_cluster(8000, node_count=3, dimension=capacity.DIMENSION)
    node = capacity.restart_with_small_limit(cluster)
    capacity.wait_for_small_node(client, "live")
    capacity.insert_until_full(cluster, "item", 100_000, batch_size=20_000)
    client.take_snapshot()
    write = Write(item_ids=np.arange(38_000), item_vectors=np.ones((38_000, capacity.DIMENSION), np.float32))

    def send_write(peer):
        connection = cluster.connect(peer)
        call_with_retries(lambda: connection.send_write(write, "large"))

    peers = [index for index, peer in enumerate(cluster.list_processes("node")) if peer != node]
    with ThreadPoolExecutor() as executor:
        list(executor.map(send_write, peers))
    check_peak_memory(node, capacity.SMALL_LIMIT_MB)
