"""The JSON API on a real cluster. Lists are compared with brute force, scores bit for bit."""

import gzip
import re
import socket

import jsonschema
import numpy as np
import pytest

from tests.server.http_client import connect_http
from tests.support.client import wait_until
from tests.support.oracle import METRICS, compute_scores
from tests.support.write import MAX_ID

ONES = [1] * 8


def build_rows(ids, vectors, **fields):
    rows = np.asarray(vectors, np.float32).tolist()
    return [{"id": row_id, "vector": row, **fields} for row_id, row in zip(ids, rows, strict=True)]


def get_item_ids(client, user_id):
    """Takes a snapshot and returns the user's list in it."""
    client.post_json("/v1/snapshots")
    return client.post_json("/v1/lookup", users=[user_id])["lists"][0]["items"]


@pytest.fixture
def client(cluster):
    with connect_http(cluster) as client:
        yield client


@pytest.fixture(scope="module")
def empty_cluster(start_module_cluster):
    return start_module_cluster(node_count=1, metric="cosine")


@pytest.fixture
def empty_client(empty_cluster):
    with connect_http(empty_cluster) as client:
        yield client


@pytest.mark.parametrize("metric", METRICS)
def test_lists_are_canonical_on_hard_vectors(start_cluster, metric):
    cluster = start_cluster(metric=metric)
    generator = np.random.default_rng(1)
    normal = generator.normal(size=(600, 8))
    uneven = normal * 10.0 ** generator.integers(-18, 18, (600, 1))
    duplicates = np.repeat(normal[:30], 20, axis=0)
    with connect_http(cluster, 0) as writer, connect_http(cluster, 2) as reader:
        for vectors in (1e6 + normal, uneven, duplicates, normal * 1e-42 + 1e-44):
            users = vectors[::20]
            writer.post_json("/v1/write", items=build_rows(range(600), vectors))
            # The same vectors in one batch, and the first also in a batch of its own.
            writer.post_json("/v1/write", users=build_rows(range(30), users))
            writer.post_json("/v1/write", users=build_rows([30], users[:1]))
            snapshot = writer.post_json("/v1/snapshots")["snapshot"]
            reply = reader.post_json("/v1/lookup", users=list(range(31)), with_scores=True)
            assert reply["snapshot"] == snapshot
            for user, entry in zip([*users, users[0]], reply["lists"], strict=True):
                scores = compute_scores(metric, user, vectors)
                best = np.argsort(scores if metric == "l2" else -scores, kind="stable")[: cluster.k]
                assert entry["items"] == [str(item_id) for item_id in best]
                assert entry["scores"] == scores[best].tolist()


def test_short_lists_absent_users_and_large_ids(client):
    client.post_json("/v1/write", users=build_rows([MAX_ID], [ONES]))
    assert get_item_ids(client, MAX_ID) == []
    client.post_json("/v1/write", items=build_rows([2**53 + 1, str(MAX_ID), 0], [ONES] * 3))
    assert get_item_ids(client, str(MAX_ID)) == ["0", str(2**53 + 1), str(MAX_ID)]
    reply = client.post_json("/v1/lookup", users=[7, MAX_ID], count=1)
    assert reply["lists"] == [None, {"user": str(MAX_ID), "items": ["0"]}]
    assert client.get_json(f"/v1/users/{MAX_ID}")["id"] == str(MAX_ID)
    client.post_json("/v1/write", delete_users=[str(MAX_ID)])
    snapshot = client.post_json("/v1/snapshots")["snapshot"]
    assert client.post_json("/v1/lookup", users=[MAX_ID], min_snapshot=snapshot)["lists"] == [None]
    assert client.post_json("/v1/lookup", users=[MAX_ID], snapshot=snapshot - 1)["lists"] != [None]


def test_repeated_inserts_and_expiries(client):
    client.post_json("/v1/write", users=build_rows([0], [ONES]), items=build_rows([1, 2], [ONES] * 2))
    client.post_json("/v1/write", items=build_rows([1], [ONES]))
    client.post_json("/v1/write", expire=[1, 2])
    client.post_json("/v1/write", items=build_rows([2], [[0.1] * 8], expire_time_ms=2000))
    client.post_json("/v1/snapshots", time_ms=1999)
    assert client.post_json("/v1/lookup", users=[0])["lists"][0]["items"] == ["2"]
    item = client.get_json("/v1/items/2")
    assert (item["vector"], item["expire_time_ms"]) == ([float(np.float32(0.1))] * 8, 2000)
    assert client.send_request("GET", "/v1/items/1").get_error().startswith("404 ABSENT")
    assert client.post_json("/v1/snapshots", time_ms=2000)["item_count"] == 0


