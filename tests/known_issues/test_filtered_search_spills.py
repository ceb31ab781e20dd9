"""A user whose filter rejects its own topic has no bound, so every node sends it a whole list of hits."""

import numpy as np
import pytest

from tests.known_issues.expected_failure import check_promise, check_promise_within, expect_failure
from tests.known_issues.loads import TopicGenerator
from tests.support.client import call_with_retries

TOPIC_COUNT, ITEM_COUNT, USER_COUNT = 4, 56_000, 16_000


@pytest.mark.slow
@expect_failure("no budget counts the hits of remote queries", is_deterministic=False)
def test_filtered_searches_fit_on_the_disks(start_limited_cluster):
    cluster, client = start_limited_cluster(100, ["--disk-limit", "60MB"], node_count=48, k=256)
    generator = TopicGenerator(8, TOPIC_COUNT)
    generator.centers *= 20
    for topic in range(TOPIC_COUNT):
        item_ids, user_ids = (np.arange(topic, count, TOPIC_COUNT) for count in (ITEM_COUNT, USER_COUNT))
        labels = [[f"topic:{topic}"]] * len(item_ids)
        client.upsert_items(item_ids, generator.generate_vectors(len(item_ids), topic, 1), labels=labels)
        client.upsert_users(user_ids, generator.generate_vectors(len(user_ids), topic, 1))
    client.take_snapshot()
    used_share = client.get_status()["disk_capacity_used"]
    filters = [{"none_of": [f"topic:{user_id % TOPIC_COUNT}"]} for user_id in range(USER_COUNT)]
    position = client.set_filters(np.arange(USER_COUNT), filters)
    client.set_snapshot_interval(1000)
    connection = cluster.connect()

    def is_published():
        status = call_with_retries(connection.get_status)
        # Scratch files may displace the standby images.
        problems = [text for text in status["problems"] if "disk" in text and "image" not in text]
        check_promise(not problems, f"from disk_capacity_used {used_share:.2f}: {problems}")
        return status["snapshot"]["cutoff_position"] >= position

    check_promise_within(170, is_published, "the filters are published")
