"""The coordinator's own state stays within --memory-limit."""

import contextlib
import resource

import numpy as np
import pytest

from tests.regression.test_front_end_memory import open_connection
from tests.regression.test_round_memory import LimitedCluster
from tests.support.client import call_with_retries, parse_record, wait_until
from tests.support.processes import find_coordinator
from tests.support.write import Write
from tests.tools.rows import run_command

LIMIT_BYTES = 100 * 10**6


def test_backup_of_the_most_offsets(start_cluster, tmp_path):
    cluster = LimitedCluster(start_cluster, LIMIT_BYTES, node_count=1, dimension=64)
    cluster.write_vectors("item", cluster.draw_vectors(60_000))
    offsets = {f"{index:0128}": 1 + index for index in range(100_000)}
    commands = [["KNN.WRITE", "SOURCE", name, 0, offset] for name, offset in offsets.items()]
    while commands:
        batch, commands = commands[:1000], commands[1000:]
        replies = cluster.client.execute_pipeline(batch)
        commands += [command for command, reply in zip(batch, replies, strict=True) if "BUSY" in str(reply)]
    snapshot = cluster.take_snapshot()["snapshot"]
    reply = call_with_retries(lambda: cluster.client.execute("KNN.EXPORT", "SNAPSHOT", snapshot, "OFFSETS"))
    are_offsets_correct = parse_record(reply) == offsets
    assert are_offsets_correct
    run_command(cluster.cluster, "backup", "--directory", tmp_path / "backup")
    cluster.check_peak_memory()


def test_waits_for_a_position_take_no_memory_of_the_coordinator(start_cluster):
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    cluster = LimitedCluster(start_cluster, LIMIT_BYTES, node_count=4, dimension=1)
    cluster.write_vectors("item", cluster.draw_vectors(1))
    cluster.take_snapshot()
    position = cluster.client.send_write(Write(expired_item_ids=[0]))
    coordinator = find_coordinator(cluster.cluster)
    initial_bytes = coordinator.read_peak_resident_bytes()
    other_nodes = [node for node in cluster.cluster.list_processes("node") if node != coordinator]
    with contextlib.ExitStack() as stack:
        connections = [stack.enter_context(open_connection(node.endpoint)) for node in 1500 * other_nodes]
        for connection in connections:
            connection.sendall(f"KNN.INFO POSITION {position}\r\n".encode())
        cluster.take_snapshot()
        assert {connection.recv(1) for connection in connections} == {b"*"}
    assert coordinator.read_peak_resident_bytes() < initial_bytes + 8 * 10**6
    cluster.check_peak_memory()


def test_replan_at_the_largest_dimension(start_cluster):
    cluster = LimitedCluster(start_cluster, LIMIT_BYTES, node_count=4)
    topics = cluster.draw_vectors(200)
    for kind, count in (("item", 30_000), ("user", 6000)):
        cluster.write_vectors(kind, topics[np.arange(count) % len(topics)] + cluster.draw_vectors(count) / 2)
    cluster.take_snapshot()

    def count_plans():
        return sum(
            path.read_text().count("planned ") for path in cluster.cluster.directory.glob("logs/*.log")
        )

    for _ in range(2):
        plan_count = count_plans()
        run_command(cluster.cluster, "replan")
        wait_until(lambda plan_count=plan_count: count_plans() > plan_count, "a new plan exists")
    cluster.check_peak_memory()


@pytest.mark.slow
def test_frequent_snapshots_do_not_fill_the_coordinator(start_cluster):
    cluster = LimitedCluster(start_cluster, LIMIT_BYTES, node_count=24, dimension=4)
    cluster.write_vectors("item", cluster.draw_vectors(200))
    cluster.write_vectors("user", cluster.draw_vectors(6000))
    for index in range(2800):
        ids = 20 * index + np.arange(20)
        cluster.send_write(item_ids=200 + ids, item_vectors=cluster.draw_vectors(20), expired_item_ids=ids)
        cluster.take_snapshot()
        assert cluster.client.get_status()["memory_capacity_used"] < 0.9, index
