"""Placement and capacity after the loss of a failure domain."""

import time

from tests.known_issues.expected_failure import check_promise, expect_failure
from tests.known_issues.loads import TopicGenerator
from tests.support.client import wait_until
from tests.support.processes import start_process, stop_process


def restart_nodes(cluster, flag, values):
    nodes = cluster.list_processes("node")
    commands = [stop_process(node) for node in nodes]
    for node, command, value in zip(nodes, commands, values, strict=True):
        arguments = [argument for argument in command if not argument.startswith(flag)]
        start_process(cluster, node, [*arguments, f"{flag}={value}"])
    cluster.wait_until_healthy()


@expect_failure("a domain with most of the nodes may hold both copies of a shard", is_deterministic=False)
def test_smaller_failure_domain_has_a_copy_of_every_shard(start_limited_cluster):
    cluster, client = start_limited_cluster(300, node_count=5)
    restart_nodes(cluster, "--failure-domain", "aabbb")
    TopicGenerator(cluster.dimension).load_rows(client, 100, 100)
    cluster.kill(cluster.list_processes("node")[2:])
    (reply,) = cluster.connect().execute_pipeline([["KNN.GET", "MINSNAPSHOT", 0, "USERS", *range(100)]])
    check_promise(isinstance(reply, list), reply)


@expect_failure("the disk capacity keeps room for one lost node only", is_deterministic=False)
def test_lost_failure_domain_keeps_the_disk_capacity(start_limited_cluster):
    cluster, client = start_limited_cluster(500, ["--disk-limit", "60MB"], node_count=9, dimension=64)
    restart_nodes(cluster, "--failure-domain", "aaabbbccc")
    TopicGenerator(64).load_rows(client, 50_000, 100)

    def read_used_share():
        client.take_snapshot()
        return wait_until(lambda: client.get_status()["disk_capacity_used"], "the capacity is known")

    initial_share = read_used_share()
    for node in cluster.list_processes("node")[-3:]:
        stop_process(node)
    for _ in range(10):
        time.sleep(0.5)
        share = read_used_share()
        check_promise(share < 1.2 * initial_share, f"disk_capacity_used rose from {initial_share} to {share}")
