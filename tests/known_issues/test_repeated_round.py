"""journal/fixes/disk/free-space-with-failure-domains.md describes this issue."""

import subprocess

from tests.known_issues.expected_failure import check_promise, expect_failure
from tests.support.cluster import BINARY


# Any change to a message shifts the events of a seed.
@expect_failure("writers learn of a full disk only with the next heartbeat", is_deterministic=False)
def test_no_round_fails_on_full_disks():
    command = [BINARY.with_name("scenarios_test"), "--gtest_also_run_disabled_tests"]
    command.append("--gtest_filter=DISABLED_KnownIssue/SmallDisksRandomTest.*")
    result = subprocess.run(command, capture_output=True, text=True, check=False)
    check_promise("exceeds the disk's limit" not in result.stdout, result.stdout)
    assert "[  PASSED  ] 1 test." in result.stdout, result.stdout
