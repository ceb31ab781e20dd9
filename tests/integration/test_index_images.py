"""A restart of all nodes and the loss of one restore partitions from images, and the lists stay exact."""

import re

from tests.integration.random_writes import RandomWriter
from tests.support.checked_cluster import CheckedCluster
from tests.support.client import call_with_retries, wait_until

NODE_COUNT = 4
ITEM_COUNT = 140_000  # Each node then has enough rows for an image of its own.


def sum_logged_rows(cluster, verb):
    """Adds the row counts of the log lines that have `verb`."""
    logs = "".join(path.read_text() for path in (cluster.directory / "logs").glob("node-*.log"))
    return sum(int(count) for count in re.findall(rf"{verb} (?:an image|partitions) of (\d+) rows", logs))


def test_images_replace_the_rebuild(start_cluster):
    cluster = start_cluster(node_count=NODE_COUNT, flags=["--region-count", 1])
    writer = RandomWriter(CheckedCluster(cluster))
    writer.insert_rows(user_count=60, item_count=ITEM_COUNT)
    writer.check_next_snapshot()
    client = cluster.connect()
    wait_until(lambda: sum_logged_rows(cluster, "wrote") >= ITEM_COUNT, "every node has its own image")
    wait_until(lambda: call_with_retries(client.get_status)["phase"] == "idle", "the standbys are ready")
    writer.run_snapshots(1, size=50)

    cluster.kill(cluster.list_processes("node"))
    cluster.start()
    cluster.close_clients()
    writer.run_snapshots(1, size=50)
    restored_count = sum_logged_rows(cluster, "restored")
    assert restored_count >= 0.99 * ITEM_COUNT

    cluster.kill(cluster.list_processes("node")[-1:])
    writer.checked.select_nodes(range(NODE_COUNT - 1))
    writer.run_snapshots(2, size=50)
    assert sum_logged_rows(cluster, "restored") - restored_count >= 0.9 * ITEM_COUNT / NODE_COUNT
