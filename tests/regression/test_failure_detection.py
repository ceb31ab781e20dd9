"""A healthy node stays live, and an outage shows in the status."""

import time

from tests.support.client import call_with_retries, wait_until
from tests.support.processes import find_coordinator, start_process, stop_process


def test_rolling_restart_lowers_the_failure_timeout(start_cluster):
    cluster = start_cluster(node_count=4, snapshot_interval_ms=1000, flags=["--failure-timeout", "30s"])
    nodes = cluster.list_processes("node")
    index = nodes.index(find_coordinator(cluster))
    client, node = cluster.connect(index), nodes[index - 1]
    command = [argument for argument in stop_process(node) if not argument.startswith("--failure-timeout")]
    start_process(cluster, node, [*command, "--failure-timeout=3s"])

    def get_state():
        entries = call_with_retries(client.get_status)["nodes"]
        return {entry["name"]: entry["state"] for entry in entries}.get(node.name)

    call_with_retries(cluster.connect(index - 1).get_status)
    wait_until(lambda: get_state() == "live", f"{node.name} is live")
    for _ in range(40):
        time.sleep(1)
        assert get_state() != "down"


def test_snapshot_age_grows_without_a_majority(start_cluster):
    cluster = start_cluster(node_count=4, snapshot_interval_ms=1000)
    client = cluster.connect()
    call_with_retries(client.take_snapshot)
    cluster.kill(cluster.list_processes("node")[2:])
    wait_until(
        lambda: call_with_retries(client.get_status)["snapshot_age_ms"] >= 10_000, "the age is 10 s", 60
    )
