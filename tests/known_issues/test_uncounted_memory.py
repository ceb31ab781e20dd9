"""Settings and requests whose memory the admission of writes does not count."""

import numpy as np
import pytest

from tests.known_issues.expected_failure import check_peak_memory, expect_failure
from tests.known_issues.loads import TopicGenerator
from tests.regression.test_memory_capacity import insert_unless_full
from tests.support.client import call_with_retries


def check_all_nodes(cluster, limit_mb):
    for node in cluster.list_processes("node"):
        check_peak_memory(node, limit_mb)


@expect_failure("the match holds the hits of a whole leaf of balls", is_deterministic=True)
def test_match_of_long_lists(start_limited_cluster):
    cluster, client = start_limited_cluster(100, ["--reserve", 1024], node_count=1, dimension=16, k=50)
    generator = TopicGenerator(16, topic_count=1)
    generator.load_rows(client, item_count=100, user_count=1900)
    client.upsert_items(100 + np.arange(3500), generator.generate_vectors(3500))
    client.take_snapshot()
    check_all_nodes(cluster, 100)


@pytest.mark.slow
@expect_failure("the quota of hot items counts only their live versions", is_deterministic=False)
def test_relabeled_viral_topic(start_limited_cluster):
    cluster, client = start_limited_cluster(100, ["--disk-limit", "600MB"], node_count=6, dimension=256, k=20)
    generator = TopicGenerator(256, topic_count=24)
    generator.centers *= 2
    client.upsert_items(np.arange(70_000), generator.generate_vectors(70_000, spread=0.7))
    client.upsert_users(np.arange(6000), generator.generate_vectors(6000, spread=0.7))
    client.upsert_users(6000 + np.arange(2000), generator.generate_vectors(2000, 0, spread=0.1))
    client.take_snapshot()
    connection, first_id, end_id = cluster.connect(), 70_000, 70_000
    while end_id < first_id + 38_000 and insert_unless_full(
        connection, "item", end_id, generator.generate_vectors(3800, 0, spread=0.02)
    ):
        end_id += 3800
    assert call_with_retries(connection.take_snapshot)["hot_item_count"] > 0
    client.relabel_items(np.arange(first_id, end_id), [["blocked:at"]] * (end_id - first_id))
    client.take_snapshot()
    check_all_nodes(cluster, 100)


@expect_failure("the edits of hot items keep a table of 256 KiB in every shard", is_deterministic=True)
def test_small_burst_on_many_shards(start_limited_cluster):
    cluster, client = start_limited_cluster(200, ["--shard-count", 1024], node_count=1, dimension=16, k=10)
    generator = TopicGenerator(16)
    client.upsert_items(np.arange(20_000), generator.generate_vectors(20_000))
    client.upsert_users(np.arange(4000), generator.generate_vectors(4000, 0, spread=0.1))
    client.take_snapshot()
    client.upsert_items(20_000 + np.arange(100), generator.generate_vectors(100, 0, spread=0.01))
    client.take_snapshot()
    check_all_nodes(cluster, 200)


@pytest.mark.slow
@expect_failure("the admission assumes that the users are spread over all nodes", is_deterministic=False)
def test_fewer_shards_than_nodes(start_limited_cluster):
    cluster, client = start_limited_cluster(200, ["--shard-count", 1], node_count=4, dimension=16, k=50)
    generator, connection = TopicGenerator(16), cluster.connect()
    client.upsert_items(np.arange(10_000), generator.generate_vectors(10_000))
    for first_id in range(0, 1_000_000, 3000):
        is_inserted = insert_unless_full(connection, "user", first_id, generator.generate_vectors(3000))
        if not is_inserted or client.get_status()["memory_capacity_used"] >= 0.95:
            break
    client.take_snapshot()
    check_all_nodes(cluster, 200)


@pytest.mark.slow
@expect_failure("each category's index has a fixed cost and its own query sample", is_deterministic=True)
def test_many_categories(start_limited_cluster, monkeypatch):
    category_count, item_count, user_count = 250, 65_000, 5000
    monkeypatch.setenv("SNAPKNN_CATEGORY_PREFIX", "topic:")
    cluster, client = start_limited_cluster(200, node_count=1, dimension=512, k=10, metric="inner_product")
    random = np.random.default_rng(0)
    labels = [[f"topic:{index % category_count}"] for index in range(item_count)]
    filters = [{"any_of": [labels[index]]} if index % 11 else {} for index in range(user_count)]
    client.upsert_items(np.arange(item_count), random.standard_normal((item_count, 512), "f4"), labels=labels)
    client.take_snapshot()
    client.upsert_users(
        np.arange(user_count), random.standard_normal((user_count, 512), "f4"), filters=filters
    )
    client.take_snapshot()
    check_all_nodes(cluster, 200)
