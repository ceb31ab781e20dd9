"""The pages and the leases of KNN.EXPORT, and the tools that use them."""

import numpy as np
import pytest
import redis

import snapknn
from tests.support.client import call_with_retries, parse_record
from tests.tools.rows import generate_vectors, run_command

DIMENSION = 256
LIMIT_BYTES = 120_000_000
USERS, ITEMS = generate_vectors(2000, 1, DIMENSION), generate_vectors(60_000, 2, DIMENSION)


@pytest.fixture(scope="module")
def large_shards(start_module_cluster):
    """Each of the two shards has a quarter of the size of a node's memory."""
    flags = ["--memory-limit", f"{LIMIT_BYTES}B", "--shard-count", 2]
    cluster = start_module_cluster(node_count=2, dimension=DIMENSION, flags=flags)
    with snapknn.Client(cluster.endpoints) as client:
        client.upsert_items(range(len(ITEMS)), ITEMS)
        client.upsert_users(range(len(USERS)), USERS)
        client.take_snapshot()
    return cluster


def export_page(client, snapshot, *arguments):
    return parse_record(
        call_with_retries(lambda: client.execute("KNN.EXPORT", "SNAPSHOT", snapshot, *arguments))
    )


def publish_later_snapshots(client):
    """The cluster keeps two snapshots, and has dropped the others by the time that it publishes the next."""
    for _ in range(3):
        call_with_retries(client.take_snapshot)


def test_backup_of_large_shards_stays_within_the_memory_limit(large_shards, tmp_path):
    run_command(large_shards, "backup", "--directory", tmp_path)
    run_command(large_shards, "verify")
    peaks = [node.read_peak_resident_bytes() for node in large_shards.list_processes("node")]
    assert max(peaks) <= LIMIT_BYTES
    for kind, vectors in (("user", USERS), ("item", ITEMS)):
        ids = np.load(tmp_path / f"{kind}_ids.npy")
        assert np.array_equal(np.sort(ids), np.arange(len(vectors)))
        assert np.array_equal(np.load(tmp_path / f"{kind}_vectors.npy"), vectors[ids])


def test_any_node_continues_at_a_cursor(large_shards):
    clients = [large_shards.connect(0), large_shards.connect(1)]
    snapshot = clients[0].get_record()["snapshot"]
    pages = []
    for shard in (0, 1):
        cursor = 0
        while True:
            client = clients[len(pages) // 5 % 2]
            pages.append(export_page(client, snapshot, "SHARD", shard, "USERS", "ITEMS", "CURSOR", cursor))
            if (cursor := pages[-1]["next_cursor"]) == 0:
                break
    assert max(len(page["item_vectors"]) + len(page["user_vectors"]) for page in pages) < LIMIT_BYTES / 64
    for kind, vectors in (("user", USERS), ("item", ITEMS)):
        ids = np.frombuffer(b"".join(page[f"{kind}_ids"] for page in pages), "<u8")
        assert np.array_equal(np.sort(ids), np.arange(len(vectors)))
        assert b"".join(page[f"{kind}_vectors"] for page in pages) == vectors[ids].tobytes()


def test_reply_without_a_cursor_is_limited(large_shards):
    client = large_shards.connect()
    snapshot = client.get_record()["snapshot"]
    records = [export_page(client, snapshot, "SHARD", shard, "USERS") for shard in (0, 1)]
    assert sum(len(record["user_vectors"]) for record in records) == USERS.nbytes
    with pytest.raises(redis.ResponseError, match=r"^INVALID .*7500000 bytes.*CURSOR 0"):
        export_page(client, snapshot, "SHARD", 0, "ITEMS")


@pytest.mark.parametrize("command", ["verify", "backup", "failing export"])
def test_tool_releases_its_snapshot_but_not_another_pin(cluster, tmp_path, command):
    with snapknn.Client(cluster.endpoints) as writer:
        writer.upsert_items(range(100), generate_vectors(100))
        writer.upsert_users(range(10), generate_vectors(10, 1))
    client = cluster.connect()
    snapshot = client.take_snapshot()["snapshot"]
    if command == "failing export":
        (tmp_path / "file").touch()
        result = run_command(cluster, "export", "--directory", tmp_path / "file/export", check=False)
        assert "Not a directory" in result.stderr
    else:
        run_command(cluster, command, *(["--directory", tmp_path] if command == "backup" else []))
    publish_later_snapshots(client)
    with pytest.raises(redis.ResponseError, match=r"^GONE"):
        export_page(client, snapshot, "SHARD", 0, "ITEMS")

    # This call has no lease, so it keeps its snapshot for 10 minutes.
    snapshot = client.take_snapshot()["snapshot"]
    export_page(client, snapshot, "OFFSETS")
    run_command(cluster, "verify")
    publish_later_snapshots(client)
    assert export_page(client, snapshot, "SHARD", 0, "ITEMS")["next_cursor"] == 0
