"""With one node down, the memory check of an undrain must not reserve room for a second loss."""

import numpy as np
import pytest

from tests.support.client import call_with_retries, wait_until
from tests.support.processes import find_coordinator, start_process, stop_process
from tests.tools.rows import run_command

DIMENSION, ITEM_COUNT, BATCH_SIZE = 16, 1_100_000, 50_000


@pytest.mark.slow
def test_undrain_accepts_a_smaller_node_whose_share_fits(start_limited_cluster):
    cluster, client = start_limited_cluster(300, node_count=4, dimension=DIMENSION, k=5)
    coordinator = find_coordinator(cluster)
    _, small_node, stopped_node = [node for node in cluster.list_processes("node") if node != coordinator]
    command = [argument.replace("300000000B", "150MB") for argument in stop_process(small_node)]
    start_process(cluster, small_node, command)

    def has_node_field(name, field, value):
        return (name, value) in [(node["name"], node.get(field)) for node in client.get_status()["nodes"]]

    wait_until(lambda: has_node_field(small_node.name, "memory_limit_bytes", 150 * 10**6), "it has restarted")
    generator = np.random.default_rng(1)
    for first_id in range(0, ITEM_COUNT, BATCH_SIZE):
        client.upsert_items(first_id + np.arange(BATCH_SIZE), generator.random((BATCH_SIZE, DIMENSION)))
        client.take_snapshot()
    connection = cluster.connect()
    call_with_retries(lambda: connection.execute("KNN.ADMIN", "DRAIN", small_node.name))
    cluster.kill([stopped_node])
    wait_until(lambda: has_node_field(stopped_node.name, "state", "down"), "the killed node is down")
    result = run_command(cluster, "undrain", small_node.name, check=False)
    assert result.returncode == 0, result.stderr
