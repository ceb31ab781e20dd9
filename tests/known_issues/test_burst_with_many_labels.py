"""The bound on the items that one group may receive before its nodes report them ignores their labels."""

from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from tests.known_issues.expected_failure import check_peak_memory, expect_failure

DIMENSION, NODE_COUNT, LIMIT_MB, BATCH_SIZE, LABEL_COUNT = 8, 24, 150, 2000, 250


@pytest.mark.slow
@expect_failure("the labels of a burst count as spread over all nodes", is_deterministic=False)
def test_group_holds_an_admitted_burst_within_its_limit(start_limited_cluster):
    cluster, client = start_limited_cluster(LIMIT_MB, [], node_count=NODE_COUNT, dimension=DIMENSION, k=10)
    generator = np.random.default_rng(0)
    client.upsert_items(np.arange(60_000), generator.standard_normal((60_000, DIMENSION)))
    client.upsert_users(np.arange(3000), 0.05 * generator.standard_normal((3000, DIMENSION)))
    client.take_snapshot()
    vectors = 0.001 * generator.standard_normal((NODE_COUNT, BATCH_SIZE, DIMENSION))
    numbers = generator.integers(10**9, size=(NODE_COUNT, BATCH_SIZE, LABEL_COUNT))

    def write_batch(index):
        labels = [[f"tag:{number}" for number in row] for row in numbers[index].tolist()]
        item_ids = 100_000 + index * BATCH_SIZE + np.arange(BATCH_SIZE)
        client.upsert_items(item_ids, vectors[index], labels=labels)

    with ThreadPoolExecutor(NODE_COUNT) as executor:
        list(executor.map(write_batch, range(NODE_COUNT)))
    client.take_snapshot()
    for node in cluster.list_processes("node"):
        check_peak_memory(node, LIMIT_MB)
