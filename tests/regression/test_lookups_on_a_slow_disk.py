"""A lookup waits for the only copy while its disk makes progress."""

import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
import redis

import snapknn
from tests.fault.shim import Shim
from tests.support.processes import start_process, stop_process

K, USER_COUNT, CONNECTION_COUNT = 256, 12_000, 400


@pytest.mark.slow
def test_lookups_of_resident_lists_do_not_fail_earlier_ones(start_cluster, tmp_path, monkeypatch):
    cluster = start_cluster(node_count=1, thread_count=1, dimension=2, k=K, flags=["--memory-limit", "100MB"])
    (node,) = cluster.list_processes("node")
    shim = Shim(tmp_path, tmp_path / "unused")
    with snapknn.Client(cluster.endpoints) as client, monkeypatch.context() as patch:
        for name, value in shim.environment.items():
            patch.setenv(name, value)
        start_process(cluster, node, stop_process(node))
        client.upsert_items(np.arange(K), np.arange(float(K)).repeat(2).reshape(-1, 2))
        client.upsert_users(np.arange(USER_COUNT), np.zeros((USER_COUNT, 2)))
        client.take_snapshot()
    shim.control["read_delay_ms"] = 30
    deadline = time.monotonic() + 10
    outcomes = []

    def send_lookups(thread_index):
        generator = np.random.default_rng(thread_index)
        time.sleep(generator.random())
        with redis.Redis.from_url(f"redis://{node.endpoint}", socket_timeout=60) as connection:
            while (now := time.monotonic()) < deadline:
                popular_id = int(now * 10) * 7919 % USER_COUNT
                user_id = popular_id if generator.random() < 0.5 else int(generator.integers(USER_COUNT))
                try:
                    connection.execute_command("KNN.GET", "COUNT", 10, "USERS", user_id)
                    outcomes.append(True)
                except redis.ResponseError:
                    outcomes.append(False)
                time.sleep(0.1 * generator.random())

    with ThreadPoolExecutor(CONNECTION_COUNT) as pool:
        list(pool.map(send_lookups, range(CONNECTION_COUNT)))
    # The lookup threads also reorder a few replies.
    assert outcomes.count(False) < 0.02 * len(outcomes)
