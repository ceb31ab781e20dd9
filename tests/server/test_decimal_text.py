"""Decimal numbers in KNN.WRITE and in JSON bodies."""

from decimal import Decimal

import numpy as np
import pytest
import redis

from tests.server.http_client import connect_http
from tests.support.client import parse_record
from tests.support.write import MAX_ID, pack_ids

DIMENSION = 1000


@pytest.fixture(scope="module")
def client(start_module_cluster):
    return start_module_cluster(node_count=1, dimension=2).connect()


def get_item(client, item_id):
    client.take_snapshot()
    reply = client.execute("KNN.ITEM", item_id)
    return reply and parse_record(reply)


@pytest.mark.parametrize(
    "command",
    [
        ["KNN.WRITE", "EXPIRE", "12345678"],
        ["KNN.WRITE", "DELUSERS", "1, 2, 34"],
        ["KNN.WRITE", "ITEMS", "87654321", bytes(8)],
        ["KNN.WRITE", "USERS", pack_ids([1]), "0.5,-0.5"],
        ["KNN.WRITE", "UPDATEITEMS", "87654321", bytes(8)],
        ["KNN.WRITE", "EXCLUDE", pack_ids([1]), "12345678"],
        ["KNN.SEARCH", "EXCLUDE", "12345678", "USER", 1],
        ["KNN.SEARCH", "VECTOR", "0.5,-0.5"],
    ],
)
def test_decimal_text_needs_a_format(client, command):
    with pytest.raises(redis.ResponseError, match=r"^INVALID .*FORMAT TEXT.*FORMAT BLOB"):
        client.execute(*command)


def test_format_decides_which_id_is_written(client):
    items = ["ITEMS", f"12345678,{MAX_ID}", "1,2, -0.5,1e3", "EXPIREAT", "-1,4000000000000"]
    client.execute("KNN.WRITE", *items, "FORMAT", "TEXT")
    item = get_item(client, MAX_ID)
    assert (item["vector"], item["expire_time_ms"]) == (np.float32([-0.5, 1000]).tobytes(), 4 * 10**12)
    client.execute("KNN.WRITE", "FORMAT", "BLOB", "EXPIRE", "12345678")
    assert get_item(client, 12345678)["expire_time_ms"] == -1
    client.execute("KNN.WRITE", "format", "text", "EXPIRE", "12345678")
    assert get_item(client, 12345678) is None


@pytest.mark.parametrize(
    ("ids", "vectors"),
    [("1,", "1,2"), ("1,-2", "1,2"), (f"1,{2**64}", "1,2"), ("1", "1,nan"), ("1", "1,1e39"), ("1", "1,0x10")],
)
def test_invalid_element_is_named(client, ids, vectors):
    with pytest.raises(redis.ResponseError, match=r"^INVALID ITEMS \w+ element 1"):
        client.execute("KNN.WRITE", "FORMAT", "TEXT", "ITEMS", ids, vectors)


def generate_hard_numbers():
    """Returns decimal texts, most of them at or next to the midpoint of two float32 values."""
    generator = np.random.default_rng(0)
    lower = (generator.normal(size=250) * 10.0 ** generator.integers(-44, 37, 250)).astype(np.float32)
    midpoints = (lower.astype(float) + np.nextafter(lower, np.float32(np.inf))) / 2
    texts = ["-0.0", "-0", "1e-400", "1" + "0" * 30, str(2**60 + 2**36 + 1), "3.4028235e38", "1E+2"]
    for value in midpoints.tolist():
        neighbors = np.nextafter(value, [-np.inf, np.inf]).tolist()
        texts += [repr(value), str(Decimal(value)), *map(repr, neighbors)]
    return texts[:DIMENSION]


def test_every_interface_stores_the_bits_that_numpy_does(start_cluster):
    cluster = start_cluster(node_count=1, dimension=DIMENSION)
    client, texts = cluster.connect(), generate_hard_numbers()
    client.execute("KNN.WRITE", "FORMAT", "TEXT", "ITEMS", 1, ",".join(texts))
    body = f'{{"items": [{{"id": 2, "vector": [{", ".join(texts)}], "expire_time_ms": 4.0e12}}]}}'
    with connect_http(cluster) as http_client:
        assert http_client.send_request("POST", "/v1/write", body.encode()).status == 200
    expected = np.array([float(text) for text in texts]).astype("<f4").tobytes()
    assert [get_item(client, item_id)["vector"] for item_id in (1, 2)] == [expected, expected]
    assert get_item(client, 2)["expire_time_ms"] == 4 * 10**12
