"""The Python client on a real cluster."""

import concurrent.futures
import multiprocessing

import numpy as np
import pytest

import snapknn
from snapknn.routing import get_shard_index
from tests.support.client import parse_record
from tests.support.cluster import BINARY
from tests.tools.rows import assert_contents, generate_vectors

USERS, ITEMS = generate_vectors(20, 1), generate_vectors(100)


def load_rows(client):
    position = client.write_atomically(
        item_ids=range(100), item_vectors=ITEMS, user_ids=range(20), user_vectors=USERS
    )
    return client.wait_until_visible(position)


def test_single_and_batched_lookups_agree(empty_cluster, client):
    record = load_rows(client)
    assert_contents(empty_cluster, range(20), USERS, range(100), ITEMS)
    batch = client.get_neighbor_batch([3, 999, 4], count=2, with_scores=True)
    neighbors = client.get_neighbors("4", count=2, with_scores=True)
    assert (neighbors.snapshot, neighbors.cutoff_time_ms) == (record.snapshot, record.cutoff_time_ms)
    assert (batch.is_present.tolist(), batch.user_ids.tolist()) == ([True, False, True], [3, 4])
    assert (batch.item_ids[1] == neighbors.item_ids).all()
    assert (batch.scores[1] == neighbors.scores).all()

    absent = client.get_neighbors(999)
    assert (absent.is_present, len(absent.item_ids), absent.scores) == (False, 0, None)
    assert client.get_neighbor_batch([]).item_ids.size == 0
    with pytest.raises(snapknn.InvalidError, match="COUNT"):
        client.get_neighbors(0, count=6)


def test_old_snapshots_are_readable_until_they_are_gone(client):
    snapshot = load_rows(client).snapshot
    client.wait_until_visible(client.delete_users([0]))
    assert not client.get_neighbors(0).is_present
    assert client.get_neighbors(0, snapshot=snapshot).is_present
    assert client.get_user_vector(0) is None
    assert (client.get_user_vector(1) == USERS[1]).all()
    with pytest.raises(snapknn.GoneError):
        for _ in range(20):
            client.take_snapshot()
            client.get_neighbors(0, snapshot=snapshot)


def test_large_calls_are_split(client):
    items, row_counts = generate_vectors(100_000), []
    client.wait_until_visible(client.upsert_items(np.arange(100_000), items, on_progress=row_counts.append))
    assert len(row_counts) > 1
    assert sum(row_counts) == client.get_snapshot_record().item_count == 100_000
    client.wait_until_visible(client.upsert_users([5, 11_000], items[[5, 99_999]]))
    assert client.get_neighbor_batch(np.arange(12_000)).item_ids[:, 0].tolist() == [5, 99_999]


def test_token_applies_a_write_once(client):
    position = client.write_atomically(item_ids=[1], item_vectors=ITEMS[0], token="order-1")
    client.expire_items([1])
    assert client.write_atomically(item_ids=[1], item_vectors=ITEMS[0], token="order-1") == position
    assert client.take_snapshot().item_count == 0
    with pytest.raises(snapknn.InvalidError, match="token"):
        client.write_atomically(item_ids=[2], item_vectors=ITEMS[0], token="order-1")


def test_shard_index_matches_the_server(empty_cluster, client):
    user_ids = [*range(19), 2**64 - 1]
    client.wait_until_visible(client.upsert_users(user_ids, USERS))
    connection, status = empty_cluster.connect(), client.get_status()
    for user_id in user_ids:
        assert parse_record(connection.execute("KNN.USER", user_id))["shard"] == get_shard_index(
            user_id, status["shard_count"], status["shard_hash"]
        )


def test_threads_and_forked_processes_share_a_client(client):
    load_rows(client)
    expected = client.get_neighbor_batch(range(20)).item_ids.tolist()

    def check_lookups():
        for _ in range(10):
            assert [client.get_neighbors(user_id).item_ids.tolist() for user_id in range(20)] == expected

    child = multiprocessing.get_context("fork").Process(target=check_lookups)
    child.start()
    with concurrent.futures.ThreadPoolExecutor() as executor:
        for future in [executor.submit(check_lookups) for _ in range(4)]:
            future.result()
    child.join()
    assert child.exitcode == 0


def test_local_cluster_keeps_its_directory(tmp_path):
    with snapknn.start_local_cluster(tmp_path, node_count=1, dimension=8, binary=BINARY) as client:
        load_rows(client)
    with pytest.raises(snapknn.UnavailableError):
        snapknn.Client(client.endpoints)
    with snapknn.start_local_cluster(tmp_path, binary=BINARY) as client:
        assert len(client.get_neighbors(0).item_ids) == 50


def test_refused_local_cluster_leaves_the_running_one(start_cluster):
    cluster = start_cluster(node_count=1)
    with pytest.raises(snapknn.SnapknnError, match="--dimension"):
        snapknn.start_local_cluster(cluster.directory, dimension=3, binary=BINARY).__enter__()
    assert all(process.is_running() for process in cluster.list_processes())


def test_client_recognizes_the_reply_for_an_unpublished_position(client):
    position = client.expire_items([1]) + 1000
    with pytest.raises(
        snapknn.UnavailableError, match=f"the timeout has passed: .*position {position} is not published"
    ):
        client.wait_until_visible(position, timeout=10)


@pytest.mark.parametrize("call", [("get_status",), ("get_item", 0), ("get_user_vector", 0)], ids=str)
def test_snapshot_of_an_inspection_counts_as_seen(empty_cluster, client, call):
    load_rows(client)
    snapshot = empty_cluster.connect().take_snapshot()["snapshot"]
    assert client.min_snapshot < snapshot
    getattr(client, call[0])(*call[1:])
    assert client.min_snapshot == snapshot


def test_missing_expire_time_is_refused_under_a_window(start_cluster):
    time_ms = 4 * 10**12
    with snapknn.Client(start_cluster(node_count=1, dimension=1, window_ms=60_000).endpoints) as client:
        for times in ([time_ms, None], np.array([time_ms, "NaT"], "M8[ms]")):
            with pytest.raises(snapknn.InvalidError, match=r"expire_times\[1\] is missing"):
                client.upsert_items([1, 2], [[1], [2]], times)
            with pytest.raises(snapknn.InvalidError, match=r"expire_times\[1\] is missing"):
                client.write_atomically(item_ids=[1, 2], item_vectors=[[1], [2]], expire_times=times)
        client.wait_until_visible(client.upsert_items([1, 2], [[1], [2]], [time_ms, snapknn.NEVER]))
        assert [client.get_item(item_id).expire_time_ms for item_id in (1, 2)] == [time_ms, snapknn.NEVER]
