"""Lasting packet loss on one node has delayed snapshots twice. See journal/fixes/health/packet-loss.md."""

import pytest

from tests.known_issues.expected_failure import check_promise, expect_failure
from tests.known_issues.namespaces import run_in_namespaces
from tests.regression.test_packet_loss import measure_snapshot_delays_ms


@pytest.mark.slow
@expect_failure("the cause of a second delay of 19 s is unknown", is_deterministic=False)
@run_in_namespaces
def test_lasting_packet_loss_causes_no_second_delay(tmp_path):
    """It usually passes: the delay was seen only on a machine that other programs loaded."""
    delays_ms = measure_snapshot_delays_ms(tmp_path)
    check_promise(len(delays_ms) <= 1, f"the delays are {delays_ms} ms")
