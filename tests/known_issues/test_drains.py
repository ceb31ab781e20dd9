"""Drains that should be refused."""

import signal
import time

import numpy as np

from tests.known_issues.expected_failure import check_promise, expect_failure
from tests.known_issues.processes import find_coordinator
from tests.support.client import wait_until
from tests.support.write import Write


@expect_failure("a new coordinator has not recorded the nodes' usage", is_deterministic=False)
def test_new_coordinator_refuses_a_drain_of_a_full_cluster(start_cluster):
    cluster = start_cluster(
        node_count=5, dimension=256, snapshot_interval_ms=1000, flags=["--disk-limit", "40MB"]
    )
    nodes, generator = cluster.list_processes("node"), np.random.default_rng(0)
    client = cluster.connect()

    def is_write_refused():
        write = Write(generator.integers(2**62, size=500), generator.random((500, 256)))
        return "not enough" in str(client.execute_pipeline([write.build_command()]))

    wait_until(is_write_refused, "the cluster is full")
    index = nodes.index(find_coordinator(cluster))
    client = cluster.connect(index + 1)
    nodes[index].send_signal(signal.SIGTERM)
    for _ in range(150):
        (reply,) = client.execute_pipeline([["KNN.ADMIN", "DRAIN", nodes[index - 1].name]])
        check_promise(reply != b"OK", "the drain was accepted")
        time.sleep(0.02)
