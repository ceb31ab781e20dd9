"""Valid inputs on which similar systems are known to give wrong answers."""

import numpy as np
import pytest

from tests.support.checked_cluster import CheckedCluster
from tests.support.oracle import METRICS
from tests.support.write import MAX_ID, NEVER, Write

DIMENSION = 10
FLOAT32 = np.finfo(np.float32)


def draw_hard_vectors(kind, generator, count):
    normal = generator.normal(size=(count, DIMENSION))
    match kind:
        case "large_offset":
            return 1e6 + normal
        case "uneven_norms":
            return normal * 10.0 ** generator.integers(-18, 18, (count, 1))
        case "one_outlier":
            return np.vstack([normal[1:], np.full(DIMENSION, 1e30)])
        case "near_float32_limit":
            return np.clip(normal, -1, 1) * FLOAT32.max
        case "subnormal":
            return np.ceil(np.abs(normal) * 20) * np.sign(normal) * FLOAT32.smallest_subnormal
        case "one_ulp_apart":
            return 1 + generator.integers(0, 3, normal.shape) * FLOAT32.eps
        case "integer_ties":
            return np.sign(normal) * (np.arange(DIMENSION) < 4)  # Contains -0.0; 16 distinct vectors.
        case "identical":
            return np.ones_like(normal)


@pytest.mark.parametrize("metric", METRICS)
@pytest.mark.parametrize(
    "kinds",
    [
        ("large_offset", "uneven_norms", "one_outlier", "identical"),
        ("near_float32_limit", "subnormal", "one_ulp_apart", "integer_ties"),
    ],
    ids=lambda kinds: kinds[0],
)
def test_hard_vectors_keep_the_canonical_order(start_cluster, metric, kinds):
    """Each kind replaces the previous one in two steps, so plans trained on other data meet it too."""
    cluster = start_cluster(node_count=4, dimension=DIMENSION, metric=metric)
    checked = CheckedCluster(cluster)
    generator = np.random.default_rng(3)
    for kind in kinds:
        for step in range(4):
            item_ids, user_ids = np.arange(step % 2, 1600, 2), np.arange(step, 120, 2)
            item_vectors = draw_hard_vectors(kind, generator, len(item_ids))
            user_vectors = draw_hard_vectors(kind, generator, len(user_ids))
            checked.send_write(Write(item_ids=item_ids, item_vectors=item_vectors))
            if step < 2:
                checked.send_write(Write(user_ids=user_ids, user_vectors=user_vectors))
            checked.check_snapshot()
            if step == 1:
                cluster.connect().execute("KNN.ADMIN", "REPLAN")


@pytest.mark.parametrize("metric", ["l2", "inner_product"])
def test_zero_vectors_and_extreme_ids_are_valid(start_cluster, metric):
    checked = CheckedCluster(start_cluster(dimension=2, k=4, metric=metric))
    ids = [MAX_ID, 2**63, 2**53 + 1, 2**53, 0]
    vectors = [[0, 0], [-0.0, 0], [0, -0.0], [-0.0, -0.0], [0, 0]]
    checked.send_write(Write(item_ids=ids, item_vectors=vectors, user_ids=ids, user_vectors=vectors))
    checked.check_snapshot()
    assert checked.get_client().get_lists([MAX_ID]).entries[0].ids.tolist() == sorted(ids)[:4]
    checked.send_write(Write(expired_item_ids=[0], deleted_user_ids=[0]))
    checked.check_snapshot()
    assert checked.get_client().get_lists([MAX_ID]).entries[0].ids.tolist() == sorted(ids)[1:]


def test_batch_size_does_not_change_a_list(cluster):
    checked = CheckedCluster(cluster)
    vectors = np.random.default_rng(4).normal(size=(2000, cluster.dimension))
    checked.send_write(Write(item_ids=np.arange(2000), item_vectors=vectors[::-1] + 100))
    first_ids = [1000, 2000, 3000, 4000]
    for first_id, batch_size in zip(first_ids, [1, 7, 64, 500], strict=True):
        user_ids = first_id + np.arange(batch_size)
        checked.send_write(Write(user_ids=user_ids, user_vectors=vectors[:batch_size] + 100))
        checked.check_snapshot()
    first_entry, *other_entries = cluster.connect().get_lists(first_ids).entries
    assert other_entries == [first_entry] * 3


@pytest.mark.parametrize("has_snapshot_after_each_write", [False, True])
def test_repeated_writes_of_one_id_apply_in_order(start_cluster, has_snapshot_after_each_write):
    checked = CheckedCluster(start_cluster(dimension=1))
    for write in [
        Write(user_ids=[1, 2], user_vectors=[0, 0]),
        Write(item_ids=[1, 2], item_vectors=[1, 2], expire_times=[NEVER, 200]),
        Write(item_ids=[1], item_vectors=[1], deleted_user_ids=[1]),
        Write(expired_item_ids=[1, 2], user_ids=[1, 2], user_vectors=[1, 1]),
        Write(item_ids=[2], item_vectors=[4], expire_times=[300], deleted_user_ids=[2]),
    ]:
        checked.send_write(write)
        if has_snapshot_after_each_write:
            checked.check_snapshot(100)
    checked.check_snapshot(200)
    entry, deleted_entry = checked.get_client().get_lists([1, 2]).entries
    assert (entry.ids.tolist(), entry.scores.tolist(), deleted_entry) == ([2], [9], None)
    assert checked.check_snapshot(300)["item_count"] == 0
    assert checked.get_client().get_lists([1]).entries[0].ids.size == 0
