"""Connections, refused requests and replies stay within --memory-limit."""

import contextlib
import resource
import socket
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest

from tests.regression.test_round_memory import LimitedCluster
from tests.server.http_client import connect_http
from tests.server.test_access_control import create_tls_context, read_password
from tests.support.client import wait_until
from tests.support.processes import LONG_FAILURE_TIMEOUT

LIMIT_BYTES = 100 * 10**6


@pytest.fixture(autouse=True)
def _raise_open_file_limit():
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))


def start_cluster_with_lists(start_cluster, limit_bytes, node_count=1):
    cluster = LimitedCluster(start_cluster, limit_bytes, dimension=8, node_count=node_count)
    cluster.write_vectors("item", cluster.draw_vectors(100))
    cluster.write_vectors("user", cluster.draw_vectors(1000))
    cluster.take_snapshot()
    return cluster


def open_connection(endpoint):
    return socket.create_connection(endpoint.split(":"), timeout=120)


def format_lookup(user_count):
    return f"KNN.GET COUNT 1 FORMAT PACKED USERS {' '.join(map(str, range(user_count)))}\r\n".encode()


def read_packed_reply(stream):
    """Returns the reply's IDs, or the code of its error."""
    line = stream.readline()
    if line.startswith(b"-"):
        return line.split()[0]
    assert (line, stream.readline(), stream.readline()) == (b"*2\r\n", b":1\r\n", b"*2\r\n")
    return [stream.read(int(stream.readline()[1:]) + 2) for _ in range(2)][1]


@pytest.mark.parametrize("has_password", [False, True])
@pytest.mark.parametrize("connection_count", [1200, pytest.param(2000, marks=pytest.mark.slow)])
def test_idle_tls_connections(start_cluster, has_password, connection_count):
    cluster = start_cluster(node_count=1, flags=["--secure", "--memory-limit", f"{LIMIT_BYTES}B"])
    context = create_tls_context(cluster)
    headers = {"Authorization": f"Bearer {read_password(cluster, 'read')}"}
    with contextlib.ExitStack() as stack:

        def connect_client(headers):
            return stack.enter_context(connect_http(cluster, tls_context=context, headers=headers))

        early_client = connect_client(headers)
        early_client.get_json("/openapi.json")
        for _ in range(connection_count):
            assert (
                connect_client(headers if has_password else {}).send_request("GET", "/healthz").status == 200
            )
        early_client.get_json("/openapi.json")
        response = connect_client(headers).send_request("GET", "/openapi.json")
        assert response.status == (429 if has_password else 200)
    assert cluster.list_processes("node")[0].read_peak_resident_bytes() <= LIMIT_BYTES


@pytest.mark.parametrize(("path", "field"), [("/v1/lookup", b"users"), ("/v1/search", b"exclude")])
def test_json_with_too_many_ids(start_cluster, path, field):
    cluster = LimitedCluster(start_cluster, LIMIT_BYTES, node_count=1)
    with connect_http(cluster.cluster) as client:
        error = client.send_request("POST", path, b'{"%s":[%s1]}' % (field, b"1," * 5_999_999)).get_error()
    assert error.startswith("400 INVALID")
    assert "has 6000000 IDs" in error
    cluster.check_peak_memory()


def test_largest_lookup_as_text(start_cluster):
    cluster = start_cluster(
        node_count=1, k=200, flags=["--memory-limit", f"{LIMIT_BYTES}B", *LONG_FAILURE_TIMEOUT]
    )
    item_ids = [str(10**19 + index) for index in range(cluster.k)]
    with connect_http(cluster) as client:
        items = [{"id": item_id, "vector": [1] * 8} for item_id in item_ids]
        client.post_json("/v1/write", items=items, users=[{"id": 1, "vector": [1] * 8}])
        client.post_json("/v1/snapshots")
        lists = client.post_json("/v1/lookup", users=[1] * 10_000)["lists"]
    assert lists == [{"user": "1", "items": item_ids}] * 10_000
    entry = b"*200\r\n" + "".join(f"$20\r\n{item_id}\r\n" for item_id in item_ids).encode()
    with open_connection(cluster.endpoints[0]) as connection, connection.makefile("rb") as stream:
        connection.sendall(b"KNN.GET FORMAT TEXT USERS" + b" 1" * 10_000 + b"\r\nQUIT\r\n")
        is_reply_correct = stream.read() == b"*2\r\n:1\r\n*10000\r\n" + entry * 10_000 + b"+OK\r\n"
    assert is_reply_correct
    assert cluster.list_processes("node")[0].read_peak_resident_bytes() <= 0.8 * LIMIT_BYTES


