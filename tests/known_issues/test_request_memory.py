"""Concurrent requests near the size limit can exceed --memory-limit before any round applies them."""

from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from tests.known_issues.expected_failure import check_peak_memory, expect_failure
from tests.known_issues.loads import TopicGenerator
from tests.support.client import call_with_retries
from tests.support.write import Write


@pytest.mark.slow
@expect_failure("nothing limits the segments that a node receives at once", is_deterministic=False)
def test_concurrent_large_requests_stay_within_the_memory_limit(start_limited_cluster):
    cluster, client = start_limited_cluster(200, node_count=12, dimension=512, k=50)
    generator = TopicGenerator(512)
    generator.load_rows(client, 330_000, 2000)
    vectors = generator.generate_vectors(11_700)

    def send_request(index):
        write = Write(item_ids=(index + 1) * 10**6 + np.arange(len(vectors)), item_vectors=vectors)
        connection = cluster.connect(index)
        return call_with_retries(lambda: connection.send_write(write, f"request-{index}"))

    with ThreadPoolExecutor(cluster.node_count) as pool:
        list(pool.map(send_request, range(cluster.node_count)))
    check_peak_memory(cluster, 200)
