"""A node joins as the initial join ends, so its move of partitions resumes with another page size."""

import numpy as np

import snapknn
from tests.support.client import call_with_retries, wait_until
from tests.support.cluster import run_snapknn

DIMENSION, ITEM_COUNT, USER_COUNT, PROBE_COUNT = 256, 200_000, 30_000, 2000


def test_node_that_joins_before_the_first_snapshot_gets_every_row(start_cluster):
    # With one thread and this limit, pages have 9.4 MB before the first lists, and 8.4 MB after.
    cluster = start_cluster(dimension=DIMENSION, k=10, thread_count=1, flags=["--memory-limit", "600MB"])
    generator = np.random.default_rng(1)
    centers = generator.standard_normal((200, DIMENSION), np.float32)
    items, users = (
        generator.choice(centers, count) + 0.2 * generator.standard_normal((count, DIMENSION), np.float32)
        for count in (ITEM_COUNT, USER_COUNT)
    )
    connection = cluster.connect()

    def is_join_ending():
        status = call_with_retries(connection.get_status)
        return status["snapshot"]["snapshot"] > 0 or 0 < status["pending_search_count"] <= 12_000

    def is_settled():
        status = call_with_retries(connection.get_status)
        return status["phase"] == "idle" and [node["state"] for node in status["nodes"]] == ["live"] * 4

    with snapknn.Client(cluster.endpoints, retry_timeout=120) as client:
        client.upsert_items(np.arange(ITEM_COUNT), items)
        client.upsert_users(np.arange(USER_COUNT), users)
        connection.execute_pipeline([["KNN.SNAPSHOT", "TIMEOUT", 1]])
        wait_until(is_join_ending, "the initial join is ending")
        run_snapknn("cluster", "up", "--directory", cluster.directory, "--nodes", 4)
        wait_until(is_settled, "the new node has its share")

        new_ids = ITEM_COUNT + np.arange(PROBE_COUNT)
        item_ids, user_ids = (
            generator.choice(count, PROBE_COUNT, False) for count in (ITEM_COUNT, USER_COUNT)
        )
        client.upsert_users(new_ids, items[item_ids])
        client.upsert_items(new_ids, users[user_ids])
    call_with_retries(lambda: connection.take_snapshot(timeout_ms=0))
    entries = call_with_retries(lambda: connection.get_lists([*new_ids.tolist(), *user_ids.tolist()])).entries
    assert np.count_nonzero(np.array([entry.ids[0] for entry in entries]) != [*item_ids, *new_ids]) == 0
