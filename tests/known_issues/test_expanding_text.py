"""A write whose text is half of its packed size does not fit beside the rows of a small node."""

import redis

from tests.known_issues.expected_failure import check_promise, expect_failure
from tests.regression.test_round_memory import LimitedCluster
from tests.support.client import call_with_retries

LIMIT_BYTES = 100 * 10**6
PART_COUNT = 16


@expect_failure("the packed IDs take 25% of the limit", is_deterministic=False)
def test_largest_text_of_short_ids_is_accepted(start_cluster):
    """Unlike items, exclusions need no memory capacity. The result depends on the program's resident size."""
    cluster = LimitedCluster(start_cluster, LIMIT_BYTES, dimension=512, node_count=1)
    cluster.write_vectors("item", cluster.draw_vectors(39_000))
    cluster.take_snapshot()
    user_ids, item_ids = cluster.generator.integers(100, 1000, (2, LIMIT_BYTES // 8 // len("100,100,")))
    texts = [",".join(map(str, ids.tolist())) for ids in (user_ids, item_ids)]
    refusal = None
    try:
        call_with_retries(
            lambda: cluster.client.execute("KNN.WRITE", "FORMAT", "TEXT", "EXCLUDE", *texts), timeout_s=3
        )
    except redis.ResponseError as error:
        refusal = error
        # The cluster has room for the same rows in smaller requests.
        for index in range(PART_COUNT):
            cluster.send_write(
                excluded_user_ids=user_ids[index::PART_COUNT], excluded_item_ids=item_ids[index::PART_COUNT]
            )
    check_promise(refusal is None, refusal)
