"""Acknowledged writes, tokens and snapshots survive restarts through `cluster up`."""

import os
import shutil

import pytest

from tests.integration.random_writes import TICK_MS, RandomWriter
from tests.support.checked_cluster import CheckedCluster
from tests.support.client import call_with_retries
from tests.support.cluster import list_group_members
from tests.support.write import Write


def create_loaded_writer(cluster):
    writer = RandomWriter(CheckedCluster(cluster))
    writer.insert_rows(user_count=600, item_count=2500)
    writer.run_snapshots(2, size=100)
    return writer


def restart_cluster(writer):
    """Starts the stopped processes, and replaces the connections that they closed."""
    cluster = writer.checked.cluster
    endpoints = cluster.endpoints
    cluster.start()
    cluster.close_clients()
    assert cluster.endpoints == endpoints


@pytest.mark.parametrize(("node_count", "method"), [(1, "kill"), (3, "kill"), (6, "kill"), (3, "stop")])
def test_everything_survives_a_full_restart(start_cluster, node_count, method):
    cluster = start_cluster(node_count=node_count, window_ms=5 * TICK_MS)
    writer = create_loaded_writer(cluster)
    checked, client = writer.checked, cluster.connect()
    for token in ("first", "second"):
        write = Write(expired_item_ids=checked.oracle.list_item_ids()[:1])
        position = client.send_write(write, token)
        checked.oracle.apply_write(write)
        writer.send_changes(size=100)
        record = client.get_record()

        getattr(cluster, method)()
        assert not any(process.is_running() for process in cluster.list_processes())
        restart_cluster(writer)

        checked.check_lists()
        checked.check_lists(snapshot=record["snapshot"] - 1)
        assert call_with_retries(client.get_record) == record
        assert call_with_retries(lambda write=write, token=token: client.send_write(write, token)) == position
        assert writer.check_next_snapshot()["search_count"] < record["user_count"]
        writer.run_snapshots(2, size=100)


def test_expiry_that_a_stopped_node_missed_stays_applied(start_cluster):
    cluster = start_cluster(node_count=4)
    writer = create_loaded_writer(cluster)
    checked = writer.checked
    cluster.kill(cluster.list_processes("node")[1:2])
    checked.send_write(Write(expired_item_ids=checked.oracle.list_item_ids()[::2]))
    writer.time_ms += 3 * TICK_MS
    writer.check_next_snapshot()
    restart_cluster(writer)
    for _ in range(cluster.node_count):
        checked.check_lists()
    cluster.wait_until_healthy()
    writer.run_snapshots(2, size=100)


@pytest.mark.parametrize("role", ["node", "metadata"])
def test_data_directories_can_be_lost_one_at_a_time(cluster, role):
    writer = create_loaded_writer(cluster)
    for index in range(3):
        process = cluster.list_processes(role)[index]
        writer.send_changes(size=100)
        cluster.kill([process])
        shutil.rmtree(process.data_directory)
        restart_cluster(writer)
        writer.run_snapshots(1, size=100)
        cluster.wait_until_healthy()


def test_cluster_up_restarts_only_what_is_not_running(cluster):
    before = cluster.list_processes()
    assert sorted(process.role for process in before) == ["metadata"] * 3 + ["node"] * 3
    for process in before:
        assert os.getpgid(process.pid) == process.pid
        assert ("etcd" in [member.name() for member in list_group_members(process.pid)]) == (
            process.role == "metadata"
        )
    targets = [cluster.list_processes(role)[0] for role in ("node", "metadata")]
    cluster.kill(targets)
    cluster.start()
    for old, new in zip(before, cluster.list_processes(), strict=True):
        assert new.is_running()
        assert (new.name, new.endpoint, new.pid != old.pid) == (old.name, old.endpoint, old in targets)
