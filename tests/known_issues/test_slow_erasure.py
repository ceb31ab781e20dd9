"""An erasure is late if the compaction of all shards takes longer than its share of the timeout."""

import subprocess

from tests.known_issues.expected_failure import check_promise, expect_failure
from tests.support.cluster import BINARY


@expect_failure("a pass takes about 165 s under a timeout of 60 s", is_deterministic=False)
def test_simulated_cluster_with_an_export_erases_in_time():
    """Any change of the node's timing can give this seed another course."""
    result = subprocess.run([BINARY.with_name("simulate"), "--seed", "4391"], capture_output=True, text=True)
    output = result.stdout + result.stderr
    check_promise("stored after the erase timeout" not in output, output)
    assert result.returncode == 0, output
