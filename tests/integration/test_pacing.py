"""Bulk writes are acknowledged no faster than rounds finish them."""

import numpy as np

from tests.support.client import call_with_retries, parse_record
from tests.support.write import Write


def test_oversized_write_waits_for_earlier_searches_and_keeps_its_connection_in_order(start_cluster):
    user_count = 16_000
    client = start_cluster(node_count=1, dimension=1, snapshot_interval_ms=3_600_000).connect()
    client.send_write(Write(item_ids=[0], item_vectors=[0], user_ids=[0], user_vectors=[0]))
    assert client.get_status()["paced_user_count"] == 0
    client.take_snapshot()
    assert 0 < client.get_status()["paced_user_count"] < user_count / 2

    first_ids, second_ids = np.arange(1, 2 * user_count + 1).reshape(2, user_count)
    writes = [Write(user_ids=ids, user_vectors=ids) for ids in (first_ids, second_ids)]
    writes.append(Write(deleted_user_ids=second_ids))
    first, second, third = client.execute_pipeline([write.build_command() for write in writes])
    assert first < second < third
    user = call_with_retries(lambda: client.execute("KNN.USER", user_count))
    assert parse_record(user)["list_length"] == 1
    assert client.take_snapshot()["user_count"] == user_count + 1
