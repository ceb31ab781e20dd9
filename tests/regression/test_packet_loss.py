"""A node that loses packets stays in quarantine, although single pings and speed tests pass by chance."""

import time

import numpy as np
import pytest

from tests.known_issues.namespaces import (
    add_router_rule,
    create_testbed,
    run_in_namespaces,
    start_hosts,
    try_write,
)
from tests.support.client import Client, wait_until


@run_in_namespaces
def test_packet_loss_is_found_before_any_round_needs_the_node(tmp_path):
    start_hosts(bed := create_testbed(tmp_path, member_count=1))
    coordinator = bed.find_coordinator()
    faulty_node = bed.nodes[bed.nodes.index(coordinator) - 1]
    add_router_rule(f"ip daddr {faulty_node.address} numgen random mod 100 < 15 drop")

    def is_loss_reported():
        status = bed.call_node(coordinator, Client.get_status)
        problem = f"{faulty_node.name} is quarantined, because its link loses packets"
        return status and any(text.startswith(problem) for text in status["problems"])

    wait_until(is_loss_reported, "the status names the packet loss", 120)


def measure_snapshot_delays_ms(directory):
    """Returns the gaps above 5 s between the cutoffs of 90 s in which the first coordinator loses packets."""
    start_hosts(bed := create_testbed(directory, node_flags=["--snapshot-interval", "1s"]))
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
    return gaps_ms[gaps_ms > 5000]


@pytest.mark.slow
@run_in_namespaces
def test_lasting_packet_loss_delays_snapshots_once(tmp_path):
    delays_ms = measure_snapshot_delays_ms(tmp_path)
    assert len(delays_ms) <= 1, f"the delays are {delays_ms} ms"
