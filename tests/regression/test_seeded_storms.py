"""Storms and the largest requests keep a cluster of any shape within its limits, live and exact.

SNAPKNN_STORM_SEEDS=FIRST-LAST replaces the seeds of the slow test.
"""

import concurrent.futures
import contextlib
import dataclasses
import os
import threading

import numpy as np
import pytest
import redis

from tests.regression.test_capacity_limits import measure_disk_bytes
from tests.support.client import call_with_retries, wait_until
from tests.support.processes import LONG_FAILURE_TIMEOUT
from tests.support.write import Write
from tests.tools.rows import assert_exact_lists

FIRST_SEED, LAST_SEED = map(int, os.environ.get("SNAPKNN_STORM_SEEDS", "0-11").split("-"))
TIMEOUT_S = 600
TOPIC_COUNT = 30
CHECKED_USER_COUNT = 8


@dataclasses.dataclass(frozen=True)
class Shape:
    seed: int
    dimension: int
    k: int
    node_count: int
    fill: float  # It is the share of the memory or disk capacity, whichever is used up first.
    users_per_item: float = 0.5
    thread_count: int = 1
    metric: str = "l2"
    memory_limit_bytes: int = 100 * 10**6
    disk_limit_bytes: int = 200 * 10**6


def draw_shape(seed):
    generator = np.random.default_rng(seed)

    def choose(*values):
        return values[generator.integers(len(values))]

    node_count = choose(1, 3, 4, 6, 9, 12)
    return Shape(
        seed,
        dimension=choose(16, 64, 256, 768, 1024),
        k=choose(1, 10, 50, 256),
        node_count=node_count,
        fill=choose(0.4, 0.7, 0.9),
        users_per_item=choose(0.1, 0.5, 4),
        thread_count=choose(1, 1, 2, 8),
        metric=choose("l2", "cosine", "inner_product"),
        memory_limit_bytes=choose(100, 100, 200) * 10**6,
        disk_limit_bytes=choose(600, 4000) * 10**6 // node_count,
    )