def test_item_stays_expired_on_a_node_that_was_down(start_cluster):
    cluster = start_cluster(node_count=4)
    with connect_http(cluster) as client:
        client.post_json("/v1/write", users=build_rows([0], [ONES]), items=build_rows([1, 2], [ONES] * 2))
        assert get_item_ids(client, 0) == ["1", "2"]
        cluster.kill([cluster.list_processes("node")[3]])
        body = {"request": "token", "expire": [1]}
        wait_until(lambda: client.send_request("POST", "/v1/write", body).status == 200, "the write")
        client.post_json("/v1/snapshots", timeout_ms=0)
    cluster.start()
    cluster.wait_until_healthy()
    with connect_http(cluster, 3) as client:
        assert client.post_json("/v1/lookup", users=[0])["lists"][0]["items"] == ["2"]


def test_tokens_positions_and_snapshot_errors(client):
    write = {"request": "token", "items": build_rows([1], [ONES])}
    position = client.post_json("/v1/write", **write)["position"]
    assert client.post_json("/v1/write", **write)["position"] == position
    assert client.send_request("POST", "/v1/write", {"request": "token", "expire": [1]}).status == 400
    records = [client.post_json("/v1/snapshots") for _ in range(12)]
    assert client.get_json(f"/v1/positions/{position}") == client.get_json("/v1/snapshots/1") == records[0]
    assert client.get_json("/v1/snapshots/latest") == client.get_json("/v1/status")["snapshot"] == records[-1]
    gone = client.send_request("POST", "/v1/lookup", {"users": [1], "snapshot": 1})
    assert gone.get_error().startswith("410 GONE")
    early = client.send_request("POST", "/v1/lookup", {"users": [1], "min_snapshot": 99})
    assert early.get_error().startswith("503 TRYAGAIN")
    assert early.headers["Retry-After"] == "1"


@pytest.mark.parametrize(
    ("row", "expected"),
    [
        ({"id": 42, "vector": [1e39, *ONES[1:]]}, ["row 1", "42", "float32"]),
        ({"id": 42, "vector": [float("nan"), *ONES[1:]]}, ["row 1", "42", "NaN"]),
        ({"id": 42, "vector": [*ONES[1:], -float("inf")]}, ["row 1", "42", "Infinity"]),
        ({"id": 42, "vector": [None, *ONES[1:]]}, ["row 1", "42", "null"]),
        ({"id": 42, "vector": [0] * 8}, ["row 1", "42", "zero"]),
        ({"id": 42, "vector": ONES[1:]}, ["row 1", "42", "7", "8"]),
        ({"id": -1, "vector": ONES}, ["row 1", "-1"]),
        ({"id": 2**64, "vector": ONES}, ["row 1", str(MAX_ID)]),
        ({"id": 1e17, "vector": ONES}, ["row 1", "integer"]),
        ({"id": 41, "vector": ONES}, ["41"]),
        ({"id": 42, "vector": {"0": 1}}, ["row 1", "42", "is an object"]),
        ({"id": 42, "vector": ONES, "expire_time_ms": 1.9e12 + 0.5}, ["row 1", "42", "whole number"]),
        ({"id": 42, "vector": ONES, "x" + "é" * 64: 1}, ["row 1", "field"]),
    ],
)
def test_invalid_row_is_named_and_nothing_is_applied(empty_client, row, expected):
    body = {"items": [{"id": 41, "vector": ONES}, row]}
    error = empty_client.send_request("POST", "/v1/write", body).get_error()
    assert error.startswith("400 INVALID")
    assert all(text in error for text in expected), error
    assert empty_client.post_json("/v1/snapshots")["item_count"] == 0


@pytest.mark.parametrize(
    ("path", "body", "expected"),
    [
        ("/v1/lookup", b"{", "400 INVALID the body is not JSON"),
        ("/v1/lookup", b"[" * 100_000, "400 INVALID the body must be an object"),
        ("/v1/lookup", [], "400 INVALID the body must be an object"),
        ("/v1/lookup", {"users": []}, "400 INVALID users"),
        ("/v1/lookup", {"users": [1], "count": 6}, "400 INVALID count is '6'"),
        ("/v1/lookup", {"users": [1] * 10_001}, "400 INVALID USERS has 10001"),
        ("/v1/lookup", {"users": [1], "snapshot": 0, "min_snapshot": 0}, "400 INVALID min_snapshot"),
        ("/v1/lookup?count=1", {"users": [1]}, "400 INVALID this path takes no query"),
        ("/v1/missing", {}, "404 INVALID the path '/v1/missing'"),
        ("/v1/status", {}, "404 INVALID the method is POST"),
        (
            "/v1/write",
            b'{"expire": [1], "e\\u0078pire": []}',
            "400 INVALID the body has the field 'expire' twice",
        ),
        (
            "/v1/write",
            b'{"users": [{"id": 1, "id": 2}]}',
            "400 INVALID users row 0: the value has the field 'id' twice",
        ),
        ("/v1/write", b'{"expire": [1]}\n{"expire": [2]}', "400 INVALID the body is not JSON: more text"),
        (
            "/v1/write",
            b'{"expire": [1,]}',
            "400 INVALID the body is not JSON: there is a syntax error near byte 14",
        ),
        ("/v1/write", b'{"expire": [1 2]}', "400 INVALID the body is not JSON: there is a syntax error"),
        (
            "/v1/write",
            gzip.compress(b"{}", mtime=0),
            "400 INVALID the body is not JSON: it is compressed with gzip",
        ),
        ("/v1/write", {"exclude": [{"user": 1}]}, "400 INVALID exclude row 0: the value has no field 'item'"),
        ("/v1/search", {"user": 1, "item": 1}, "400 INVALID the body has 2 of vector, user and item"),
        ("/v1/search", {"vector": [0] * 8}, "400 INVALID VECTOR: a zero vector"),
    ],
    ids=lambda value: value if isinstance(value, str) else "",
)
def test_bad_request(empty_client, path, body, expected):
    assert empty_client.send_request("POST", path, body).get_error().startswith(expected)


