"""`verify` succeeds only for a snapshot that contains the writes acknowledged before it began."""

import snapknn
from tests.tools.rows import generate_vectors, get_error_output, run_command


def test_verify_waits_for_the_scheduled_snapshot(start_cluster):
    cluster = start_cluster(node_count=1, snapshot_interval_ms=3000)
    with snapknn.Client(cluster.endpoints) as client:
        client.wait_until_visible(client.upsert_items(range(100), generate_vectors(100)))
        client.upsert_users(range(20), generate_vectors(20))
    assert "20 of 20 users" in run_command(cluster, "verify").stdout


def test_verify_fails_if_no_snapshot_is_scheduled(empty_cluster, client):
    snapshot = client.take_snapshot().snapshot
    position = client.upsert_users(range(20), generate_vectors(20))
    assert f"to {position}, and no snapshot is scheduled" in get_error_output(empty_cluster, "verify")
    assert f"to {position} are in no snapshot yet" in run_command(empty_cluster, "status").stdout
    assert client.take_snapshot().snapshot == snapshot + 1
    assert "20 of 20 users" in run_command(empty_cluster, "verify").stdout
