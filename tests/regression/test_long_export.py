"""A pinned snapshot stays exportable beyond the usual retention of records."""

import pytest

from tests.support.write import Write


@pytest.mark.slow
def test_export_outlasts_11000_snapshots(start_cluster):
    client = start_cluster(node_count=1, dimension=1, flags=["--failure-timeout", "20s"]).connect()
    client.send_write(Write([1], [[1]]))
    command = ["KNN.EXPORT", "SNAPSHOT", client.take_snapshot()["snapshot"], "SHARD", 0, "ITEMS"]
    expected_reply = client.execute(*command)
    for _ in range(11_100):
        client.take_snapshot()
        assert client.execute(*command) == expected_reply
