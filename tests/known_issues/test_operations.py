"""Documented procedures and tools that fail or mislead."""

import re
import time

import numpy as np
import pytest
import redis

from tests.known_issues.expected_failure import check_promise, expect_failure
from tests.support.client import call_with_retries
from tests.support.cluster import run_snapknn
from tests.support.write import Write


@pytest.mark.slow
@expect_failure("a pin does not keep its snapshot's record", is_deterministic=True)
def test_export_outlasts_11000_snapshots(start_limited_cluster):
    cluster, client = start_limited_cluster(300, node_count=1)
    snapshot = client.wait_until_visible(client.upsert_items([1], np.ones((1, cluster.dimension)))).snapshot
    connection = cluster.connect()
    for index in range(11_100):
        (reply,) = connection.execute_pipeline([["KNN.EXPORT", "SNAPSHOT", snapshot, "SHARD", 0, "ITEMS"]])
        check_promise(not str(reply).startswith("GONE"), f"after {index} snapshots: {reply}")
        assert not isinstance(reply, redis.ResponseError)
        client.take_snapshot()


@expect_failure("status ignores that an initial load pauses the schedule", is_deterministic=False)
def test_no_snapshot_is_overdue_during_an_initial_load(start_cluster):
    cluster = start_cluster(node_count=1, snapshot_interval_ms=500)
    client = cluster.connect()
    call_with_retries(client.take_snapshot)
    for item_id in range(10):
        _, *arguments = Write([item_id], np.ones((1, cluster.dimension))).build_command()
        call_with_retries(lambda arguments=arguments: client.execute("KNN.WRITE", "INITIALLOAD", *arguments))
        time.sleep(0.5)
        text = run_snapknn("status", "--endpoint", cluster.endpoints[0]).stdout
        check_promise("overdue" not in text, re.findall("Late:.*", text))
