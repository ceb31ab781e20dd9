"""A faulty node returns after each probation, if it passes the tests by chance."""

import time

import numpy as np

from tests.known_issues.expected_failure import check_promise, expect_failure
from tests.known_issues.namespaces import (
    add_router_rule,
    create_testbed,
    run_in_namespaces,
    start_hosts,
    try_write,
)
from tests.support.client import Client


@expect_failure("a node that loses packets passes its tests by chance", is_deterministic=False)
@run_in_namespaces
def test_lasting_packet_loss_delays_snapshots_once(tmp_path):
    start_hosts(bed := create_testbed(tmp_path, node_flags=["--snapshot-interval", "1s"]))
    faulty_node = bed.find_coordinator()
    observer = bed.nodes[bed.nodes.index(faulty_node) - 1]
    add_router_rule(f"ip daddr {faulty_node.address} numgen random mod 100 < 30 drop")
    cutoff_times_ms = []
    deadline = time.monotonic() + 90
    while time.monotonic() < deadline:
        time.sleep(0.1)
        try_write(bed)
        if record := bed.call_node(observer, Client.get_record, len(cutoff_times_ms) + 1):
            cutoff_times_ms.append(record["cutoff_time_ms"])
        gaps_ms = np.diff(cutoff_times_ms)
        check_promise(sum(gaps_ms > 5000) <= 1, f"the delays are {gaps_ms[gaps_ms > 5000]} ms")
