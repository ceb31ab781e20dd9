"""Capacity and placement on nodes that differ in their disks or failure domains."""

import time

import numpy as np

from tests.known_issues.expected_failure import check_peak_memory, check_promise, expect_failure
from tests.known_issues.loads import TopicGenerator
from tests.support.client import wait_until
from tests.support.processes import start_process, stop_process
from tests.support.write import Write


def restart_nodes(cluster, flag, values):
    nodes = cluster.list_processes("node")
    commands = [stop_process(node) for node in nodes]
    for node, command, value in zip(nodes, commands, values, strict=True):
        arguments = [argument for argument in command if not argument.startswith(flag)]
        start_process(cluster, node, [*arguments, f"{flag}={value}"])
    cluster.wait_until_healthy()


@expect_failure("the capacity lets a scratch file use the other nodes' disks", is_deterministic=False)
def test_node_with_a_small_disk_stays_within_the_memory_limit(start_limited_cluster):
    cluster, client = start_limited_cluster(100, node_count=5, dimension=256, snapshot_interval_ms=3000)
    restart_nodes(cluster, "--disk-limit", ["800MB"] * 4 + ["30MB"])
    generator, connection = TopicGenerator(256), cluster.connect()
    for first_id in range(0, 225_000, 500):
        command = Write(first_id + np.arange(500), generator.generate_vectors(500)).build_command()
        if "not enough" in str(connection.execute_pipeline([command])):  # A refusal keeps the promise.
            break
        if first_id % 5000 == 0:
            client.take_snapshot()
            check_peak_memory(cluster, 100)


@expect_failure("the capacity of a failure domain has no room for a lost node", is_deterministic=False)
def test_lost_node_in_three_failure_domains_keeps_the_disk_capacity(start_limited_cluster):
    cluster, client = start_limited_cluster(500, ["--disk-limit", "60MB"], node_count=6, dimension=64)
    restart_nodes(cluster, "--failure-domain", "aabbcc")
    TopicGenerator(64).load_rows(client, 50_000, 100)

    def read_used_share():
        client.take_snapshot()
        return wait_until(lambda: client.get_status()["disk_capacity_used"], "the capacity is known")

    initial_share = read_used_share()
    stop_process(cluster.list_processes("node")[-1])
    for _ in range(10):
        time.sleep(0.5)
        share = read_used_share()
        check_promise(share < 1.3 * initial_share, f"disk_capacity_used rose from {initial_share} to {share}")


@expect_failure("a domain with most of the nodes may hold both copies of a shard", is_deterministic=False)
def test_smaller_failure_domain_has_a_copy_of_every_shard(start_limited_cluster):
    cluster, client = start_limited_cluster(300, node_count=5)
    restart_nodes(cluster, "--failure-domain", "aabbb")
    TopicGenerator(cluster.dimension).load_rows(client, 100, 100)
    cluster.kill(cluster.list_processes("node")[2:])
    (reply,) = cluster.connect().execute_pipeline([["KNN.GET", "MINSNAPSHOT", 0, "USERS", *range(100)]])
    check_promise(isinstance(reply, list), reply)
