"""The rolling restart of docs/manual/operations.md raises --disk-limit of a full cluster."""

import contextlib
import http.client

import numpy as np
import pytest

import snapknn
from tests.support.client import call_with_retries, is_healthy, wait_until
from tests.support.processes import start_process, stop_process

DIMENSION, ITEM_COUNT, USER_COUNT = 64, 54_000, 3600
OLD_LIMIT_MB, NEW_LIMIT_MB = 45, 135


def restart_nodes(cluster, nodes, limit_mb):
    commands = [stop_process(node) for node in nodes]
    for node, command in zip(nodes, commands, strict=True):
        arguments = [argument for argument in command if not argument.startswith("--disk-limit")]
        start_process(cluster, node, [*arguments, f"--disk-limit={limit_mb}MB"])


def is_ready(node):
    with contextlib.closing(http.client.HTTPConnection(node.http_endpoint, timeout=30)) as connection:
        try:
            connection.request("GET", "/readyz")
            return connection.getresponse().status == 200
        except OSError:
            return False


def passes_health_check(status):
    return is_healthy(status) and status["missing_backup_count"] == 0 and status["phase"] == "idle"


def has_quarantined_disk(status):
    return any("of disk space would make the cluster full" in problem for problem in status["problems"])


@pytest.mark.slow
def test_rolling_restart_triples_the_disk_limit_of_a_full_cluster(start_cluster):
    cluster = start_cluster(node_count=4, dimension=DIMENSION, k=50, thread_count=1)
    connection, generator = cluster.connect(), np.random.default_rng(0)
    with snapknn.Client(cluster.endpoints) as client:
        client.upsert_items(np.arange(ITEM_COUNT), generator.random((ITEM_COUNT, DIMENSION)))
        client.upsert_users(np.arange(USER_COUNT), generator.random((USER_COUNT, DIMENSION)))
        client.take_snapshot()

    def wait_for_status(predicate, description):
        wait_until(lambda: predicate(call_with_retries(connection.get_status)), description)

    def raise_limit(node):
        restart_nodes(cluster, [node], NEW_LIMIT_MB)
        wait_until(lambda: is_ready(node), f"{node.name} is ready")

    restart_nodes(cluster, cluster.list_processes("node"), OLD_LIMIT_MB)
    wait_for_status(
        lambda status: passes_health_check(status) and status["disk_capacity_used"] > 1, "the cluster is full"
    )
    assert call_with_retries(connection.get_status)["disk_capacity_used"] == pytest.approx(1.08, abs=0.07)
    *first_nodes, last_node = cluster.list_processes("node")
    for node in first_nodes:
        wait_for_status(
            lambda status: passes_health_check(status) or has_quarantined_disk(status), "step 1 ends"
        )
        raise_limit(node)
    wait_for_status(has_quarantined_disk, "the last node is quarantined")
    raise_limit(last_node)

    wait_for_status(
        lambda status: passes_health_check(status) and status["disk_capacity_used"] < 1, "there is headroom"
    )
    with snapknn.Client(cluster.endpoints) as client:
        client.upsert_items([ITEM_COUNT], generator.random((1, DIMENSION)))
        record = client.take_snapshot()
    assert (record.item_count, record.user_count) == (ITEM_COUNT + 1, USER_COUNT)
