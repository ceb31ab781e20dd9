"""Documented procedures and tools that fail or mislead."""

import re
import time

import numpy as np

from tests.known_issues.expected_failure import check_promise, expect_failure
from tests.support.client import call_with_retries
from tests.support.cluster import run_snapknn
from tests.support.write import Write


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
