"""A node that resumes after a pause runs no request that has waited in its sockets."""

import concurrent.futures
import contextlib
import json
import signal
import socket
import time

import psutil
import pytest

from tests.support.client import call_with_retries, wait_until
from tests.support.write import Write

PAUSE_S = 4
SILENCE_S = 52  # The limit is 45 s.


def encode_http_request(path, body):
    text = json.dumps(body)
    headers = f"Host: localhost\r\nContent-Type: application/json\r\nContent-Length: {len(text)}\r\n"
    return f"POST {path} HTTP/1.1\r\n{headers}\r\n{text}"


def open_connection(endpoint):
    host, port = endpoint.rsplit(":", 1)
    return socket.create_connection((host, int(port)), timeout=120)


def test_requests_with_a_long_silence_inside_a_line_are_refused(start_cluster):
    (node,) = start_cluster(node_count=1, dimension=1).list_processes("node")
    http_probe = "GET /livez HTTP/1.1\r\nHost: localhost\r\n\r\n"
    requests = [
        (node.endpoint, "PING\r\n", "KNN.WRITE FORMAT TEXT EXPIRE 1\r\n"),
        (node.endpoint, "PING\r\n", "*1\r\n$9\r\nKNN.WRITE\r\n"),
        (node.http_endpoint, http_probe, encode_http_request("/v1/write", {"expire": [2]})),
    ]
    with contextlib.ExitStack() as stack:
        connections = [stack.enter_context(open_connection(endpoint)) for endpoint, *_ in requests]
        for connection, (_, probe, request) in zip(connections, requests, strict=True):
            connection.sendall(probe.encode())
            assert connection.recv(4096)  # The connection has left the listen backlog.
            connection.sendall(request[:8].encode())
        time.sleep(SILENCE_S)
        for connection, (_, _, request) in zip(connections, requests, strict=True):
            connection.sendall(request[8:].encode())
        replies = [connection.recv(4096).split(b" ")[:2] for connection in connections]
    assert [replies[0][0], replies[1][0], replies[2][1]] == [b"-BUSY", b"-BUSY", b"429"]


@pytest.mark.parametrize("connects_before_pause", [True, False], ids=["established", "listen_backlog"])
def test_requests_that_waited_through_a_pause_are_refused(start_cluster, connects_before_pause):
    cluster = start_cluster(node_count=4, dimension=1)
    cluster.wait_until_healthy()
    node, client = cluster.list_processes("node")[0], cluster.connect(1)
    requests = [
        (node.endpoint, "KNN.WRITE FORMAT TEXT ITEMS 1 0.5\r\n", b"-BUSY"),
        (node.endpoint, "KNN.ADMIN SET SNAPSHOT-INTERVAL 5000\r\n", b"-TRYAGAIN"),
        (node.endpoint, "KNN.SNAPSHOT\r\n", b"-TRYAGAIN"),
        (node.http_endpoint, encode_http_request("/v1/write", {"expire": [2]}), b"HTTP/1.1 429"),
        (
            node.http_endpoint,
            encode_http_request("/v1/settings", {"snapshot_interval_ms": 5000}),
            b"HTTP/1.1 503",
        ),
    ]
    with contextlib.ExitStack() as stack:
        if not connects_before_pause:
            node.send_signal(signal.SIGSTOP)
        connections = [stack.enter_context(open_connection(endpoint)) for endpoint, _, _ in requests]
        if connects_before_pause:
            call_with_retries(cluster.connect(0).get_status)
            node.send_signal(signal.SIGSTOP)
        wait_until(
            lambda: call_with_retries(client.get_status)["nodes"][0]["state"] == "down", "node 0 is down"
        )
        for connection, (_, request, _) in zip(connections, requests, strict=True):
            connection.sendall(request.encode())
        later_write = Write(item_ids=[2], item_vectors=[[1.0]], expired_item_ids=[1])
        position = call_with_retries(lambda: client.send_write(later_write, "later"))
        time.sleep(PAUSE_S)
        node.send_signal(signal.SIGCONT)
        for connection, (_, request, expected_reply) in zip(connections, requests, strict=True):
            reply = connection.recv(4096)
            assert reply.startswith(expected_reply), (request, reply)

    cluster.wait_until_healthy()
    status = call_with_retries(client.get_status)
    assert (status["last_position"], status["snapshot_interval_ms"], status["snapshot"]["snapshot"]) == (
        position,
        0,
        0,
    )
    assert call_with_retries(lambda: cluster.connect(0).send_write(later_write, "after")) > position


def test_a_pipeline_that_exceeds_the_socket_buffer_of_a_paused_node_is_refused(start_cluster):
    cluster = start_cluster(node_count=1, dimension=1, flags=["--failure-timeout", "30s"])
    node = cluster.list_processes("node")[0]
    command = f"KNN.WRITE FORMAT TEXT EXPIRE {','.join(map(str, range(1000)))}\r\n".encode()
    with open_connection(node.endpoint) as connection, concurrent.futures.ThreadPoolExecutor() as executor:
        node.send_signal(signal.SIGSTOP)
        wait_until(lambda: psutil.Process(node.pid).status() == psutil.STATUS_STOPPED, "the node stops")

        def send_pipeline():
            connection.sendall(command * 4000)
            time.sleep(1)  # The client's link is slow, so the node drains its socket meanwhile.
            connection.sendall(command + b"QUIT\r\n")

        sender = executor.submit(send_pipeline)
        time.sleep(PAUSE_S)
        node.send_signal(signal.SIGCONT)
        replies = connection.makefile("rb").readlines()
        sender.result()
    assert replies[0].startswith(b"-BUSY")
    assert call_with_retries(cluster.connect().get_status)["last_position"] == 0
