"""A viral topic, a window edge and overload leave every list exact."""

from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
import redis

from tests.integration.random_writes import TICK_MS, RandomWriter
from tests.support.checked_cluster import CheckedCluster
from tests.support.client import call_with_retries, get_error_code
from tests.support.oracle import METRICS, Oracle
from tests.support.write import Write

VIRAL_USER_IDS = np.arange(300)
BURST_IDS = np.arange(3000)


def create_loaded_writer(cluster):
    writer = RandomWriter(CheckedCluster(cluster))
    writer.insert_rows(user_count=900, item_count=8000)
    user_vectors = writer.source.draw_viral_users(len(VIRAL_USER_IDS))
    writer.checked.send_write(Write(user_ids=VIRAL_USER_IDS, user_vectors=user_vectors))
    writer.check_next_snapshot()
    return writer


def draw_burst(writer, count, spread=1e-3):
    # Under inner_product, a longer vector in the same direction is better.
    scale = 10 if writer.checked.cluster.metric == "inner_product" else 1
    return scale * writer.source.draw_viral_items(count, spread)


def count_users_listing_the_burst(checked):
    entries = checked.get_client().get_lists(VIRAL_USER_IDS).entries
    return sum(entry is not None and np.isin(entry.ids, BURST_IDS).any() for entry in entries)


@pytest.mark.parametrize("metric", METRICS)
@pytest.mark.parametrize("spread", [1e-3, 0], ids=["near_identical", "identical"])
def test_viral_burst_and_takedown(start_cluster, metric, spread):
    writer = create_loaded_writer(start_cluster(node_count=5, metric=metric))
    checked = writer.checked
    checked.send_write(Write(item_ids=BURST_IDS, item_vectors=draw_burst(writer, len(BURST_IDS), spread)))
    writer.check_next_snapshot()
    assert count_users_listing_the_burst(checked) == len(VIRAL_USER_IDS)

    # Users change under the burst, and a partial takedown removes exactly the items that are listed.
    checked.send_write(Write(user_ids=VIRAL_USER_IDS[:20], user_vectors=writer.source.draw_viral_users(20)))
    for _ in range(3):
        writer.check_next_snapshot()
        entries = checked.get_client().get_lists(VIRAL_USER_IDS).entries
        listed_ids = np.unique(np.concatenate([entry.ids for entry in entries]))
        checked.send_write(Write(expired_item_ids=listed_ids[listed_ids < len(BURST_IDS)]))
    checked.send_write(Write(expired_item_ids=BURST_IDS[:-3]))
    writer.check_next_snapshot()
    checked.send_write(Write(expired_item_ids=BURST_IDS))
    writer.check_next_snapshot()
    assert count_users_listing_the_burst(checked) == 0


def test_takedown_needs_few_searches(start_cluster):
    writer = create_loaded_writer(start_cluster(node_count=5))
    writer.checked.send_write(Write(item_ids=BURST_IDS, item_vectors=draw_burst(writer, len(BURST_IDS))))
    writer.check_next_snapshot()
    writer.checked.send_write(Write(expired_item_ids=BURST_IDS))
    record = writer.check_next_snapshot()
    assert record["search_count"] <= 0.005 * record["user_count"]


def test_sustained_burst_expires_across_a_restart_and_a_replan(start_cluster):
    cluster = start_cluster(node_count=5)
    writer = create_loaded_writer(cluster)
    for step, item_ids in enumerate(np.split(BURST_IDS, 6)):
        times = np.full(len(item_ids), writer.time_ms + 5 * TICK_MS)
        writer.checked.send_write(Write(item_ids, draw_burst(writer, len(item_ids)), expire_times=times))
        writer.run_snapshots(1, size=60)
        if step == 2:
            cluster.close()
            cluster.start()
        if step == 4:
            cluster.connect().execute("KNN.ADMIN", "REPLAN")
    writer.run_snapshots(5, size=60)


@pytest.mark.parametrize("is_concentrated", [False, True])
def test_window_edge(start_cluster, is_concentrated):
    writer = RandomWriter(CheckedCluster(start_cluster(node_count=5)))
    vectors = writer.source.draw_vectors(8000)
    ranks = np.argsort(np.argsort(vectors[:, 0] if is_concentrated else writer.generator.random(8000)))
    times = writer.time_ms + TICK_MS * (2 + ranks // 2000)  # A quarter of the items per snapshot.
    writer.checked.send_write(Write(np.arange(8000), vectors, expire_times=times))
    writer.insert_rows(user_count=1100, item_count=100)
    assert [writer.check_next_snapshot()["removed_item_count"] for _ in range(5)] == [0] + [2000] * 4


def test_overload_gives_busy_and_drops_nothing_that_was_accepted(start_cluster):
    """Each write replaces every item and adds one marker user, while one thread works on an initial join."""
    row_count, dimension, max_write_count = 30_000, 256, 200
    cluster = start_cluster(node_count=1, dimension=dimension, thread_count=1)
    client = cluster.connect()
    vectors = np.random.default_rng(8).standard_normal((row_count + max_write_count, dimension), np.float32)
    ids = np.arange(row_count)
    client.send_write(Write(ids, vectors[:row_count], user_ids=ids, user_vectors=-vectors[:row_count]))
    for first_id in range(2 * row_count, 8 * row_count, row_count):
        write = Write(user_ids=first_id + ids, user_vectors=vectors[:row_count])
        call_with_retries(lambda write=write: client.send_write(write))
    with pytest.raises(redis.ResponseError, match="TRYAGAIN"):
        client.take_snapshot(timeout_ms=1)
    indices_by_position, refused_indices = {}, []

    def create_write(index):
        item_vectors = vectors[index : index + row_count]
        return Write(ids, item_vectors, user_ids=[row_count + index], user_vectors=vectors[index])

    def send_until_refused(indices):
        connection = cluster.connect()
        for index in indices:
            if refused_indices:
                return
            try:
                indices_by_position[connection.send_write(create_write(index), f"{index}")] = index
            except redis.ResponseError as error:
                assert get_error_code(error) == "BUSY"
                refused_indices.append(index)

    with ThreadPoolExecutor(4) as pool:
        list(pool.map(send_until_refused, [range(first, max_write_count, 4) for first in range(4)]))
    assert refused_indices

    retried_index = refused_indices[0]
    position = call_with_retries(lambda: client.send_write(create_write(retried_index), f"{retried_index}"))
    assert position > max(indices_by_position)
    client.take_snapshot(timeout_ms=0)
    entries = client.get_lists(range(row_count, row_count + max_write_count)).entries
    present_indices = {index for index, entry in enumerate(entries) if entry is not None}
    assert present_indices == {*indices_by_position.values(), retried_index}

    oracle = Oracle(dimension, cluster.k, cluster.metric)
    oracle.apply_write(Write(user_ids=ids[:30], user_vectors=-vectors[:30]))
    oracle.apply_write(create_write(retried_index))
    oracle.take_snapshot(0)
    expected_entries = oracle.compute_lists((1, user_id) for user_id in range(30)).values()
    assert client.get_lists(range(30)).entries == list(expected_entries)
