"""The signals that stop a node, and the handover of its work that SIGTERM starts."""

import signal

import numpy as np

from tests.support.checked_cluster import CheckedCluster
from tests.support.client import wait_until
from tests.support.processes import find_coordinator
from tests.support.write import Write


def read_log(cluster, node):
    return (cluster.directory / f"logs/{node.name}.log").read_text()


def wait_for_exit(node):
    wait_until(lambda: not node.is_running(), f"{node.name} exits")


def start_loaded_cluster(start_cluster, node_count, failure_timeout="8s"):
    """Returns the checked cluster, its coordinator and its other nodes."""
    cluster = start_cluster(node_count=node_count, dimension=8, flags=["--failure-timeout", failure_timeout])
    checked, generator = CheckedCluster(cluster), np.random.default_rng(0)
    checked.send_write(
        Write(
            range(2000),
            generator.random((2000, 8)),
            user_ids=range(300),
            user_vectors=generator.random((300, 8)),
        )
    )
    checked.check_snapshot()
    coordinator = find_coordinator(cluster)
    return checked, coordinator, [node for node in cluster.list_processes("node") if node != coordinator]


def start_blocked_handover(cluster, coordinator, stopping_node, paused_node):
    """No epoch starts while `paused_node` neither answers nor has timed out."""
    paused_node.send_signal(signal.SIGSTOP)
    stopping_node.send_signal(signal.SIGTERM)
    client = cluster.connect(cluster.list_processes("node").index(coordinator))

    def is_stopping():
        return {node["name"]: node["state"] for node in client.get_status()["nodes"]}[
            stopping_node.name
        ] == "stopping"

    wait_until(is_stopping, f"{stopping_node.name} is stopping")


def test_sigterm_leaves_nothing_to_recover(start_cluster):
    checked, coordinator, peers = start_loaded_cluster(start_cluster, 5)
    cluster = checked.cluster
    checked.select_nodes([cluster.list_processes("node").index(peers[-1])])
    for node in (peers[0], coordinator):
        node.send_signal(signal.SIGTERM)
        wait_for_exit(node)
        assert "the cluster continues without this node" in read_log(cluster, node)
        assert checked.get_client().get_status()["missing_backup_count"] == 0
        checked.check_snapshot()
    assert not any("the cluster lost" in read_log(cluster, node) for node in [coordinator, *peers])
    cluster.start()
    cluster.wait_until_healthy()
    checked.check_snapshot()


def test_one_of_three_nodes_stops_at_once(start_cluster):
    checked, _, peers = start_loaded_cluster(start_cluster, 3)
    peers[0].send_signal(signal.SIGTERM)
    wait_for_exit(peers[0])
    assert "lack the copy count: a write needs 3 live nodes" in read_log(checked.cluster, peers[0])


def test_second_signal_ends_the_handover(start_cluster):
    checked, coordinator, peers = start_loaded_cluster(start_cluster, 5)
    start_blocked_handover(checked.cluster, coordinator, peers[0], peers[1])
    peers[0].send_signal(signal.SIGTERM)
    wait_for_exit(peers[0])
    assert "because of a second signal" in read_log(checked.cluster, peers[0])
    peers[1].send_signal(signal.SIGCONT)


def test_stop_timeout_ends_the_handover(start_cluster, monkeypatch):
    monkeypatch.setenv("SNAPKNN_STOP_TIMEOUT", "1500ms")
    checked, coordinator, peers = start_loaded_cluster(start_cluster, 5)
    start_blocked_handover(checked.cluster, coordinator, peers[0], peers[1])
    wait_for_exit(peers[0])
    assert "--stop-timeout of 1500 ms" in read_log(checked.cluster, peers[0])
    peers[1].send_signal(signal.SIGCONT)


def test_cluster_down_starts_no_handover_and_ends_a_running_one(start_cluster):
    checked, coordinator, peers = start_loaded_cluster(start_cluster, 5)
    cluster = checked.cluster
    start_blocked_handover(cluster, coordinator, peers[0], peers[1])
    cluster.stop()
    assert "stopping without a complete handover" in read_log(cluster, peers[0])
    assert not any(
        "handing over this node's" in read_log(cluster, node) for node in [coordinator, *peers[1:]]
    )


def test_sigterm_of_all_nodes_stops_them(start_cluster):
    checked, coordinator, peers = start_loaded_cluster(start_cluster, 5, "3s")
    cluster = checked.cluster
    for node in [*peers, coordinator]:
        node.send_signal(signal.SIGTERM)
    for node in [*peers, coordinator]:
        wait_for_exit(node)
        assert "no coordinator answers" not in read_log(cluster, node)
    cluster.start()
    checked.check_lists()
