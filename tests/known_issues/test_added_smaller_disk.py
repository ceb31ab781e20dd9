"""A new node whose disk is smaller than the others', but too large for a quarantine."""

import numpy as np

import snapknn
from tests.known_issues.expected_failure import check_promise, expect_failure
from tests.support.client import wait_until
from tests.support.cluster import run_snapknn
from tests.support.processes import start_process, stop_process
from tests.tools.rows import run_command


@expect_failure("the capacity counts the three smallest of four disks", is_deterministic=False)
def test_added_node_does_not_make_the_cluster_full(start_cluster):
    cluster = start_cluster(dimension=256, flags=["--disk-limit", "120MB", "--memory-limit", "1GB"])
    generator = np.random.default_rng(1)
    with snapknn.Client(cluster.endpoints) as client:

        def insert_items(first_id):
            client.upsert_items(range(first_id, first_id + 1000), generator.random((1000, 256), np.float32))
            client.take_snapshot()

        def has_four_live_nodes():
            return [node["state"] for node in client.get_status()["nodes"]] == ["live"] * 4

        for first_id in range(0, 42_000, 1000):
            insert_items(first_id)
        run_snapknn("cluster", "up", "--directory", cluster.directory, "--nodes", 4)
        # `cluster up` gives all nodes the same limit.
        node = cluster.list_processes("node")[3]
        command = [argument.replace("120000000B", "65MB") for argument in stop_process(node)]
        start_process(cluster, node, command)
        wait_until(has_four_live_nodes, "node-3 is live")
        try:
            wait_until(lambda: client.get_status()["disk_capacity_used"] >= 1, "the cluster is full")
        except TimeoutError:
            return
        run_command(cluster, "drain", "node-3")
        insert_items(42_000)
        check_promise(False, "the cluster was full until node-3 was drained")
