"""Placement on failure domains of unequal size."""

from tests.known_issues.expected_failure import check_promise, expect_failure
from tests.known_issues.loads import TopicGenerator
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
