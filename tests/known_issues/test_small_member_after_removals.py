"""Members that keep `lacks_memory` after the data has shrunk."""

import numpy as np
import pytest

from tests.known_issues.expected_failure import check_promise_within, expect_failure
from tests.regression.test_memory_capacity import start_cluster_with_one_large_node


@pytest.mark.slow
@expect_failure("only a new epoch evaluates lacks_memory, and removals start none", is_deterministic=False)
def test_small_nodes_get_shards_again_after_removals(start_limited_cluster):
    _, client = start_cluster_with_one_large_node(start_limited_cluster)
    client.expire_items(np.arange(1000, 300_000))
    client.take_snapshot()
    check_promise_within(
        20, lambda: client.get_status()["missing_backup_count"] == 0, "every shard has a backup"
    )