def test_pipelined_lookups(start_cluster):
    """docs/internals/limits.md gives requests and replies 1/16 of the limit. This allows twice that."""
    cluster = start_cluster_with_lists(start_cluster, 10**9, node_count=4)
    node = cluster.cluster.list_processes("node")[0]
    initial_bytes = node.read_peak_resident_bytes()

    def run_pipeline(_):
        with open_connection(node.endpoint) as connection, connection.makefile("rb") as stream:
            threading.Thread(target=connection.sendall, args=(format_lookup(250) * 1000,)).start()
            return {read_packed_reply(stream) for _ in range(1000)}

    with ThreadPoolExecutor(32) as pool:
        (ids,) = set().union(*pool.map(run_pipeline, range(32)))
    assert len(ids) == 250 * 8 + 2
    assert node.read_peak_resident_bytes() - initial_bytes <= cluster.limit_bytes / 8


def test_many_unread_pipelines_wait_instead_of_getting_busy(start_cluster):
    cluster = start_cluster_with_lists(start_cluster, 200 * 10**6)
    pipeline = f"KNN.GET USERS {' '.join(map(str, range(20)))}\r\n".encode() * 100 + b"QUIT\r\n"
    with contextlib.ExitStack() as stack:
        connections = [stack.enter_context(open_connection(cluster.cluster.endpoints[0])) for _ in range(80)]
        for connection in connections:
            connection.sendall(pipeline)
            connection.recv(1, socket.MSG_PEEK)
        for connection in connections:
            with connection.makefile("rb") as stream:
                assert stream.read().count(b"*20\r\n") == 100


@pytest.mark.parametrize(("limit_bytes", "is_buffered"), [(500 * 10**6, True), (LIMIT_BYTES, False)])
def test_pipeline_of_the_documented_size_before_any_read(start_cluster, limit_bytes, is_buffered):
    cluster = start_cluster_with_lists(start_cluster, limit_bytes)
    request = format_lookup(1000)
    request_count = (64 << 20) // len(request)
    with open_connection(cluster.cluster.endpoints[0]) as connection, connection.makefile("rb") as stream:
        connection.sendall(request * request_count)
        replies = {read_packed_reply(stream) for _ in range(request_count)}
        connection.sendall(request)
        assert replies - {read_packed_reply(stream)} == (set() if is_buffered else {b"-BUSY"})
    cluster.check_peak_memory()


def test_unread_input_in_the_kernel(start_cluster):
    """A cgroup counts these buffers beside the resident set."""
    cluster = start_cluster_with_lists(start_cluster, LIMIT_BYTES)
    endpoint = cluster.cluster.endpoints[0]
    position = cluster.client.execute("KNN.WRITE", "EXPIRE", np.uint64(1).tobytes())
    pipeline = b"KNN.INFO POSITION %d TIMEOUT 0\r\n" % position + b"PING\r\n" * 30_000

    def measure_unread_bytes():
        with Path("/proc/net/tcp").open() as table:
            rows = [line.split() for line in table][1:]
        port_suffix = f":{int(endpoint.split(':')[1]):04X}"
        return sum(int(row[4].split(":")[1], 16) for row in rows if row[1].endswith(port_suffix))

    with contextlib.ExitStack() as stack:
        for _ in range(600):
            connection = stack.enter_context(open_connection(endpoint))
            with contextlib.suppress(OSError):  # The node may reset the connection.
                connection.sendall(b"PING\r\n" + pipeline[:100])
                connection.recv(100)
                connection.sendall(pipeline[100:])
        wait_until(lambda: measure_unread_bytes() < 0.3 * LIMIT_BYTES, "the kernel's buffers shrink", 30)
        assert cluster.client.execute("PING")
    cluster.check_peak_memory()


@pytest.mark.parametrize("is_http", [False, True], ids=["resp", "http"])
def test_connections_that_close_during_a_wait_are_released(start_cluster, is_http):
    cluster = start_cluster(node_count=1, flags=LONG_FAILURE_TIMEOUT)
    (node,) = cluster.list_processes("node")
    with connect_http(cluster) as client:
        position = client.post_json("/v1/write", expire=[1])["position"]
        request = (
            f"GET /v1/positions/{position} HTTP/1.1\r\nHost: localhost\r\n\r\n"
            if is_http
            else f"KNN.INFO POSITION {position} TIMEOUT 0\r\nPING\r\n"
        )
        with contextlib.ExitStack() as stack:
            for _ in range(100):
                connection = stack.enter_context(
                    open_connection(node.http_endpoint if is_http else node.endpoint)
                )
                connection.sendall(request.encode())
            wait_until(lambda: client.get_metrics()["snapknn_connections"] > 100, "the connections are open")
        wait_until(
            lambda: client.get_metrics()["snapknn_connections"] == 1, "the connections are released", 30
        )
