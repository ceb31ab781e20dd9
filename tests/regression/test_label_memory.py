"""Labels and filters are resident, so distinct ones count toward the memory capacity."""

import time

import numpy as np
import pytest
import redis

from tests.regression.test_memory_capacity import SMALL_LIMIT_MB
from tests.support.client import call_with_retries
from tests.support.write import Write

DIMENSION, BATCH_SIZE, MAX_ROW_COUNT = 4, 200, 24_000
REPORT_DELAY_S = 6.5


def create_labels(number):
    """Returns 4 kB of labels."""
    return [f"{number}:{index}:".ljust(100, "x") for index in range(40)]


def create_write(kind, ids, are_distinct):
    vectors = np.random.default_rng(ids[0]).standard_normal((len(ids), DIMENSION))
    labels = [create_labels(row_id if are_distinct else 0) for row_id in ids]
    if kind == "item":
        return Write(item_ids=ids, item_vectors=vectors, labels=labels)
    filters = [{"none_of": row_labels} for row_labels in labels]
    return Write(user_ids=ids, user_vectors=vectors, filtered_user_ids=ids, filters=filters)


def insert_until_full(cluster, client, kind, are_distinct):
    """Returns the number of accepted rows."""
    connection = cluster.connect()

    def try_insert(write):
        try:
            connection.send_write(write)
        except redis.ResponseError as error:
            if "not enough memory" not in str(error):
                raise
            return False
        return True

    for first_id in range(0, MAX_ROW_COUNT, BATCH_SIZE):
        write = create_write(kind, first_id + np.arange(BATCH_SIZE), are_distinct)
        if call_with_retries(lambda write=write: try_insert(write)):
            continue
        # The backlog counts as distinct until a round has measured it.
        client.take_snapshot()
        if not call_with_retries(lambda write=write: try_insert(write)):
            return first_id
    return MAX_ROW_COUNT


def assert_within_limit(cluster):
    for node in cluster.list_processes("node"):
        assert node.read_peak_resident_bytes() <= SMALL_LIMIT_MB * 10**6


@pytest.mark.parametrize("kind", ["item", "user"])
def test_distinct_labels_are_refused_at_the_capacity_until_they_are_removed(start_limited_cluster, kind):
    cluster, client = start_limited_cluster(SMALL_LIMIT_MB, node_count=1, dimension=DIMENSION)
    row_count = insert_until_full(cluster, client, kind, are_distinct=True)
    assert 3000 <= row_count < MAX_ROW_COUNT
    client.take_snapshot()
    assert_within_limit(cluster)

    ids = np.arange(row_count // 2)
    cluster.connect().send_write(
        Write(expired_item_ids=ids) if kind == "item" else Write(deleted_user_ids=ids)
    )
    client.take_snapshot()
    if kind == "user":
        client.take_snapshot()  # The previous snapshot is readable, so the node holds its filters until now.
    # The bound holds at once, and also when the node has reported the memory that it still holds.
    end_time = time.monotonic() + REPORT_DELAY_S
    while time.monotonic() < end_time:
        assert client.get_status()["memory_capacity_used"] < 0.7
        time.sleep(0.1)


def test_equal_labels_are_stored_once_and_their_items_can_all_be_updated(start_limited_cluster):
    cluster, client = start_limited_cluster(SMALL_LIMIT_MB, node_count=1, dimension=DIMENSION)
    assert insert_until_full(cluster, client, "item", are_distinct=False) == MAX_ROW_COUNT
    client.take_snapshot()
    ids = np.arange(MAX_ROW_COUNT)
    vectors = np.random.default_rng(1).standard_normal((MAX_ROW_COUNT, DIMENSION))
    cluster.connect().send_write(Write(updated_item_ids=ids, updated_item_vectors=vectors))
    client.take_snapshot()
    assert_within_limit(cluster)


def test_labels_of_hot_items_stay_within_their_budget(start_limited_cluster):
    cluster, client = start_limited_cluster(SMALL_LIMIT_MB, node_count=3, dimension=DIMENSION)
    generator = np.random.default_rng(0)
    client.upsert_items(10**6 + np.arange(20_000), generator.standard_normal((20_000, DIMENSION)))
    client.upsert_users(np.arange(2000), 0.01 * generator.standard_normal((2000, DIMENSION)))
    client.take_snapshot()
    # All of these items are inside every ball. A sixteenth of the limit holds the labels of about 1,170.
    for first_id in range(0, 2000, BATCH_SIZE):
        ids = first_id + np.arange(BATCH_SIZE)
        vectors = 0.001 * generator.standard_normal((BATCH_SIZE, DIMENSION))
        client.upsert_items(ids, vectors, labels=[create_labels(item_id) for item_id in ids])
    # The others shrink the balls, so some of those are demoted again.
    assert 0 < client.take_snapshot().statistics["hot_item_count"] < 1300
    assert_within_limit(cluster)


def test_copies_for_new_categories_stay_within_the_capacity(start_limited_cluster, monkeypatch):
    dimension, languages = 256, [f"lang:{index}" for index in range(4)]
    monkeypatch.setenv("SNAPKNN_CATEGORY_PREFIX", "lang:")
    cluster, client = start_limited_cluster(SMALL_LIMIT_MB, node_count=1, dimension=dimension, k=1)
    generator = np.random.default_rng(0)

    def insert_items(first_id, count):
        labels = [[languages[index % len(languages)]] for index in range(count)]
        vectors = generator.standard_normal((count, dimension))
        client.upsert_items(first_id + np.arange(count), vectors, labels=labels)
        client.take_snapshot()

    def write_users(first_id):
        vectors = generator.standard_normal((1000, dimension))
        client.upsert_users(first_id + np.arange(1000), vectors, filters=[{"any_of": [languages]}] * 1000)
        client.take_snapshot()
        return client.get_status()["memory_capacity_used"]

    insert_items(0, 400)  # A label needs 256 items to become a category.
    user_count = 1000
    while (initial_fraction := write_users(user_count - 1000)) < 0.7:
        user_count += 1000
    initial_bytes = client.take_snapshot().statistics["label_memory_bytes"]
    insert_items(400, 1000)
    # A ball gets its copies with its next search.
    for first_id in range(0, user_count, 1000):
        assert write_users(first_id) < initial_fraction + 0.1
    assert (
        client.take_snapshot().statistics["label_memory_bytes"] > initial_bytes + 2 * user_count * dimension
    )
    assert_within_limit(cluster)
