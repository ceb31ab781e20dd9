"""The feed commands of the Python client, on a real cluster."""

import pickle

import numpy as np
import pytest

import snapknn


@pytest.fixture
def client(start_cluster):
    """Has signed IDs. Item -i lies at i, for i from 1 to 8. User -1 lies at 0, and user 2 at 9."""
    cluster = start_cluster(node_count=1, dimension=1, k=3)
    with snapknn.Client(cluster.endpoints, signed_ids=True) as client:
        client.upsert_items(-np.arange(1, 9), np.arange(1, 9)[:, np.newaxis], 2**42)
        client.wait_until_visible(client.upsert_users([-1, 2], [[0], [9]]))
        yield client


def test_exclusions_shorten_a_list(client):
    client.wait_until_visible(client.exclude_items(-1, {-1, -2, -3, -5, -6, -7, -8}))
    assert client.get_neighbors(-1).item_ids.tolist() == [-4]
    batch = client.get_neighbor_batch([-1, 5, 2], with_scores=True)
    assert (batch.user_ids.tolist(), batch.lengths.tolist()) == ([-1, 2], [1, 3])
    assert batch.item_ids.tolist() == [[-4, None, None], [-8, -7, -6]]
    assert batch.scores.tolist() == [[16, None, None], [1, 4, 9]]


def test_search_pages_through_ties(client):
    page = client.search_items(vector=[4.5], count=3)
    assert page.item_ids.tolist() == [-5, -4, -6]
    page = client.search_items(
        vector=[4.5], after=(page.scores[-1], page.item_ids[-1]), excluded_item_ids={-7}
    )
    assert (page.item_ids.tolist(), page.scores.tolist()) == ([-3, -2, -8], [2.25, 6.25, 12.25])
    assert client.search_items(user_id=-1, count=4).item_ids.tolist() == [-1, -2, -3, -4]
    assert client.search_items(item_id=-1, count=1).item_ids.tolist() == [-2]
    assert not client.search_items(item_id=1).is_present


def test_update_keeps_the_expire_time_and_restores_nothing(client):
    client.expire_items([-2, -2])
    client.wait_until_visible(client.update_items([-1, -2], [[20], [20]]))
    assert (client.get_item(-1).vector.tolist(), client.get_item(-1).expire_time_ms) == ([20], 2**42)
    assert client.get_item(-2) is None


def test_redelivered_batch_is_refused(client):
    client.write_atomically(item_ids=[9], item_vectors=[[9]], source=snapknn.Source("clips/0", 0, 10))
    client.expire_items([9])
    with pytest.raises(snapknn.ConflictError, match=r"^10 is the stored offset") as conflict:
        client.write_atomically(item_ids=[9], item_vectors=[[9]], source=("clips/0", 0, 10))
    assert pickle.loads(pickle.dumps(conflict.value)).stored_offset == client.get_offset("clips/0") == 10
    assert client.take_snapshot().item_count == 8


def test_changes_name_the_affected_users(client):
    first_snapshot = client.min_snapshot
    changes = client.follow_changes(first_snapshot)
    client.wait_until_visible(client.expire_items([-1]))
    client.take_snapshot()
    client.wait_until_visible(client.delete_users([2]))
    assert [next(changes).user_ids.tolist() for _ in range(3)] == [[-1], [], [2]]
    client.set_snapshot_interval(100)
    assert next(changes).snapshot == first_snapshot + 4


def test_exclusion_errors_name_the_arguments_of_the_call(client):
    with pytest.raises(snapknn.InvalidError, match=r"^user_ids has 1 rows, but item_ids has 2$"):
        client.exclude_items([1], [1, 2])
    with pytest.raises(snapknn.InvalidError, match=r"^excluded_user_ids has 1 rows, but excluded_item_ids"):
        client.write_atomically(excluded_user_ids=[1], excluded_item_ids=[1, 2])
