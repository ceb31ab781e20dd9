"""A node at its limits on connections and buffers."""

import contextlib
import json
import resource
import socket

import numpy as np
import pytest

from tests.server.http_client import connect_http
from tests.support.client import wait_until
from tests.support.write import Write

MAX_CONNECTION_COUNT = 10_000
MAX_EXCESS_CONNECTION_COUNT = 1_000
USER_COUNT = 10_000
MEMORY_LIMIT_BYTES = 2**30
BUFFER_LIMIT_BYTES = MEMORY_LIMIT_BYTES // 16


def open_connection(stack, endpoint):
    return stack.enter_context(socket.create_connection(endpoint.split(":"), timeout=120))


def test_health_checks_pass_at_the_connection_limit(start_cluster):
    _, max_file_count = resource.getrlimit(resource.RLIMIT_NOFILE)
    if max_file_count < 12_000:
        pytest.skip("needs 12,000 open files")
    resource.setrlimit(resource.RLIMIT_NOFILE, (max_file_count, max_file_count))
    cluster = start_cluster(node_count=1)
    endpoint = cluster.endpoints[0]
    with contextlib.ExitStack() as stack, connect_http(cluster) as early, connect_http(cluster) as late:
        early.get_json("/v1/status")
        for _ in range(MAX_CONNECTION_COUNT + MAX_EXCESS_CONNECTION_COUNT):
            open_connection(stack, endpoint)
        wait_until(lambda: early.get_metrics()["snapknn_connections"] == MAX_CONNECTION_COUNT, "the limit")
        for path in ("/healthz", "/livez", "/readyz", "/metrics"):
            assert late.send_request("GET", path).status == 200
        assert late.send_request("GET", "/v1/status").get_error().startswith("429 BUSY")
        assert early.post_json("/v1/lookup", users=[1])["lists"] == [None]


@pytest.mark.parametrize("is_http", [False, True], ids=["resp", "http"])
def test_unread_replies_stay_within_the_buffer_limit(start_cluster, is_http):
    cluster = start_cluster(node_count=1, k=100, flags=["--memory-limit", f"{MEMORY_LIMIT_BYTES}B"])
    client, node = cluster.connect(), cluster.list_processes("node")[0]
    ids, vectors = np.arange(USER_COUNT), np.random.default_rng(0).normal(size=(USER_COUNT, 8))
    client.send_write(Write(ids[:100], vectors[:100], user_ids=ids, user_vectors=vectors))
    client.take_snapshot()
    body = json.dumps({"users": ids.tolist(), "with_scores": True})
    headers = f"Host: localhost\r\nContent-Type: application/json\r\nContent-Length: {len(body)}"
    request = (
        f"POST /v1/lookup HTTP/1.1\r\n{headers}\r\n\r\n{body}"
        if is_http
        else f"KNN.GET WITHSCORES USERS {' '.join(map(str, ids))}\r\n"
    )
    with connect_http(cluster) as monitor:
        with contextlib.ExitStack() as stack:
            endpoint = node.http_endpoint if is_http else node.endpoint
            connections = [open_connection(stack, endpoint) for _ in range(20)]
            for connection in connections:
                connection.sendall(request.encode())
            starts = {connection.recv(12 if is_http else 4) for connection in connections}
            assert starts == ({b"HTTP/1.1 200", b"HTTP/1.1 429"} if is_http else {b"*2\r\n", b"-BUS"})
            assert monitor.get_metrics()["snapknn_buffered_bytes"] <= BUFFER_LIMIT_BYTES
            assert len(client.get_lists([1]).entries[0].ids) == 100
        wait_until(lambda: monitor.get_metrics()["snapknn_buffered_bytes"] == 0, "the buffers are freed")
