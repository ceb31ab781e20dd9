"""The admission assumes a row cache whose memory many shards have taken, so the spills fill small disks."""

import numpy as np
import pytest

import snapknn
from tests.known_issues.expected_failure import check_promise, expect_failure
from tests.known_issues.loads import TopicGenerator
from tests.known_issues.writes import write_unless_busy
from tests.support.write import Write


@pytest.mark.slow
@expect_failure("the estimate of the scratch files ignores the shard count", is_deterministic=False)
def test_admitted_rows_are_published_with_many_shards(start_limited_cluster):
    flags = ["--disk-limit", "30MB", "--shard-count", 1024]
    cluster, client = start_limited_cluster(100, flags, node_count=3, dimension=64, k=10)
    generator, connection = TopicGenerator(64), cluster.connect()
    client.take_snapshot()
    for index in range(100):
        write = Write(
            item_ids=3000 * index + np.arange(3000),
            item_vectors=generator.generate_vectors(3000),
            user_ids=600 * index + np.arange(600),
            user_vectors=generator.generate_vectors(600),
        )
        is_admitted = write_unless_busy(connection, write)
        try:
            client.take_snapshot(timeout=60)
        except snapknn.UnavailableError as error:
            check_promise(False, f"no snapshot within 60 s after write {index}: {error}")
        if not is_admitted:
            break
