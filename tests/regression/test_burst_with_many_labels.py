"""The bound on the items that one group may receive before its nodes report them counts their labels."""

from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
import redis

from tests.support.client import call_with_retries
from tests.support.write import Write
from tests.tools.test_capacity import assert_peak_memory

DIMENSION, NODE_COUNT, LIMIT_MB, BATCH_SIZE, LABEL_COUNT = 8, 24, 150, 2000, 250


@pytest.mark.slow
def test_group_holds_an_admitted_burst_within_its_limit(start_limited_cluster):
    cluster, client = start_limited_cluster(LIMIT_MB, [], node_count=NODE_COUNT, dimension=DIMENSION, k=10)
    generator = np.random.default_rng(0)
    client.upsert_items(np.arange(60_000), generator.standard_normal((60_000, DIMENSION)))
    client.upsert_users(np.arange(3000), 0.05 * generator.standard_normal((3000, DIMENSION)))
    client.take_snapshot()
    vectors = 0.001 * generator.standard_normal((NODE_COUNT, BATCH_SIZE, DIMENSION))
    item_ids = 100_000 + np.arange(NODE_COUNT * BATCH_SIZE).reshape(NODE_COUNT, BATCH_SIZE)
    numbers = generator.integers(10**9, size=(NODE_COUNT, BATCH_SIZE, LABEL_COUNT))

    def write_batch(index):
        """Returns False if the memory capacity refuses the batch."""
        labels = [[f"tag:{number}" for number in row] for row in numbers[index].tolist()]
        write = Write(item_ids=item_ids[index], item_vectors=vectors[index], labels=labels)
        connection = cluster.connect(index)

        def try_insert():
            try:
                connection.send_write(write, f"burst-{index}")
            except redis.ResponseError as error:
                if "not enough memory" not in str(error):
                    raise
                return False
            return True

        return call_with_retries(try_insert)

    with ThreadPoolExecutor(NODE_COUNT) as executor:
        are_admitted = list(executor.map(write_batch, range(NODE_COUNT)))
    assert sum(are_admitted) >= 2
    client.take_snapshot()
    assert_peak_memory(cluster, LIMIT_MB)

    # The cluster has capacity for about 12 batches, so only a refusal near that count may outlast a snapshot.
    while sum(are_admitted) < 8:
        index = are_admitted.index(False)
        are_admitted[index] = write_batch(index)
        assert are_admitted[index]
        client.take_snapshot()

    # A removed item frees its capacity with the next snapshot.
    removal = Write(expired_item_ids=item_ids[are_admitted].ravel())
    call_with_retries(lambda: cluster.connect().send_write(removal))
    client.take_snapshot()
    assert write_batch(are_admitted.index(False))
    client.take_snapshot()
    assert_peak_memory(cluster, LIMIT_MB)
