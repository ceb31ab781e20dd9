"""A write whose text is half of its packed size does not fit beside the rows of a small node."""

import redis

from tests.known_issues.expected_failure import check_promise, expect_failure
from tests.regression.test_round_memory import LimitedCluster
from tests.support.client import call_with_retries

LIMIT_BYTES = 100 * 10**6
DIMENSION = 512


@expect_failure("the packed vectors take 25% of the limit", is_deterministic=False)
def test_largest_text_of_one_digit_components_is_accepted(start_cluster):
    """The peak is within 2 MB of the refusal's threshold, so some runs pass."""
    cluster = LimitedCluster(start_cluster, LIMIT_BYTES, dimension=DIMENSION, node_count=1)
    cluster.write_vectors("item", cluster.draw_vectors(39_000))
    cluster.take_snapshot()
    row_count = LIMIT_BYTES // 8 // (2 * DIMENSION + 8)
    ids, vectors = ",".join(map(str, range(row_count))), ",".join("1" * DIMENSION * row_count)
    refusal = None
    try:
        call_with_retries(
            lambda: cluster.client.execute("KNN.WRITE", "FORMAT", "TEXT", "ITEMS", ids, vectors), timeout_s=3
        )
    except redis.ResponseError as error:
        refusal = error
    check_promise(refusal is None, refusal)
