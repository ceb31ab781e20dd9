"""Every node holds all hot items, and their count follows the limits of the nodes that admitted them."""

import numpy as np
import pytest

from tests.known_issues.expected_failure import check_peak_memory, expect_failure
from tests.known_issues.loads import TopicGenerator
from tests.regression.test_memory_capacity import DIMENSION, SMALL_LIMIT_MB, restart_with_small_limit

HOT_ITEM_COUNT, BATCH_SIZE = 200_000, 20_000


@pytest.mark.slow
@expect_failure("a node with a lower limit gets all existing hot items", is_deterministic=False)
def test_small_node_loads_the_hot_items_within_its_limit(start_limited_cluster):
    cluster, client = start_limited_cluster(
        8000, ["--hot-item-limit", HOT_ITEM_COUNT], node_count=3, dimension=DIMENSION
    )
    generator = TopicGenerator(DIMENSION, topic_count=20)
    generator.load_rows(client, item_count=BATCH_SIZE, user_count=1000)
    for first_id in range(BATCH_SIZE, BATCH_SIZE + HOT_ITEM_COUNT, BATCH_SIZE):
        client.upsert_items(first_id + np.arange(BATCH_SIZE), generator.generate_vectors(BATCH_SIZE, 0, 0.05))
    client.take_snapshot()
    node = restart_with_small_limit(cluster)
    cluster.wait_until_healthy()
    for item_id in range(100):  # The node gets its rows some epochs after it has become live.
        client.expire_items([item_id])
        client.take_snapshot()
        check_peak_memory(node, SMALL_LIMIT_MB)
