"""The memory of a cluster that gets items while all of its balls are unbounded."""

from tests.known_issues.expected_failure import check_peak_memory, expect_failure
from tests.regression.test_capacity_limits import expire_and_rewrite_all_items


@expect_failure("the new items' rounds or their replan exceed the limit", is_deterministic=False)
def test_first_items_after_all_have_expired_stay_within_the_memory_limit(start_cluster):
    check_peak_memory(expire_and_rewrite_all_items(start_cluster), 100)