class StormCluster:
    """The row of a vector is its ID."""

    def __init__(self, start_cluster, shape):
        self.shape = shape
        self.cluster = start_cluster(
            node_count=shape.node_count,
            dimension=shape.dimension,
            k=shape.k,
            metric=shape.metric,
            thread_count=shape.thread_count,
            flags=[
                *("--memory-limit", f"{shape.memory_limit_bytes}B"),
                *("--disk-limit", f"{shape.disk_limit_bytes}B"),
                *LONG_FAILURE_TIMEOUT,
            ],
        )
        self.client = self.cluster.connect()
        self.nodes = self.cluster.list_processes("node")
        self.generator = np.random.default_rng(shape.seed)
        self.centers = self.generator.standard_normal((TOPIC_COUNT, shape.dimension), np.float32)
        self.vectors = {kind: np.empty((0, shape.dimension), np.float32) for kind in ("item", "user")}
        self.expired_ids = np.empty(0, np.int64)
        self.peak_disk_bytes = 0

    @contextlib.contextmanager
    def monitor_disks(self):
        is_done = threading.Event()

        def measure_disks():
            while not is_done.wait(0.5):
                self.peak_disk_bytes = max(self.peak_disk_bytes, *map(measure_disk_bytes, self.nodes))

        with concurrent.futures.ThreadPoolExecutor(1) as executor:
            future = executor.submit(measure_disks)
            try:
                yield
            finally:
                is_done.set()
            future.result()

    def draw_vectors(self, count, topic=None, spread=0.5):
        topics = self.generator.integers(TOPIC_COUNT, size=count) if topic is None else topic
        noise = self.generator.standard_normal((count, self.shape.dimension), np.float32)
        return self.centers[topics] + np.float32(spread) * noise

    def send_write(self, **sections):
        """Returns False if the cluster is full."""
        token = self.generator.bytes(8).hex()

        def try_write():
            try:
                self.client.send_write(Write(**sections), token)
            except redis.ResponseError as error:
                if "not enough" in str(error):
                    return False
                raise
            return True

        return call_with_retries(try_write, TIMEOUT_S)

    def add_rows(self, kind, vectors, request_bytes=2**20):
        row_count = request_bytes // (4 * self.shape.dimension + 8)
        end = 0
        while end < len(vectors):
            batch = vectors[end : end + row_count]
            ids = len(self.vectors[kind]) + end + np.arange(len(batch))
            if not self.send_write(**{f"{kind}_ids": ids, f"{kind}_vectors": batch}):
                break
            end += len(batch)
        self.vectors[kind] = np.vstack([self.vectors[kind], vectors[:end]])
        return end

    def expire_items(self, ids):
        assert self.send_write(expired_item_ids=ids)
        self.expired_ids = np.union1d(self.expired_ids, ids[ids < len(self.vectors["item"])])

    def read_fill(self):
        status = call_with_retries(self.client.get_status)
        return max(status["memory_capacity_used"], status["disk_capacity_used"])

    def load_rows(self):
        item_count = 200
        while True:
            user_count = int(item_count * self.shape.users_per_item)
            added_count = self.add_rows("item", self.draw_vectors(item_count))
            added_count += self.add_rows("user", self.draw_vectors(user_count))
            self.check_snapshot("load")
            growth = min(2, 0.7 * (self.shape.fill / self.read_fill() - 1))
            if growth < 0.05 or added_count < item_count + user_count:
                return
            item_count = int(growth * len(self.vectors["item"]))

    def check_snapshot(self, stage):
        record = call_with_retries(lambda: self.client.take_snapshot(timeout_ms=0), TIMEOUT_S)
        items, users = self.vectors["item"], self.vectors["user"]
        item_ids = np.setdiff1d(np.arange(len(items)), self.expired_ids)
        assert (record["item_count"], record["user_count"]) == (len(item_ids), len(users))
        peak_bytes = max(node.read_peak_resident_bytes() for node in self.nodes)
        print(
            f"{stage}: {len(item_ids)} items, {len(users)} users, fill {self.read_fill():.2f}, "
            f"memory {peak_bytes / 1e6:.0f} MB, disk {self.peak_disk_bytes / 1e6:.0f} MB"
        )
        assert peak_bytes <= self.shape.memory_limit_bytes, stage
        assert self.peak_disk_bytes <= self.shape.disk_limit_bytes, stage
        # User 0 has exclusions.
        user_ids = self.generator.integers(1, len(users), CHECKED_USER_COUNT)
        entries = call_with_retries(lambda: self.client.get_lists(user_ids.tolist())).entries
        ids, scores = [entry.ids for entry in entries], [entry.scores for entry in entries]
        assert_exact_lists(self.cluster, ids, scores, users[user_ids], item_ids, items[item_ids])

    def run_viral_topic(self):
        first_id = len(self.vectors["item"])
        self.add_rows("item", self.draw_vectors(min(50_000, first_id // 2), topic=0, spread=0.005))
        self.check_snapshot("burst")
        self.expire_items(np.arange(first_id - 1, len(self.vectors["item"])))
        self.check_snapshot("takedown")

    def run_sparse_users(self):
        self.add_rows("user", self.draw_vectors(len(self.vectors["user"]) // 10, spread=5))
        self.check_snapshot("sparse users")

    def run_window_edge(self):
        self.expire_items(np.arange(0, len(self.vectors["item"]), 2))
        self.check_snapshot("window edge")

    def run_largest_requests(self):
        request_bytes = self.shape.memory_limit_bytes // 8 - 1000
        for kind in ("item", "user"):
            vectors = self.draw_vectors(request_bytes // (4 * self.shape.dimension + 8), topic=1)
            self.add_rows(kind, vectors, request_bytes)
            self.check_snapshot(f"largest request of {kind}s")
        ids = np.arange(request_bytes // 16)
        self.send_write(excluded_user_ids=np.zeros(len(ids)), excluded_item_ids=ids)
        self.check_snapshot("largest request of exclusions")
        self.expire_items(np.arange(request_bytes // 8))
        self.check_snapshot("largest removal")
        wait_until(lambda: self.add_rows("item", self.draw_vectors(3000)), "items are accepted", TIMEOUT_S)
        self.check_snapshot("first items")


def run_storms(start_cluster, shape, min_disk_capacity_used=0):
    print(shape)
    cluster = StormCluster(start_cluster, shape)
    with cluster.monitor_disks():
        cluster.load_rows()
        assert call_with_retries(cluster.client.get_status)["disk_capacity_used"] >= min_disk_capacity_used
        cluster.client.execute("KNN.ADMIN", "SET", "SNAPSHOT-INTERVAL", 5000)
        cluster.run_viral_topic()
        cluster.run_sparse_users()
        cluster.run_window_edge()
        cluster.run_largest_requests()


def test_storms_on_small_disks(start_cluster):
    shape = Shape(seed=0, dimension=64, k=50, node_count=4, fill=0.8)
    run_storms(start_cluster, shape, min_disk_capacity_used=0.7)


def test_storms_with_many_threads_on_a_small_node(start_cluster):
    shape = Shape(
        seed=0, dimension=64, k=50, node_count=1, fill=0.5, thread_count=64, disk_limit_bytes=3 * 10**9
    )
    run_storms(start_cluster, shape)


@pytest.mark.slow
@pytest.mark.parametrize("users_per_item", [0.02, 10])
def test_storms_on_a_node_that_one_index_fills(start_cluster, users_per_item):
    shape = Shape(seed=0, dimension=1024, k=1, node_count=1, fill=0.95, disk_limit_bytes=3 * 10**9)
    run_storms(start_cluster, dataclasses.replace(shape, users_per_item=users_per_item))


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(FIRST_SEED, LAST_SEED + 1))
def test_storms_of_a_seed(start_cluster, seed):
    run_storms(start_cluster, draw_shape(seed))
