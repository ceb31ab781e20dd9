"""Every user's list in every snapshot equals brute force, scores bit for bit."""

import pytest

from tests.integration.random_writes import TICK_MS, RandomWriter
from tests.support.checked_cluster import CheckedCluster
from tests.support.oracle import METRICS
from tests.support.write import NEVER, Write


@pytest.mark.parametrize("metric", METRICS)
@pytest.mark.parametrize("node_count", [1, 3, 9])
def test_random_changes_while_growing_from_empty(start_cluster, node_count, metric):
    writer = RandomWriter(CheckedCluster(start_cluster(node_count=node_count, dimension=12, metric=metric)))
    writer.check_next_snapshot()
    for user_count, item_count in [(3, 0), (10, 3), (100, 200), (1100, 1200), (300, 5000)]:
        writer.insert_rows(user_count, item_count)
        writer.check_next_snapshot()
        writer.run_snapshots(2, size=item_count // 20)
    writer.run_snapshots(4, size=200)


@pytest.mark.parametrize(
    ("dimension", "k", "metric"),
    [
        (1, 1, "l2"),
        (1, 7, "cosine"),
        (2, 256, "inner_product"),
        (3, 2, "cosine"),
        (7, 256, "l2"),
        (33, 1, "inner_product"),
        (64, 50, "l2"),
        (131, 100, "cosine"),
        (1024, 3, "l2"),
    ],
)
def test_dimensions_and_k(start_cluster, dimension, k, metric):
    writer = RandomWriter(CheckedCluster(start_cluster(dimension=dimension, k=k, metric=metric)))
    writer.insert_rows(user_count=20 if dimension > 100 else 150, item_count=k + 1)
    writer.run_snapshots(2, size=k // 4)
    writer.insert_rows(user_count=10, item_count=1500)
    writer.run_snapshots(5, size=60)


@pytest.mark.parametrize("metric", METRICS)
def test_replans_between_snapshots(start_cluster, metric):
    cluster = start_cluster(node_count=5, metric=metric)
    writer = RandomWriter(CheckedCluster(cluster))
    writer.insert_rows(user_count=1100, item_count=4000)
    for node_index in range(3):
        writer.run_snapshots(2, size=100)
        assert cluster.connect(node_index).execute("KNN.ADMIN", "REPLAN") == b"OK"
    writer.run_snapshots(2, size=100)


@pytest.mark.parametrize("flags", [("--region-count", 1), ("--region-count", 4), ("--reserve", 0)], ids=str)
def test_textbook_schemes_give_the_same_lists(start_cluster, flags):
    writer = RandomWriter(CheckedCluster(start_cluster(node_count=4, flags=flags)))
    writer.insert_rows(user_count=1100, item_count=4000)
    writer.run_snapshots(6, size=200)


@pytest.mark.parametrize(("node_count", "metric"), [(1, "cosine"), (3, "l2"), (9, "inner_product")])
def test_window_turns_over(start_cluster, node_count, metric):
    cluster = start_cluster(node_count=node_count, metric=metric, window_ms=4 * TICK_MS)
    writer = RandomWriter(CheckedCluster(cluster))
    writer.insert_rows(user_count=400, item_count=3000)
    writer.run_snapshots(12, size=150)


def test_window_starts_at_the_first_snapshot_that_contains_the_write(start_cluster):
    checked = CheckedCluster(start_cluster(node_count=1, dimension=1, window_ms=100))
    checked.send_write(Write(item_ids=[1, 2], item_vectors=[1, 2], user_ids=[1], user_vectors=[0]))
    checked.send_write(Write(item_ids=[3, 4], item_vectors=[3, 4], expire_times=[NEVER, 9000]))
    assert checked.check_snapshot(5000)["item_count"] == 4
    checked.send_write(Write(item_ids=[2], item_vectors=[2]))
    item_counts = [checked.check_snapshot(time)["item_count"] for time in (5099, 5100, 5198, 5199, 9000)]
    assert item_counts == [4, 3, 3, 2, 1]


def test_shrinking_to_empty_and_growing_again(start_cluster):
    checked = CheckedCluster(start_cluster(node_count=4))
    writer = RandomWriter(checked)
    writer.insert_rows(user_count=1100, item_count=3000)
    writer.check_next_snapshot()
    for remaining_count in (1000, 30, 5, 4, 0):
        checked.send_write(Write(expired_item_ids=checked.oracle.list_item_ids()[remaining_count:]))
        assert writer.check_next_snapshot()["item_count"] == remaining_count
    writer.insert_rows(user_count=0, item_count=3000)
    writer.check_next_snapshot()
    checked.send_write(Write(deleted_user_ids=checked.oracle.list_user_ids()))
    assert writer.check_next_snapshot()["user_count"] == 0
    writer.run_snapshots(2, size=100)