def test_chunked_body_with_a_byte_order_mark(empty_client):
    chunks = [b"\xef\xbb\xbf", b'{"users"', b" " * 200_000, b": [1]}"]
    assert empty_client.send_request("POST", "/v1/lookup", iter(chunks)).parse_json()["lists"] == [None]


def test_oversized_bodies_are_refused(empty_client):
    declared = empty_client.send_request("POST", "/v1/write", headers={"Content-Length": str(2**40)})
    assert declared.get_error().startswith(f"413 INVALID the body has {2**40} bytes")
    chunked = empty_client.send_request("POST", "/v1/write", iter([b" " * 2**20] * 65))
    assert chunked.get_error().startswith("413 INVALID")


@pytest.mark.parametrize("number", ["01", "1.", ".5", "+1", "-", "1e", "0x1", "1.e1"])
def test_malformed_json_number_is_refused(empty_client, number):
    body = f'{{"vector": [1, 1, 1, 1, 1, 1, 1, {number}]}}'.encode()
    assert (
        empty_client.send_request("POST", "/v1/search", body).get_error().startswith("400 INVALID vector[7]")
    )


@pytest.mark.parametrize("text", [b'"\xff"', b'"\\ud800"', b'"\\x"', b'"\n"', b'"a\\"', b'"a" "b"'])
def test_malformed_json_string_is_refused(empty_client, text):
    error = empty_client.send_request("POST", "/v1/write", b'{"request": %s}' % text).get_error()
    assert error.startswith("400 INVALID the body is not JSON")


def test_http_1_0_client_is_told_that_the_connection_stays_open(empty_client):
    address = (empty_client.connection.host, empty_client.connection.port)
    with socket.create_connection(address, timeout=120) as connection, connection.makefile("rb") as stream:
        request = b"GET /healthz HTTP/1.0\r\nHost: localhost\r\n"
        connection.sendall(request + b"Connection: keep-alive\r\n\r\n" + request + b"\r\n")
        assert re.findall(rb"Connection: (\S+)", stream.read()) == [b"keep-alive", b"close"]


def test_redis_client_on_the_http_port_gets_an_error(empty_client):
    with socket.create_connection((empty_client.connection.host, empty_client.connection.port)) as connection:
        connection.sendall(b"*1\r\n$4\r\nPING\r\n\r\n")
        assert connection.recv(100).startswith(b"HTTP/1.1 400")


def test_requests_and_replies_follow_the_openapi_file(client):
    document = client.get_json("/openapi.json")

    def validate_json(value, content):
        jsonschema.validate(
            value, content["application/json"]["schema"] | {"components": document["components"]}
        )

    items = build_rows([1, str(MAX_ID)], [ONES, ONES], expire_time_ms=-1)
    bodies = {
        "/v1/write": {
            "request": "token",
            "items": items,
            "users": build_rows([1], [ONES]),
            "expire": [2],
            "update_items": build_rows([3], [ONES]),
            "exclude": [{"user": 1, "item": "4"}],
            "source": {"name": "1", "expected_offset": 0, "next_offset": 1},
        },
        "/v1/snapshots": {"timeout_ms": 0},
        "/v1/lookup": {"users": [1, "2"], "count": 2, "with_scores": True},
        "/v1/search": {"vector": ONES, "with_scores": True, "after": {"score": 0, "id": 1}, "exclude": [5]},
        "/v1/settings": {"snapshot_interval_ms": 0},
    }
    # The write and the snapshot come first, so that ID 1, snapshot 1 and position 1 exist.
    for path in dict.fromkeys([*bodies, *document["paths"]]):
        ((method, operation),) = document["paths"][path].items()
        if method == "post":
            validate_json(bodies[path], operation["requestBody"]["content"])
        response = client.send_request(method.upper(), re.sub(r"\{\w+}", "1", path), bodies.get(path))
        content = operation["responses"][str(response.status)]["content"]
        assert response.headers.get_content_type() in content, path
        if "application/json" in content:
            validate_json(response.parse_json(), content)
    error = client.send_request("GET", "/v1/items/2").parse_json()
    validate_json(error, document["components"]["responses"]["Error"]["content"])
