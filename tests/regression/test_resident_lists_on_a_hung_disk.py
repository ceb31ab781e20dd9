"""Forwarded lookups of resident lists do not wait for those of spilled lists on a hung disk."""

from concurrent.futures import ThreadPoolExecutor

import pytest
import redis

from tests.regression.test_lookup_memory import BATCH_SIZE, USER_COUNT, start_cluster_with_shim
from tests.support.client import wait_until
from tests.support.processes import find_coordinator, stop_process


@pytest.mark.slow
def test_only_copy_answers_resident_lists_while_its_disk_hangs(start_cluster, tmp_path, monkeypatch):
    cluster, hung_node, shim = start_cluster_with_shim(start_cluster, tmp_path, monkeypatch)
    coordinator = find_coordinator(cluster)
    (other_node,) = (
        node for node in cluster.list_processes("node") if node.name not in (hung_node.name, coordinator.name)
    )

    def try_lookup(*user_ids):
        with redis.Redis.from_url(f"redis://{coordinator.endpoint}", socket_timeout=30) as connection:
            try:
                connection.execute_command("KNN.GET", "MINSNAPSHOT", 0, "WITHSCORES", "USERS", *user_ids)
            except redis.ResponseError:
                return False
        return True

    def list_readable_users(user_ids):
        with ThreadPoolExecutor(len(user_ids)) as pool:
            outcomes = zip(user_ids, pool.map(try_lookup, user_ids), strict=True)
            return [user_id for user_id, is_readable in outcomes if is_readable]

    sample_ids = range(0, USER_COUNT, 100)
    assert list_readable_users(sample_ids) == list(sample_ids)
    shim.control["is_disk_hung"] = 1
    try:
        stop_process(other_node)
        resident_ids = list_readable_users(sample_ids)
        for first_id in range(0, 6 * BATCH_SIZE, BATCH_SIZE):
            try_lookup(*range(first_id, first_id + BATCH_SIZE))
        readable_ids = list_readable_users(resident_ids)
    finally:
        shim.control["is_disk_hung"] = 0
    assert resident_ids
    assert readable_ids == resident_ids
    wait_until(lambda: list_readable_users(sample_ids) == list(sample_ids), "the spilled lists are readable")
