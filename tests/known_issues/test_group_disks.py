"""The disk capacity counts the scratch files of the whole cluster, but one group stores a topic."""

import numpy as np
import pytest

import snapknn
from tests.known_issues.expected_failure import check_promise, expect_failure

DIMENSION, BATCH_SIZE, DISK_LIMIT_MB = 1024, 500, 90


@pytest.mark.slow
@expect_failure("no check covers the scratch file of the fullest node", is_deterministic=False)
def test_items_of_one_topic_fill_no_disk(start_limited_cluster):
    flags = ["--disk-limit", f"{DISK_LIMIT_MB}MB"]
    cluster, client = start_limited_cluster(100, flags, node_count=24, dimension=DIMENSION, k=10)
    generator = np.random.default_rng(1)
    centers = 10 * generator.standard_normal((64, DIMENSION))

    def generate_vectors(means):
        return means + generator.standard_normal((BATCH_SIZE, DIMENSION))

    for upsert, row_count in ((client.upsert_items, 50_000), (client.upsert_users, 3000)):
        for first_id in range(0, row_count, BATCH_SIZE):
            upsert(first_id + np.arange(BATCH_SIZE), generate_vectors(generator.choice(centers, BATCH_SIZE)))
    client.take_snapshot()
    client.set_snapshot_interval(30_000)
    with snapknn.Client(cluster.endpoints, retry_timeout=15) as writer:
        for first_id in range(50_000, 95_000, BATCH_SIZE):
            try:
                writer.upsert_items(first_id + np.arange(BATCH_SIZE), generate_vectors(centers[0] + 3))
            except snapknn.UnavailableError:
                break  # A refusal before a disk is full is correct.
            spilled_mb = max(node["spilled_bytes"] for node in client.get_status()["nodes"]) / 1e6
            check_promise(spilled_mb < 0.95 * DISK_LIMIT_MB, f"a scratch file has {spilled_mb} MB")
