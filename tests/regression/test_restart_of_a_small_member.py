"""A new epoch must not give small members shards that the admission of inserts has no room for."""

import numpy as np
import pytest

from tests.regression.test_memory_capacity import restart_with_small_limit
from tests.support.client import wait_until
from tests.support.processes import find_coordinator

DIMENSION, ITEM_COUNT, KEPT_ITEM_COUNT = 16, 900_000, 700_000


@pytest.mark.slow
def test_restart_of_a_small_member_does_not_fill_the_cluster(start_limited_cluster):
    cluster, client = start_limited_cluster(1000, node_count=3, dimension=DIMENSION, k=10)
    generator = np.random.default_rng(1)
    client.upsert_items(np.arange(ITEM_COUNT), generator.random((ITEM_COUNT, DIMENSION), np.float32))
    client.upsert_users(np.arange(50), generator.random((50, DIMENSION)))
    client.take_snapshot()
    coordinator = find_coordinator(cluster)
    other_nodes = [node for node in cluster.list_processes("node") if node != coordinator]
    small_nodes = [restart_with_small_limit(cluster, node) for node in other_nodes]
    wait_until(
        lambda: sum("holds no shards" in problem for problem in client.get_status()["problems"]) == 2,
        "both small nodes hold no shards",
    )
    client.expire_items(np.arange(KEPT_ITEM_COUNT, ITEM_COUNT))
    client.take_snapshot()
    client.take_snapshot()

    def has_memory_headroom():
        return client.get_status()["memory_capacity_used"] < 1

    wait_until(has_memory_headroom, "there is headroom before the restart")
    previous_epoch = client.get_status()["epoch"]
    restart_with_small_limit(cluster, small_nodes[0])

    def has_rejoined():
        status = client.get_status()
        return status["epoch"] > previous_epoch and all(node["state"] == "live" for node in status["nodes"])

    wait_until(has_rejoined, "the small node is a member again")
    client.take_snapshot()
    wait_until(has_memory_headroom, "there is headroom after the restart", 15)
