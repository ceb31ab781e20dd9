"""A round stays within --memory-limit, however skewed or costly its writes are."""

import numpy as np
import pytest

from tests.support.client import call_with_retries
from tests.support.processes import LONG_FAILURE_TIMEOUT
from tests.support.write import Write

DIMENSION = 1024
BATCH_SIZE = 500


class LimitedCluster:
    def __init__(self, start_cluster, limit_bytes, *flags, dimension=DIMENSION, **options):
        flags = ["--memory-limit", f"{limit_bytes // 10**6}MB", *LONG_FAILURE_TIMEOUT, *flags]
        self.cluster = start_cluster(dimension=dimension, k=50, thread_count=1, flags=flags, **options)
        self.client = self.cluster.connect()
        self.limit_bytes = limit_bytes
        self.generator = np.random.default_rng(0)

    def draw_vectors(self, count):
        return self.generator.standard_normal((count, self.cluster.dimension), np.float32)

    def send_write(self, **sections):
        token = self.generator.bytes(8).hex()
        call_with_retries(lambda: self.client.send_write(Write(**sections), token))

    def write_vectors(self, kind, vectors, first_id=0):
        for start in range(0, len(vectors), BATCH_SIZE):
            batch = vectors[start : start + BATCH_SIZE]
            ids = first_id + start + np.arange(len(batch))
            self.send_write(**{f"{kind}_ids": ids, f"{kind}_vectors": batch})

    def take_snapshot(self):
        return call_with_retries(lambda: self.client.take_snapshot(timeout_ms=0))

    def check_peak_memory(self):
        peaks = [node.read_peak_resident_bytes() for node in self.cluster.list_processes("node")]
        assert max(peaks) <= self.limit_bytes

    def check_lists(self, users, items, excluded_ids=()):
        """The row of a user or an item is its ID."""
        for user_id in (0, len(users) // 2, len(users) - 1):
            distances = np.square(items - users[user_id].astype(np.float64)).sum(axis=1)
            distances[list(excluded_ids)] = np.inf
            [entry] = call_with_retries(lambda ids=[user_id]: self.client.get_lists(ids)).entries
            assert list(entry.ids) == list(np.argsort(distances)[: self.cluster.k])


def test_searches_near_a_hot_topic(start_cluster):
    cluster = LimitedCluster(start_cluster, 150 * 10**6, "--hot-item-limit", 250_000, node_count=1)
    items = 1 + cluster.draw_vectors(4000)
    cluster.write_vectors("item", items)
    cluster.write_vectors("user", 0.5 * cluster.draw_vectors(100))
    cluster.take_snapshot()
    burst = 0.01 * cluster.draw_vectors(25_000)
    cluster.write_vectors("item", burst, len(items))
    assert cluster.take_snapshot()["hot_item_count"] == len(burst)

    users = 0.5 * cluster.draw_vectors(600)
    cluster.write_vectors("user", users)
    cluster.take_snapshot()
    cluster.check_peak_memory()
    cluster.check_lists(users, np.vstack([items, burst]))


def test_automatic_hot_item_limit_follows_the_memory_limit(start_cluster):
    cluster = LimitedCluster(start_cluster, 100 * 10**6)
    cluster.write_vectors("item", 1 + cluster.draw_vectors(4000))
    cluster.write_vectors("user", 0.5 * cluster.draw_vectors(300))
    cluster.take_snapshot()
    cluster.write_vectors("item", 0.01 * cluster.draw_vectors(25_000), 4000)
    assert 0 < cluster.take_snapshot()["hot_item_count"] * DIMENSION < cluster.limit_bytes / 8
    cluster.check_peak_memory()


@pytest.mark.parametrize("kind", ["user", "item"])
def test_writes_that_all_reach_one_group(start_cluster, kind):
    cluster = LimitedCluster(start_cluster, 100 * 10**6, "--region-count", 1, node_count=24)
    items, users = cluster.draw_vectors(5500), cluster.draw_vectors(10_000 if kind == "user" else 500)
    cluster.write_vectors("item", items)
    cluster.write_vectors("user", users)
    cluster.take_snapshot()
    if kind == "item":
        burst = 0.01 * cluster.draw_vectors(15_000)
        cluster.write_vectors("item", burst, len(items))
        items = np.vstack([items, burst])
        cluster.take_snapshot()
    cluster.check_peak_memory()
    cluster.check_lists(users, items)


def test_exclusions_that_evict_older_ones(start_cluster):
    cluster = LimitedCluster(start_cluster, 150 * 10**6, exclusion_limit=200)
    items, users = cluster.draw_vectors(1000), cluster.draw_vectors(1000)
    cluster.write_vectors("item", items)
    cluster.write_vectors("user", users)
    for item_ids in (range(200), range(200, 400)):
        cluster.send_write(
            excluded_user_ids=np.repeat(range(len(users)), 200),
            excluded_item_ids=np.tile(item_ids, len(users)),
        )
        cluster.take_snapshot()
        cluster.check_lists(users, items, item_ids)
    cluster.check_peak_memory()


@pytest.mark.parametrize("section", ["expired_item_ids", "deleted_user_ids"])
def test_largest_removal(start_cluster, section):
    cluster = LimitedCluster(start_cluster, 300 * 10**6, dimension=8, node_count=1)
    ids = np.arange(cluster.limit_bytes // 8 // 8 - 1000)
    stored_ids = [*ids[::4000], ids[-1], len(ids)]
    vectors = cluster.draw_vectors(len(stored_ids))
    cluster.send_write(item_ids=stored_ids, item_vectors=vectors, user_ids=stored_ids, user_vectors=vectors)
    cluster.take_snapshot()
    cluster.send_write(**{section: ids})
    assert cluster.take_snapshot()["item_count" if section == "expired_item_ids" else "user_count"] == 1
    cluster.check_peak_memory()


def test_largest_exclusion_request_for_one_user(start_cluster):
    cluster = LimitedCluster(start_cluster, 300 * 10**6, dimension=8, node_count=4, exclusion_limit=100)
    items, users = cluster.draw_vectors(1000), cluster.draw_vectors(1)
    cluster.write_vectors("item", items)
    cluster.write_vectors("user", users)
    cluster.take_snapshot()
    item_ids = np.arange(cluster.limit_bytes // 8 // 16 - 1000)[::-1]
    cluster.send_write(excluded_user_ids=np.zeros(len(item_ids)), excluded_item_ids=item_ids)
    assert cluster.take_snapshot()["exclusion_count"] == 100
    cluster.check_peak_memory()
    cluster.check_lists(users, items, range(100))
