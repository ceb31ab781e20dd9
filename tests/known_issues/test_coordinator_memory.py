"""The coordinator's own state can exceed --memory-limit."""

import time

import numpy as np
import pytest

from tests.known_issues.expected_failure import check_peak_memory, check_promise, expect_failure
from tests.known_issues.loads import TopicGenerator
from tests.support.cluster import run_snapknn
from tests.support.processes import find_coordinator


@expect_failure("the export of offsets is not paged", is_deterministic=False)
def test_backup_of_many_offsets_stays_within_the_memory_limit(start_limited_cluster, tmp_path):
    cluster, client = start_limited_cluster(100, node_count=1, dimension=64)
    TopicGenerator(64).load_rows(client, 60_000, 10)
    connection = cluster.connect()
    for first in range(0, 100_000, 1000):
        connection.execute_pipeline(
            [["KNN.WRITE", "SOURCE", f"{index:0128}", 0, 1] for index in range(first, first + 1000)]
        )
    run_snapknn(
        "backup", "--endpoint", find_coordinator(cluster).endpoint, "--directory", tmp_path / "backup"
    )
    check_peak_memory(cluster, 100)


@expect_failure("the planner's sample ignores the limit", is_deterministic=False)
def test_replan_stays_within_the_memory_limit(start_limited_cluster):
    cluster, client = start_limited_cluster(100, node_count=4, dimension=1024, k=50)
    TopicGenerator(1024).load_rows(client, 30_000, 6000)
    run_snapknn("replan", "--endpoint", cluster.endpoints[0])
    for _ in range(20):
        time.sleep(0.5)
        check_peak_memory(cluster, 100)


@pytest.mark.slow
@expect_failure("the coordinator tracks each node's change segments for 11 minutes", is_deterministic=False)
def test_frequent_snapshots_do_not_fill_the_coordinator(start_limited_cluster):
    _, client = start_limited_cluster(100, node_count=24, dimension=4, k=20)
    generator = TopicGenerator(4, topic_count=1)
    generator.load_rows(client, 200, 6000)
    for index in range(2800):
        ids = 20 * index + np.arange(20)
        vectors = generator.generate_vectors(20)
        client.write_atomically(item_ids=200 + ids, item_vectors=vectors, expired_item_ids=ids)
        client.take_snapshot()
        used_share = client.get_status()["memory_capacity_used"]
        check_promise(used_share < 0.9, f"200 items use {used_share} of the capacity at snapshot {index}")
