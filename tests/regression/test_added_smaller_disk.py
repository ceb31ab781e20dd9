"""A new node whose disk has more than half the size of the others', but too little for a copy of all data."""

import numpy as np

import snapknn
from tests.support.client import wait_until
from tests.support.cluster import run_snapknn
from tests.support.processes import start_process, stop_process


def test_added_node_does_not_make_the_cluster_full(start_cluster):
    cluster = start_cluster(dimension=256, flags=["--disk-limit", "120MB", "--memory-limit", "1GB"])
    generator = np.random.default_rng(1)
    with snapknn.Client(cluster.endpoints) as client:

        def insert_items(first_id):
            client.upsert_items(range(first_id, first_id + 1000), generator.random((1000, 256), np.float32))
            client.take_snapshot()

        def is_new_node_quarantined():
            return "node-3 is quarantined, because its 65" in str(client.get_status()["problems"])

        for first_id in range(0, 42_000, 1000):
            insert_items(first_id)
        run_snapknn("cluster", "up", "--directory", cluster.directory, "--nodes", 4)
        # `cluster up` gives all nodes the same limit.
        node = cluster.list_processes("node")[3]
        command = [argument.replace("120000000B", "65MB") for argument in stop_process(node)]
        start_process(cluster, node, command)
        wait_until(is_new_node_quarantined, "node-3 is quarantined for its disk")
        wait_until(lambda: client.get_status()["disk_capacity_used"] < 1, "the cluster has headroom")
        insert_items(42_000)
