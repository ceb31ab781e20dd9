"""Members that have `lacks_memory` take the missing backups once removals have made room."""

import numpy as np
import pytest

from tests.regression.test_memory_capacity import (
    SMALL_LIMIT_MB,
    restart_with_small_limit,
    start_cluster_with_one_large_node,
)
from tests.support.client import wait_until
from tests.support.processes import find_coordinator


def assert_small_nodes_have_headroom(cluster, client):
    client.take_snapshot()
    status = client.get_status()
    assert status["memory_capacity_used"] < 1
    small_names = {
        node["name"] for node in status["nodes"] if node["memory_limit_bytes"] == SMALL_LIMIT_MB * 10**6
    }
    small_nodes = [node for node in cluster.list_processes("node") if node.name in small_names]
    assert len(small_nodes) == 2
    assert max(node.read_peak_resident_bytes() for node in small_nodes) <= SMALL_LIMIT_MB * 10**6


@pytest.mark.slow
def test_small_nodes_get_shards_again_after_removals(start_limited_cluster):
    cluster, client = start_cluster_with_one_large_node(start_limited_cluster)
    client.expire_items(np.arange(1000, 300_000))
    client.take_snapshot()
    wait_until(lambda: client.get_status()["missing_backup_count"] == 0, "every shard has a backup", 20)
    assert_small_nodes_have_headroom(cluster, client)


@pytest.mark.slow
def test_small_nodes_load_no_checkpoint_with_many_deleted_users(start_limited_cluster):
    user_count = 1_200_000
    cluster, client = start_limited_cluster(2000, node_count=3, dimension=16, k=10)
    generator = np.random.default_rng(1)
    client.upsert_items(np.arange(100), generator.random((100, 16), np.float32))
    client.upsert_users(np.arange(user_count), generator.random((user_count, 16), np.float32))
    client.take_snapshot()
    coordinator = find_coordinator(cluster)
    for node in [node for node in cluster.list_processes("node") if node != coordinator]:
        restart_with_small_limit(cluster, node)
    wait_until(
        lambda: sum("holds no shards" in problem for problem in client.get_status()["problems"]) == 2,
        "both small nodes hold no shards",
    )
    client.delete_users(np.arange(200, user_count))

    def has_all_backups():
        client.take_snapshot()
        return client.get_status()["missing_backup_count"] == 0

    wait_until(has_all_backups, "every shard has a backup")
    assert_small_nodes_have_headroom(cluster, client)
