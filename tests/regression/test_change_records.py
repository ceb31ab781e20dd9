"""The disk space of KNN.CHANGES."""

import numpy as np

import snapknn
from tests.support.processes import LONG_FAILURE_TIMEOUT


def test_expiries_with_frequent_snapshots_do_not_fill_the_cluster(start_cluster):
    flags = ["--disk-limit", "10MB", *LONG_FAILURE_TIMEOUT]
    cluster = start_cluster(node_count=3, dimension=1, k=5, thread_count=1, flags=flags)
    with snapknn.Client(cluster.endpoints) as client:
        client.upsert_items(range(1000), np.arange(1000.0).reshape(-1, 1))
        user_ids = np.arange(100)
        while client.get_status().get("disk_capacity_used", 0) < 0.9:
            client.upsert_users(user_ids, -np.ones((len(user_ids), 1)))
            client.take_snapshot()
            user_ids += len(user_ids)
        for item_id in range(100):  # Each item is the nearest one of all users.
            client.expire_items([item_id])
            client.take_snapshot()
            assert "KNN.CHANGES" not in str(client.get_status()["problems"])
