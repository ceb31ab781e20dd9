"""A read that starts before the quarantine of a node with a hung disk never ends."""

import contextlib

import numpy as np
import redis

from tests.known_issues.namespaces import create_testbed, run_in_namespaces, start_hosts
from tests.support.client import Client, call_with_retries
from tests.support.write import Write


@run_in_namespaces
def test_node_with_a_hung_disk_answers_an_export(tmp_path):
    start_hosts(bed := create_testbed(tmp_path))
    index = bed.nodes.index(bed.find_coordinator())
    healthy_client = Client(bed.endpoints[index - 1])
    for _ in range(10):  # The node then holds copies of some segments.
        call_with_retries(lambda: healthy_client.send_write(Write(range(1000), np.random.rand(1000, 2))))
        snapshot = call_with_retries(healthy_client.take_snapshot)["snapshot"]
    bed.nodes[index].shim.control["is_disk_hung"] = 1
    client = Client(bed.endpoints[index], timeout_s=20)
    for shard in range(20):
        with contextlib.suppress(redis.ResponseError):  # TRYAGAIN keeps the promise, and a timeout raises.
            client.execute("KNN.EXPORT", "SNAPSHOT", snapshot, "SHARD", shard, "ITEMS")
