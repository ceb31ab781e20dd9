"""The vectors of deleted users leave every file, although the cluster takes no further snapshot."""

import numpy as np
import pytest

from tests.support.checked_cluster import CheckedCluster
from tests.support.client import wait_until
from tests.support.stored_vectors import count_files_with_bytes, count_files_with_vector, wait_until_erased
from tests.support.write import Write

DIMENSION = 16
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
