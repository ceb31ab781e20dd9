"""Rows that the disk has no room for stay in memory."""

import numpy as np

from tests.known_issues.expected_failure import check_peak_memory, expect_failure
from tests.support.client import wait_until
from tests.support.cluster import run_snapknn


@expect_failure("a node that cannot be spared loads rows that it cannot spill", is_deterministic=False)
def test_only_node_stays_within_its_memory_limit_on_a_full_disk(start_limited_cluster):
    cluster, client = start_limited_cluster(100, ["--disk-limit", "2GB"], node_count=1, dimension=1024)
    for first_id in range(0, 15_000, 1000):
        client.upsert_items(range(first_id, first_id + 1000), np.random.rand(1000, 1024))
    client.take_snapshot()
    cluster.stop()
    run_snapknn("cluster", "up", "--directory", cluster.directory, "--disk-limit=70MB")
    wait_until(lambda: client.get_status()["phase"] == "idle", "the rows are loaded")
    check_peak_memory(cluster, 100)
