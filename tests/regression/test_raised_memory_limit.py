"""Nodes with more memory spill nothing, which must not make the scratch files of the others uneven."""

import numpy as np
import pytest

from tests.known_issues.loads import TopicGenerator
from tests.regression.test_raised_disk_limit import is_ready, passes_health_check, restart_nodes
from tests.support.client import wait_until
from tests.support.processes import start_process, stop_process

DIMENSION, BATCH_SIZE = 1024, 500


def raise_memory_limit(cluster, node):
    command = [argument for argument in stop_process(node) if not argument.startswith("--memory-limit")]
    start_process(cluster, node, [*command, "--memory-limit=1GB"])
    wait_until(lambda: is_ready(node), f"{node.name} is ready")


@pytest.mark.slow
def test_raising_the_memory_limits_does_not_fill_the_disk_capacity(start_limited_cluster):
    flags = ["--shard-count", 96, "--disk-limit", "300MB"]
    cluster, client = start_limited_cluster(100, flags, node_count=8, dimension=DIMENSION, k=10)
    restart_nodes(cluster, cluster.list_processes("node")[:4], limit_mb=92)
    wait_until(lambda: all(map(is_ready, cluster.list_processes("node"))), "all nodes are ready")
    generator = TopicGenerator(DIMENSION, topic_count=64)
    for end_id in range(BATCH_SIZE, 42_001, BATCH_SIZE):
        item_ids = np.arange(end_id - BATCH_SIZE, end_id)
        client.upsert_items(item_ids, generator.generate_vectors(BATCH_SIZE, spread=0.1))
        if end_id == 20_000:
            client.upsert_users(np.arange(BATCH_SIZE), generator.generate_vectors(BATCH_SIZE, spread=0.1))
        if end_id % 5000 == 0:
            client.take_snapshot()
    client.take_snapshot()
    client.set_snapshot_interval(5000)

    def has_disk_headroom():
        return client.get_status()["disk_capacity_used"] < 1

    wait_until(has_disk_headroom, "the loaded cluster has headroom")
    for node in reversed(cluster.list_processes("node")[1:]):
        raise_memory_limit(cluster, node)
        wait_until(lambda: passes_health_check(client.get_status()), "the cluster is healthy")
        wait_until(has_disk_headroom, f"there is headroom after the restart of {node.name}", 20)
