"""Bulk writes are acknowledged no faster than rounds finish them, except in an initial load."""

import numpy as np
import pytest

from tests.support.client import call_with_retries, parse_record, wait_until
from tests.support.write import Write


def test_oversized_write_waits_for_earlier_searches_and_keeps_its_connection_in_order(start_cluster):
    user_count = 16_000
    client = start_cluster(node_count=1, dimension=1, snapshot_interval_ms=3_600_000).connect()
    client.send_write(Write(item_ids=[0], item_vectors=[0], user_ids=[0], user_vectors=[0]))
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


def send_initial_load(client, is_items, row_count):
    for ids in np.arange(row_count).reshape(-1, 1000):
        vectors = np.random.default_rng(ids[0]).standard_normal((len(ids), 8))
        write = (
            Write(item_ids=ids, item_vectors=vectors)
            if is_items
            else Write(user_ids=ids, user_vectors=vectors)
        )
        client.execute(*write.build_command(), "INITIALLOAD")


@pytest.mark.parametrize("are_items_first", [True, False])
def test_initial_load_is_not_paced_and_is_joined_under_one_plan(start_cluster, are_items_first):
    row_count = 20_000
    client = start_cluster(snapshot_interval_ms=100, flags=["--region-count", 2]).connect()
    epoch = client.get_status()["epoch"]
    for is_items in (are_items_first, not are_items_first):
        send_initial_load(client, is_items, row_count)
        wait_until(lambda: client.get_status()["backlog_bytes"] == 0, "rounds have stored the rows")
        status = client.get_status()
        assert status["paced_user_count"] == 0
        assert (status["snapshot"]["user_count"], status["snapshot"]["item_count"]) == (0, 0)

    # The load ends without a request.
    record = client.get_record(position=status["last_position"], timeout_ms=120_000)
    assert (record["item_count"], record["search_count"], record["region_count"]) == (row_count, row_count, 2)
    assert client.get_status()["epoch"] == epoch + 1

    send_initial_load(client, is_items=False, row_count=1000)
    assert client.get_status()["paced_user_count"] > 0


def test_initial_load_cannot_pause_the_schedule_of_a_cluster_that_has_such_rows(start_cluster):
    client = start_cluster(node_count=1, snapshot_interval_ms=100).connect()
    send_initial_load(client, is_items=True, row_count=1000)
    client.take_snapshot()
    wait_until(lambda: client.get_status()["paced_item_count"] > 0, "the load has ended")
    send_initial_load(client, is_items=True, row_count=2000)
    assert client.get_status()["paced_item_count"] > 0
