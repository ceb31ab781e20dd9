"""Nodes lack their index images, although the status reports enough room, or no missing standby."""

import time

import numpy as np
import pytest

from tests.known_issues.expected_failure import check_promise, expect_failure
from tests.known_issues.loads import TopicGenerator
from tests.known_issues.writes import write_unless_busy
from tests.support.client import wait_until
from tests.support.processes import find_coordinator
from tests.support.write import Write


@pytest.mark.slow
@expect_failure("checkpoints delete all images, and each failure doubles the delay", is_deterministic=False)
def test_images_remain_under_a_steady_turnover(start_limited_cluster):
    item_count, batch_size, sample_count = 1_040_000, 10_000, 90
    cluster, client = start_limited_cluster(1000, ["--disk-limit", "400MB"], node_count=5, dimension=64, k=50)
    generator, connection = TopicGenerator(64), cluster.connect()
    generator.load_rows(client, item_count, user_count=300)
    first_id, end_id, used_shares, missing_count = 0, item_count, [], 0
    for _ in range(sample_count):
        if end_id - first_id == item_count:
            client.expire_items(first_id + np.arange(batch_size))
            first_id += batch_size
        if write_unless_busy(
            connection, Write(end_id + np.arange(batch_size), generator.generate_vectors(batch_size))
        ):
            end_id += batch_size
        client.take_snapshot()
        time.sleep(1)
        status = client.get_status()
        used_shares.append(status["image_capacity_used"])
        missing_count += any(node["image_bytes"] == 0 for node in status["nodes"])
    used_share = np.median(used_shares)
    check_promise(
        used_share >= 1 or missing_count <= sample_count / 2,
        f"at image_capacity_used {used_share:.2f}, images were missing in {missing_count} samples",
    )


@pytest.mark.slow
@expect_failure("the delay after any failure of an image is reported as a full disk", is_deterministic=False)
def test_deleted_images_count_as_missing_standbys(start_limited_cluster):
    cluster, client = start_limited_cluster(500, ["--disk-limit", "10GB"], node_count=4, dimension=16, k=50)
    generator = TopicGenerator(16)
    generator.load_rows(client, item_count=300_000, user_count=500)
    coordinator = find_coordinator(cluster)
    directory = next(node for node in cluster.list_processes("node") if node != coordinator).data_directory

    def list_images():
        return list(directory.glob("image-*"))

    wait_until(
        lambda: list_images() and client.get_status()["missing_standby_count"] == 0, "the images exist"
    )
    time.sleep(10)  # The node writes the image of its own partitions later than its standby images.
    for path in list_images():
        path.unlink(missing_ok=True)
    client.upsert_items(300_000 + np.arange(100), generator.generate_vectors(100))
    client.take_snapshot()
    time.sleep(2.5)  # The status lags by a heartbeat.
    wrong_statuses = []
    for _ in range(10):
        status = client.get_status()
        if not list_images() and status["missing_standby_count"] == 0:
            wrong_statuses.append(status)
        time.sleep(0.3)
    check_promise(
        len(wrong_statuses) < 5,
        f"missing_standby_count is 0 without images: {[status['problems'] for status in wrong_statuses]}",
    )
