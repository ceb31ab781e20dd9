"""Concurrent requests of the largest size stay within --memory-limit, from receipt to snapshot."""

import contextlib
import json
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import numpy as np
import pytest

from tests.known_issues.loads import TopicGenerator
from tests.regression.test_round_memory import LimitedCluster
from tests.server.http_client import connect_http
from tests.support.client import call_with_retries, parse_record, wait_until
from tests.support.write import Write

LIMIT_BYTES = 200 * 10**6
MAX_REQUEST_BYTES = LIMIT_BYTES // 8
DIMENSION = 512
# Without users, each item's codes are on one node. This many take about 80% of a node's capacity.
ITEMS_PER_NODE = 125_000


def start_loaded_cluster(start_cluster, node_count):
    cluster = LimitedCluster(start_cluster, LIMIT_BYTES, dimension=DIMENSION, node_count=node_count)
    vectors = cluster.draw_vectors(ITEMS_PER_NODE)
    for index in range(max(1, node_count - 1)):
        cluster.write_vectors("item", vectors + index, index * ITEMS_PER_NODE)
    return cluster, cluster.take_snapshot()["item_count"]


def start_cluster_with_topics(start_cluster, node_count, dimension, item_count, user_count):
    cluster = LimitedCluster(start_cluster, LIMIT_BYTES, dimension=dimension, node_count=node_count)
    generator = TopicGenerator(dimension)
    cluster.write_vectors("item", generator.generate_vectors(item_count))
    cluster.write_vectors("user", generator.generate_vectors(user_count))
    return cluster, cluster.take_snapshot()["item_count"]


def read_item_vector(cluster, item_id):
    return parse_record(call_with_retries(lambda: cluster.client.execute("KNN.ITEM", item_id)))["vector"]


@pytest.mark.parametrize(
    ("node_count", "start_with_rows"),
    [
        pytest.param(3, start_loaded_cluster, id="3_nodes"),
        pytest.param(
            12,
            partial(start_cluster_with_topics, dimension=DIMENSION, item_count=330_000, user_count=2000),
            id="12_nodes",
            marks=pytest.mark.slow,
        ),
    ],
)
def test_every_node_receives_a_largest_request(start_cluster, node_count, start_with_rows):
    cluster, item_count = start_with_rows(start_cluster, node_count)
    vectors = cluster.draw_vectors(MAX_REQUEST_BYTES // (8 + 4 * DIMENSION))

    def send_requests(index):
        client, first_id = cluster.cluster.connect(index), (index + 1) * 10**7
        insertion = Write(first_id + np.arange(len(vectors)), vectors)
        call_with_retries(lambda: client.send_write(insertion, f"insertion-{index}"))
        # The last ID of the removal is the first one of the insertion.
        removal = Write(expired_item_ids=first_id - np.arange(MAX_REQUEST_BYTES // 8)[::-1])
        call_with_retries(lambda: client.send_write(removal, f"removal-{index}"))

    with ThreadPoolExecutor(node_count) as pool:
        list(pool.map(send_requests, range(node_count)))
    assert cluster.take_snapshot()["item_count"] == item_count + node_count * (len(vectors) - 1)
    cluster.check_peak_memory()
    for row in range(1, len(vectors), 97):
        assert read_item_vector(cluster, 10**7 + row) == vectors[row].tobytes()


def format_json_items(row_count, dimension):
    items = [{"id": row, "vector": [row % 10] * dimension} for row in range(row_count)]
    return json.dumps({"items": items}, separators=(",", ":")).encode()


def try_post_write(cluster, body):
    # A refusal may precede the end of the body, and then closes the connection.
    with connect_http(cluster.cluster) as client, contextlib.suppress(ConnectionError):
        response = client.send_request("POST", "/v1/write", body)
        assert response.status in (200, 429), response.body
        return response.status == 200
    return False


@pytest.mark.parametrize("text_format", ["json", "decimal"])
@pytest.mark.parametrize(
    ("row_count", "start_with_rows"),
    [
        pytest.param(MAX_REQUEST_BYTES // (2 * DIMENSION + 30), start_loaded_cluster, id="long_rows"),
        pytest.param(
            155_000,
            partial(start_cluster_with_topics, dimension=64, item_count=380_000, user_count=100),
            id="short_rows",
            marks=pytest.mark.slow,
        ),
    ],
)
def test_text_of_one_digit_per_component(start_cluster, text_format, row_count, start_with_rows):
    cluster, _ = start_with_rows(start_cluster, node_count=1)
    dimension = cluster.cluster.dimension
    if text_format == "json":
        body = format_json_items(row_count, dimension)
        wait_until(lambda: try_post_write(cluster, body), "the write is accepted")
    else:
        ids = ",".join(map(str, range(row_count)))
        vectors = ",".join(",".join(str(row % 10) * dimension) for row in range(row_count))
        call_with_retries(
            lambda: cluster.client.execute("KNN.WRITE", "FORMAT", "TEXT", "ITEMS", ids, vectors)
        )
    cluster.take_snapshot()
    cluster.check_peak_memory()
    for row in range(0, row_count, 97):
        assert read_item_vector(cluster, row) == np.full(dimension, row % 10, "f4").tobytes()


@pytest.mark.slow
def test_json_rows_that_exceed_the_capacity(start_cluster):
    """The 555,000 items need 100 MB, and the capacity is 98 MB."""
    cluster, _ = start_cluster_with_topics(start_cluster, 1, dimension=64, item_count=400_000, user_count=100)
    assert not try_post_write(cluster, format_json_items(155_000, dimension=64))
    cluster.check_peak_memory()
