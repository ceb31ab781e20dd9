"""Near the disk capacity, the lists of consecutive full searches fit only once they are compacted."""

import pytest

import snapknn
from tests.known_issues.expected_failure import check_promise, expect_failure
from tests.regression.test_capacity_limits import assert_sample_is_exact, start_nearly_full_cluster
from tests.support.client import wait_until
from tests.tools.rows import generate_vectors


@pytest.mark.slow
@expect_failure("the rounds write faster than compactions free space", is_deterministic=False)
def test_snapshots_below_the_disk_capacity_wait_for_no_compaction(start_cluster):
    users, items = generate_vectors(20_000, 1, 16), generate_vectors(16_384, 2, 16)
    cluster, _ = start_nearly_full_cluster(start_cluster, users, items, "1GB", node_count=3)
    with snapknn.Client(cluster.endpoints, lookup_timeout=30) as client:
        wait_until(lambda: not client.get_status()["problems"], "the backups are loaded")
        client.take_snapshot()
        initial_status = client.get_status()
        assert initial_status["disk_capacity_used"] < 1
        item_count = len(items)
        for _ in range(3):
            client.expire_items(range(item_count // 4, item_count))
            item_count //= 4
            assert client.take_snapshot().statistics["search_count"] > 0.9 * len(users)
        assert_sample_is_exact(cluster, client, users, range(item_count), items)
        status = client.get_status()
    assert status["epoch"] == initial_status["epoch"]
    # Within an epoch, the phase `rebuild` is a round's wait for disk space.
    wait_s = status["phase_seconds"].get("rebuild", 0) - initial_status["phase_seconds"].get("rebuild", 0)
    check_promise(wait_s == 0, f"the rounds waited for {wait_s} s")
