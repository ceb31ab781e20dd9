"""Which items are hot, and what the takedown of a topic then costs."""

import numpy as np
import pytest

from tests.support.checked_cluster import CheckedCluster
from tests.support.oracle import METRICS
from tests.support.search import Search
from tests.support.write import Write

DIMENSION = 8
ITEM_IDS = np.arange(8000)
USER_IDS = np.arange(1200)
FAN_IDS = USER_IDS[:300]
TOPIC_IDS = 10**6 + np.arange(600)


def draw_unit_vectors(generator, count, center=0.0, spread=1.0):
    vectors = center + spread * generator.standard_normal((count, DIMENSION))
    return vectors / np.linalg.norm(vectors, axis=1, keepdims=True)


def load_cluster(cluster, generator, fan_vectors):
    checked = CheckedCluster(cluster)
    user_vectors = draw_unit_vectors(generator, len(USER_IDS))
    user_vectors[FAN_IDS] = fan_vectors
    item_vectors = draw_unit_vectors(generator, len(ITEM_IDS))
    checked.send_write(Write(ITEM_IDS, item_vectors, user_ids=USER_IDS, user_vectors=user_vectors))
    checked.check_snapshot()
    return checked


@pytest.mark.parametrize("metric", METRICS)
def test_items_are_hot_only_while_they_have_fans(start_cluster, metric):
    generator = np.random.default_rng(1)
    cluster = start_cluster(dimension=DIMENSION, metric=metric)
    checked = load_cluster(cluster, generator, draw_unit_vectors(generator, len(FAN_IDS), 1, 0.05))
    checked.send_write(Write(TOPIC_IDS, draw_unit_vectors(generator, len(TOPIC_IDS), 1, 1e-3)))
    assert [checked.check_snapshot()["hot_item_count"] for _ in range(3)] == [len(TOPIC_IDS)] * 3

    # One fan remains. Its list must gain the items beyond its hot bound, and no record counts a demotion.
    checked.send_write(Write(deleted_user_ids=FAN_IDS[1:]))
    checked.check_snapshot()
    checked.send_write(Write(expired_item_ids=TOPIC_IDS[:10]))
    record = checked.check_snapshot()
    assert record["hot_item_count"] == 0
    checked.check_changes(record["snapshot"])
    checked.check_searches([Search(user_id=0, count=1000)])

    cluster.close()
    cluster.start()
    checked.select_nodes(range(cluster.node_count))
    checked.send_write(Write(expired_item_ids=TOPIC_IDS[:-2]))
    assert checked.check_snapshot()["hot_item_count"] == 0


@pytest.mark.parametrize("hot_item_limit", [1000, 100_000], ids=["some_items_fit", "all_items_fit"])
def test_new_embedding_model_leaves_room_for_a_topic(start_cluster, hot_item_limit):
    generator = np.random.default_rng(2)
    cluster = start_cluster(dimension=DIMENSION, flags=("--hot-item-limit", hot_item_limit))
    checked = load_cluster(cluster, generator, draw_unit_vectors(generator, len(FAN_IDS)))

    # The new users are far from all old items, so every new item is inside every ball.
    user_vectors = 5 + draw_unit_vectors(generator, len(USER_IDS))
    user_vectors[FAN_IDS] = 5 + draw_unit_vectors(generator, len(FAN_IDS), 1, 0.05)
    checked.send_write(Write(user_ids=USER_IDS, user_vectors=user_vectors))
    checked.check_snapshot()
    item_vectors = 5 + draw_unit_vectors(generator, len(ITEM_IDS))
    checked.send_write(Write(updated_item_ids=ITEM_IDS, updated_item_vectors=item_vectors))
    assert checked.check_snapshot()["hot_item_count"] == min(hot_item_limit, len(ITEM_IDS))
    checked.check_snapshot()
    # Only the fans' nearest items may stay hot.
    assert checked.check_snapshot()["hot_item_count"] < 100

    checked.send_write(Write(TOPIC_IDS, 5 + draw_unit_vectors(generator, len(TOPIC_IDS), 1, 1e-3)))
    checked.check_snapshot()
    checked.send_write(Write(expired_item_ids=TOPIC_IDS))
    assert checked.check_snapshot()["search_count"] <= 0.005 * len(USER_IDS)


@pytest.mark.parametrize("metric", METRICS)
def test_identical_users_share_a_search_despite_their_exclusions(start_cluster, metric):
    generator = np.random.default_rng(3)
    cluster = start_cluster(dimension=DIMENSION, metric=metric)
    checked = load_cluster(cluster, generator, np.ones(DIMENSION))
    nearest_ids = checked.get_client().search_items(Search(user_id=0, count=350)).entries[0].ids

    # The users exclude from none to 99 of their nearest items. A third of those outlast the expiry,
    # which exhausts even the longer lists of the users with many exclusions.
    candidate_ids = np.concatenate([nearest_ids[:100], nearest_ids[300:]])
    exclusion_counts = FAN_IDS % 100
    excluded_ids = [generator.permutation(candidate_ids)[:count] for count in exclusion_counts]
    checked.send_write(
        Write(
            excluded_user_ids=np.repeat(FAN_IDS, exclusion_counts),
            excluded_item_ids=np.concatenate(excluded_ids),
        )
    )
    checked.check_snapshot()
    checked.send_write(Write(expired_item_ids=nearest_ids[:300]))
    record = checked.check_snapshot()
    assert record["search_count"] >= len(FAN_IDS)
    assert record["search_delivery_count"] < len(FAN_IDS)
