"""One group stores a topic, so its scratch files grow far beyond the mean."""

import numpy as np
import pytest

import snapknn
from tests.support.client import wait_until
from tests.support.processes import LONG_FAILURE_TIMEOUT

DIMENSION, BATCH_SIZE, DISK_LIMIT_MB = 1024, 500, 111


@pytest.mark.slow
def test_items_of_one_topic_fill_no_disk(start_cluster):
    flags = ["--memory-limit", "100MB", "--disk-limit", f"{DISK_LIMIT_MB}MB", *LONG_FAILURE_TIMEOUT]
    cluster = start_cluster(thread_count=1, flags=flags, node_count=24, dimension=DIMENSION, k=10)
    generator = np.random.default_rng(1)
    centers = 10 * generator.standard_normal((64, DIMENSION))

    def generate_vectors(means):
        return means + generator.standard_normal((BATCH_SIZE, DIMENSION))

    def check_scratch_files():
        nodes = client.get_status()["nodes"]
        assert {node["state"] for node in nodes} == {"live"}
        spilled_mb = max(node["spilled_bytes"] for node in nodes) / 1e6
        assert spilled_mb < 0.95 * DISK_LIMIT_MB

    with (
        snapknn.Client(cluster.endpoints, lookup_timeout=30) as client,
        snapknn.Client(cluster.endpoints, retry_timeout=15) as writer,
    ):
        for upsert, row_count in ((client.upsert_items, 50_000), (client.upsert_users, 3000)):
            for first_id in range(0, row_count, BATCH_SIZE):
                upsert(
                    first_id + np.arange(BATCH_SIZE), generate_vectors(generator.choice(centers, BATCH_SIZE))
                )
        client.take_snapshot()
        wait_until(
            lambda: client.get_status()["disk_capacity_used"] == pytest.approx(0.44, abs=0.02),
            "disk_capacity_used is 0.44",
        )
        client.set_snapshot_interval(30_000)
        for first_id in range(50_000, 95_000, BATCH_SIZE):
            try:
                writer.upsert_items(first_id + np.arange(BATCH_SIZE), generate_vectors(centers[0] + 3))
            except snapknn.UnavailableError:
                break  # A refusal before a disk is full is correct.
            check_scratch_files()
        client.take_snapshot()
        check_scratch_files()
        client.expire_items(np.arange(50_000, 95_000))
        assert client.take_snapshot().item_count == 50_000
