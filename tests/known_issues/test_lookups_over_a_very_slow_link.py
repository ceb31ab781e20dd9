"""The requests of lookups that have timed out stay in the output queue of a slow link."""

import pytest

from tests.known_issues.expected_failure import check_peak_memory, expect_failure
from tests.known_issues.namespaces import run_in_namespaces
from tests.regression.test_lookups_over_a_slow_link import LIMIT_MB, run_lookups_beside_slow_link


@pytest.mark.slow
@expect_failure("a cancelled call keeps its unsent request", is_deterministic=False)
@run_in_namespaces
def test_lookups_beside_a_very_slow_link_stay_within_the_limit(start_limited_cluster, tmp_path):
    for node in run_lookups_beside_slow_link(start_limited_cluster, "500kbit", 120):
        check_peak_memory(node, LIMIT_MB)
