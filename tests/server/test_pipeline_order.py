"""The retry of a failed write must not follow a later write of its pipeline that names the same ID."""

import numpy as np
import pytest

from tests.support.write import Write

DIMENSION = 1024


@pytest.mark.parametrize("is_item", [True, False])
def test_only_writes_of_the_same_id_fail_behind_a_refused_one(start_cluster, is_item):
    client = start_cluster(node_count=1, dimension=DIMENSION, flags=["--disk-limit", "20MB"]).connect()
    client.take_snapshot()
    ids, vectors = np.arange(2000), np.ones((2000, DIMENSION))
    oversized_insert = (
        Write(item_ids=ids, item_vectors=vectors) if is_item else Write(user_ids=ids, user_vectors=vectors)
    )
    removals = [Write(expired_item_ids=[7]), Write(deleted_user_ids=[7])]
    dependent_removal, other_removal = removals if is_item else reversed(removals)
    writes = [other_removal, oversized_insert, dependent_removal, other_removal]
    first, insert, dependent, last = client.execute_pipeline([write.build_command() for write in writes])
    assert str(insert).startswith("BUSY")
    assert str(dependent).startswith("BUSY an earlier write of this connection")
    assert first < last
    assert client.execute(*dependent_removal.build_command()) > last
