"""The join of users with large filters adds overhead that admission has not predicted."""

import time

import numpy as np
import pytest

from tests.known_issues.expected_failure import check_promise, expect_failure
from tests.known_issues.loads import TopicGenerator
from tests.regression.test_label_memory import REPORT_DELAY_S
from tests.support.client import call_with_retries
from tests.support.write import Write

LIMIT_MB, DIMENSION, BATCH_SIZE, LABEL_COUNT = 400, 16, 76, 1000


@pytest.mark.slow
@expect_failure("the overhead of the join is measured after the users are admitted", is_deterministic=False)
def test_join_of_admitted_users_stays_within_the_capacity(start_limited_cluster):
    cluster, client = start_limited_cluster(LIMIT_MB, node_count=9, dimension=DIMENSION, k=10)
    connection, generator, random = cluster.connect(), TopicGenerator(DIMENSION), np.random.default_rng(0)
    client.upsert_items(np.arange(30_000), generator.generate_vectors(30_000))
    user_count = 0
    while call_with_retries(connection.get_status)["memory_capacity_used"] < 0.97:
        ids = user_count + np.arange(BATCH_SIZE)
        filters = [
            {"none_of": [f"c:{number:08}" for number in random.integers(10**8, size=LABEL_COUNT)]}
            for _ in ids
        ]
        vectors = generator.generate_vectors(BATCH_SIZE)
        write = Write(user_ids=ids, user_vectors=vectors, filtered_user_ids=ids, filters=filters)
        call_with_retries(lambda write=write: connection.send_write(write))
        user_count += BATCH_SIZE
    client.take_snapshot()
    time.sleep(REPORT_DELAY_S)
    used_share = client.get_status()["memory_capacity_used"]
    check_promise(used_share < 1, f"the join of {user_count} users took memory_capacity_used to {used_share}")
