"""The data of deleted users leaves every file, although the cluster takes no further snapshot."""

import numpy as np
import pytest

from tests.support.checked_cluster import CheckedCluster
from tests.support.client import wait_until
from tests.support.stored_vectors import count_files_with_bytes, count_files_with_vector, wait_until_erased
from tests.support.write import Write, pack_ids, pack_vectors

DIMENSION = 16
# The bytes of these IDs do not occur by chance.
USER_ID = 0x1122334455667788
EXCLUDED_ITEM_IDS = [0x2A3B4C5D6E7F8091 + 977 * index for index in range(4)]
VECTORS = np.random.default_rng(0).standard_normal((400, DIMENSION))


@pytest.fixture
def checked(start_cluster):
    """A cluster whose newest snapshot has the users 0 to 99, with the first 100 of VECTORS."""
    cluster = start_cluster(
        node_count=4, dimension=DIMENSION, metric="cosine", flags=["--erase-timeout", "2s"]
    )
    checked = CheckedCluster(cluster)
    checked.send_write(Write(range(200), VECTORS[200:], user_ids=range(100), user_vectors=VECTORS[:100]))
    checked.check_snapshot()
    return checked


def check_lists_after_restart(checked):
    checked.cluster.close()
    checked.cluster.start()
    checked.check_lists()
    checked.check_lists(snapshot=checked.oracle.snapshot - 1)
    # New items are matched against the vectors that were loaded.
    checked.send_write(Write(range(200, 250), VECTORS[150:200]))
    checked.check_snapshot()


def test_every_vector_of_a_deleted_user_is_erased_once_no_snapshot_contains_it(checked):
    checked.send_write(Write(user_ids=[7], user_vectors=VECTORS[100]))
    checked.check_snapshot()
    assert count_files_with_vector(checked.cluster.directory, VECTORS[100]) >= 3
    checked.send_write(Write(deleted_user_ids=[7, 9]))
    checked.check_snapshot()
    checked.send_write(Write(user_ids=[9], user_vectors=VECTORS[9], deleted_user_ids=[8]))
    checked.check_snapshot()

    wait_until_erased(checked.cluster, VECTORS[[7, 100]])
    assert count_files_with_vector(checked.cluster.directory, VECTORS[8]) > 0
    check_lists_after_restart(checked)


def test_scores_of_a_deleted_user_are_erased(checked):
    scores = checked.get_client().get_lists([7]).entries[0].scores

    def count_files_by_score():
        return [count_files_with_bytes(checked.cluster.directory, (-score).tobytes()) for score in scores]

    assert all(count_files_by_score())
    checked.send_write(Write(deleted_user_ids=[7]))
    checked.check_snapshot()
    checked.check_snapshot()
    wait_until(lambda: not any(count_files_by_score()), "no file holds the scores")


def test_user_that_no_snapshot_ever_contained_is_erased(checked):
    checked.send_write(Write(user_ids=[100], user_vectors=VECTORS[100]))
    wait_until(lambda: checked.get_client().get_status()["backlog_bytes"] == 0, "a round has stored the user")
    assert count_files_with_vector(checked.cluster.directory, VECTORS[100]) >= 3
    checked.send_write(Write(deleted_user_ids=[100]))
    wait_until_erased(checked.cluster, VECTORS[[100]])
    check_lists_after_restart(checked)


@pytest.mark.parametrize("is_published", [True, False])
def test_id_and_exclusions_of_a_deleted_user_are_erased(checked, is_published):
    directory = checked.cluster.directory
    # User 7 stays, and its exclusions share deltas with those of the deleted user.
    checked.send_write(
        Write(
            user_ids=[USER_ID],
            user_vectors=VECTORS[100],
            excluded_user_ids=[USER_ID] * 4 + [7] * 100,
            excluded_item_ids=[*EXCLUDED_ITEM_IDS, *range(150, 250)],
        )
    )
    if is_published:
        checked.check_snapshot()
    wait_until(lambda: checked.get_client().get_status()["backlog_bytes"] == 0, "a round has stored the user")
    patterns = [pack_vectors(VECTORS[100]), *map(pack_ids, EXCLUDED_ITEM_IDS)]
    assert all(count_files_with_bytes(directory, pattern) >= 3 for pattern in [*patterns, pack_ids(USER_ID)])
    checked.send_write(Write(deleted_user_ids=[USER_ID]))
    if is_published:
        checked.check_snapshot()
        checked.check_snapshot()
    checked.cluster.close()
    checked.cluster.start()

    # Three copies of the changes of two snapshots have the bare ID: one added the user, and one deleted it.
    change_file_count = 6 if is_published else 0
    wait_until(
        lambda: (
            not any(count_files_with_bytes(directory, pattern) for pattern in patterns)
            and count_files_with_bytes(directory, pack_ids(USER_ID)) == change_file_count
        ),
        "only the change feed holds anything about the user",
    )
    assert count_files_with_bytes(directory, str(USER_ID).encode()) == 0
    check_lists_after_restart(checked)


def test_node_that_missed_the_erasure_deletes_its_copies_when_it_returns(checked):
    cluster = checked.cluster
    nodes = cluster.list_processes("node")
    holder = max(nodes, key=lambda node: count_files_with_vector(node.data_directory, VECTORS[7]))
    others = [node for node in nodes if node != holder]
    cluster.kill([holder])
    checked.select_nodes(nodes.index(node) for node in others)
    checked.send_write(Write(deleted_user_ids=[7]))
    checked.check_snapshot()
    checked.check_snapshot()
    wait_until(
        lambda: not any(count_files_with_vector(node.data_directory, VECTORS[7]) for node in others),
        "no running node holds the vector",
    )
    assert count_files_with_vector(holder.data_directory, VECTORS[7]) > 0
    cluster.start()
    wait_until_erased(cluster, VECTORS[[7]])
