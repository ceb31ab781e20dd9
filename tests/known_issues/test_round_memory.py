"""The round that applies an accepted write can exceed --memory-limit."""

import numpy as np
import pytest

from tests.known_issues.expected_failure import check_peak_memory, expect_failure
from tests.known_issues.loads import TopicGenerator


@pytest.mark.slow
@expect_failure("a burst goes whole to one group", is_deterministic=False)
def test_burst_in_one_topic_stays_within_the_memory_limit(start_limited_cluster):
    cluster, client = start_limited_cluster(
        150, node_count=48, dimension=384, k=50, snapshot_interval_ms=30_000
    )
    generator = TopicGenerator(384, topic_count=15)
    generator.load_rows(client, 150_000, 20_000)
    for first_id in range(200_000, 260_000, 20_000):
        client.upsert_items(first_id + np.arange(20_000), generator.generate_vectors(20_000))
        client.take_snapshot()
    vectors = generator.generate_vectors(50_000, topic=0, spread=0.01)
    client.wait_until_visible(client.upsert_items(150_000 + np.arange(50_000), vectors))
    check_peak_memory(cluster, 150)


@expect_failure("a round takes a whole request", is_deterministic=False)
def test_largest_removal_stays_within_the_memory_limit(start_limited_cluster):
    cluster, client = start_limited_cluster(300, node_count=1, dimension=64)
    TopicGenerator(64).load_rows(client, 1000, 1000)
    id_count = (300_000_000 // 8 - 2000) // 8  # A request may take an eighth of the limit.
    client.wait_until_visible(client.write_atomically(expired_item_ids=np.arange(id_count)))
    check_peak_memory(cluster, 300)
