"""A node reads its own copy of a segment without a timeout."""

import concurrent.futures
import contextlib

import numpy as np
import redis

from tests.known_issues.expected_failure import KnownIssueError, expect_failure
from tests.known_issues.namespaces import create_testbed, run_in_namespaces, start_hosts
from tests.support.client import Client, call_with_retries
from tests.support.write import Write


@expect_failure("hung writes occupy the threads of local reads", is_deterministic=False)
@run_in_namespaces
def test_node_with_a_hung_disk_answers_an_export(tmp_path):
    start_hosts(bed := create_testbed(tmp_path))
    healthy_client = Client(bed.endpoints[bed.nodes.index(bed.find_coordinator())])
    index = bed.endpoints.index(healthy_client.endpoint) - 1
    call_with_retries(lambda: healthy_client.send_write(Write(range(1000), [[1, 2]] * 1000)))
    snapshot = call_with_retries(healthy_client.take_snapshot)["snapshot"]
    bed.nodes[index].shim.control["is_disk_hung"] = 1

    def send_writes(endpoint):
        with contextlib.suppress(redis.RedisError):
            for _ in range(2):
                Client(endpoint, timeout_s=2).send_write(
                    Write(np.arange(500_000), np.ones((500_000, 2), "f4"))
                )

    with concurrent.futures.ThreadPoolExecutor(20) as executor:  # Only concurrent writes block all threads.
        list(executor.map(send_writes, bed.endpoints * 4))
    client = Client(bed.endpoints[index], timeout_s=20)
    for shard in range(20):
        try:
            with contextlib.suppress(redis.ResponseError):  # TRYAGAIN keeps the promise.
                client.execute("KNN.EXPORT", "SNAPSHOT", snapshot, "SHARD", shard, "ITEMS")
        except redis.TimeoutError:
            raise KnownIssueError(f"shard {shard} got no reply in 20 s") from None
