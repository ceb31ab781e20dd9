"""The Python client between the end of an outage and its next survey, on the model of the client's tests."""

import importlib

from snapknn.routing import get_shard_index
from tests.known_issues.expected_failure import check_promise, expect_failure
from tests.support.cluster import REPOSITORY_DIRECTORY


@expect_failure("only the next survey shows that the outage has ended", is_deterministic=True)
def test_node_that_is_cut_off_gives_no_old_snapshot_after_an_outage(monkeypatch):
    monkeypatch.syspath_prepend(REPOSITORY_DIRECTORY / "clients/python/tests")
    monkeypatch.setattr("snapknn.outages._MIN_OUTAGE_LIFETIME", 600)
    model = importlib.import_module("test_readers")
    cluster = model.ModelCluster(4, "aaaa", snapshot=5, dimension=1)
    try:
        client = model.connect_reader(cluster.endpoints)
        cluster.has_metadata = False
        assert client.get_neighbors(0).snapshot == 5
        cluster.has_metadata = True
        cluster.connected_nodes -= {get_shard_index(0, 4)}
        cluster.publish_snapshot(6)
        snapshot = client.get_neighbors(0).snapshot
    finally:
        cluster.stop_servers()
    check_promise(snapshot == 6, f"the lookup read snapshot {snapshot} after snapshot 6 was published")
