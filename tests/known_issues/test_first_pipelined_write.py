"""A node cannot tell a pipeline whose first write fails at once from a client that awaits each reply."""

import numpy as np
import redis

from tests.known_issues.expected_failure import check_promise, expect_failure
from tests.support.write import Write

DIMENSION = 1024


@expect_failure("only overlapping commands show that a connection pipelines", is_deterministic=True)
def test_removal_does_not_pass_an_insert_whose_refusal_is_unread(start_cluster):
    client = start_cluster(node_count=1, dimension=DIMENSION, flags=["--disk-limit", "20MB"]).connect()
    client.take_snapshot()
    connection = client.connection
    connection.send_command(
        *Write(item_ids=range(2000), item_vectors=np.ones((2000, DIMENSION))).build_command()
    )
    assert connection.can_read(timeout=60)
    (insert,) = client.execute_pipeline([Write(expired_item_ids=[7]).build_command()])
    assert str(insert).startswith("BUSY")
    try:
        removal = connection.read_response()
    except redis.ResponseError as error:
        removal = error
    check_promise(not isinstance(removal, int), f"the removal has position {removal}")
