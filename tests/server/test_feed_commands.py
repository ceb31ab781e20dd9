"""The wire forms of the feed commands. tests/integration checks their results against a model."""

import urllib.parse

import numpy as np
import pytest
import redis

from tests.server.http_client import connect_http
from tests.support.client import parse_record, wait_until
from tests.support.write import pack_ids


@pytest.fixture
def feed_cluster(start_cluster):
    """In snapshot 1, item i is at (i, 0) for i from 1 to 3, and users 7 and 8 are at the origin."""
    cluster = start_cluster(dimension=2, k=2)
    with connect_http(cluster) as client:
        items = [{"id": item_id, "vector": [item_id, 0]} for item_id in (1, 2, 3)]
        client.post_json(
            "/v1/write", items=items, users=[{"id": user_id, "vector": [0, 0]} for user_id in (7, 8)]
        )
        client.post_json("/v1/snapshots")
    return cluster


def test_search_over_http_and_as_text(feed_cluster):
    with connect_http(feed_cluster, 1) as client:
        page = client.post_json("/v1/search", vector=[2, 0], with_scores=True)
        assert (page["snapshot"], page["list"]) == (1, {"items": ["2", "1"], "scores": [0, 1]})
        after = {"score": 1, "id": "1"}
        assert client.post_json("/v1/search", vector=[2, 0], after=after)["list"] == {"items": ["3"]}
        assert client.post_json("/v1/search", user=7, exclude=[2], count=9)["list"] == {"items": ["1", "3"]}
        assert client.post_json("/v1/search", item=3, min_snapshot=1)["list"] == {"items": ["2", "1"]}
        assert client.post_json("/v1/search", item=7)["list"] is None
        assert client.get_metrics()["snapknn_searches_total"] == 5
    command = "KNN.SEARCH FORMAT TEXT WITHSCORES EXCLUDE 2,9 VECTOR 2.5,0"
    assert feed_cluster.connect().execute(*command.split()) == [1, [[b"3", b"1"], [b"0.25", b"2.25"]]]


def test_exclusions_give_changes_and_lists_of_different_lengths(feed_cluster):
    with connect_http(feed_cluster) as http_client:
        http_client.post_json("/v1/write", exclude=[{"user": 7, "item": 3}, {"item": "1", "user": "7"}])
        http_client.post_json("/v1/snapshots")
        shard = http_client.get_json("/v1/users/7")["shard"]
        assert http_client.get_json(f"/v1/changes/2/{shard}") == {"snapshot": 2, "users": ["7"]}
        assert http_client.send_request("GET", f"/v1/changes/3/{shard}").status == 503
    client = feed_cluster.connect(1)
    assert client.execute("KNN.CHANGES", "SNAPSHOT", 2, "SHARD", shard, "FORMAT", "TEXT") == [2, [b"7"]]
    packed = [b"\1\0\1", pack_ids([2, 1, 2]), np.array([1, 2], "<u4").tobytes()]
    assert client.execute("KNN.GET", "FORMAT", "PACKED", "USERS", 7, 9, 8) == [2, packed]
    record = parse_record(client.execute("KNN.EXPORT", "SNAPSHOT", 2, "SHARD", shard, "USERS"))
    assert (record["excluded_user_ids"], record["excluded_item_ids"]) == (pack_ids([7, 7]), pack_ids([3, 1]))


def test_item_update_with_a_source_applies_once(feed_cluster):
    name = "clips/é 0"
    source = {"name": name, "expected_offset": 0, "next_offset": 5}
    write = {"update_items": [{"id": 3, "vector": [0, 0]}, {"id": 4, "vector": [0, 0]}], "source": source}
    with connect_http(feed_cluster) as client:
        client.post_json("/v1/write", **write)
        conflict = client.send_request("POST", "/v1/write", write)
        assert (conflict.status, conflict.parse_json()["error"]["stored_offset"]) == (409, 5)
        assert client.get_json(f"/v1/offsets/{urllib.parse.quote(name, safe='')}") == {"offset": 5}
        assert client.send_request("GET", "/v1/offsets/50%").status == 400
        client.post_json("/v1/snapshots")
        assert client.post_json("/v1/lookup", users=[7])["lists"][0]["items"] == ["3", "1"]
    exports = [["KNN.EXPORT", "SNAPSHOT", snapshot, "OFFSETS"] for snapshot in (1, 2)]
    assert feed_cluster.connect().execute_pipeline(exports) == [[], [name.encode(), 5]]


def test_settings_start_a_schedule(feed_cluster):
    with connect_http(feed_cluster) as client:
        client.post_json("/v1/settings", snapshot_interval_ms=200)
        wait_until(
            lambda: client.get_json("/v1/snapshots/latest")["snapshot"] >= 3, "snapshots are published"
        )


def test_invalid_arguments_are_named(feed_cluster):
    client = feed_cluster.connect()
    for command, expected in [
        (["KNN.SEARCH", "COUNT", 1], "0 of VECTOR, USER and ITEM"),
        (["KNN.SEARCH", "COUNT", 1001, "USER", 7], "COUNT is '1001'"),
        (["KNN.SEARCH", "VECTOR", bytes(12)], "12 bytes"),
        (["KNN.SEARCH", "VECTOR", np.float32([0, np.nan]).tobytes()], "NaN"),
        (["KNN.SEARCH", "AFTER", "nan", 1, "USER", 7], "AFTER score is 'nan'"),
        (["KNN.SEARCH", "EXCLUDE", bytes(9), "USER", 7], "9 bytes"),
        (["KNN.SEARCH", "EXCLUDE", bytes(8 * 100_001), "USER", 7], "100001 IDs"),
        (["KNN.CHANGES", "SNAPSHOT", 1, "SHARD", 99_999], "99999"),
        (["KNN.OFFSET", "x" * 129], "129 bytes"),
        (["KNN.EXPORT", "SNAPSHOT", 1, "LEASE", "x" * 129], "129 bytes"),
        (["KNN.EXPORT", "SNAPSHOT", 1, "LEASE", "x", "RELEASE", "OFFSETS"], "after RELEASE"),
        (["KNN.EXPORT", "SNAPSHOT", 1, "SHARD", 0, "CURSOR", 2**32], "CURSOR is '4294967296'"),
        (["KNN.ADMIN", "SET", "K", 1], "SNAPSHOT-INTERVAL"),
        (["KNN.SNAPSHOT", "TIME", 1, "KEEPTIME"], "exclude each other"),
    ]:
        with pytest.raises(redis.ResponseError, match=f"^INVALID .*{expected}"):
            client.execute(*command)
