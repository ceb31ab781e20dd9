"""A refused request keeps its position in the admission queue only on the same connection."""

import contextlib
import socket
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
import redis

from tests.known_issues.expected_failure import check_promise, expect_failure
from tests.regression.test_front_end_memory import start_cluster_with_lists

LOAD_CLIENT_COUNT, ATTEMPT_COUNT = 16, 20


def repeat_lookups(endpoint, has_started, is_done):
    request = b"*10002\r\n$7\r\nKNN.GET\r\n$5\r\nUSERS\r\n" + b"$3\r\n100\r\n" * 10_000
    with (
        socket.create_connection(endpoint.split(":"), 120) as connection,
        connection.makefile("rb") as reader,
    ):
        has_started.wait()
        while not is_done.is_set():
            connection.sendall(request)
            if reader.readline().startswith(b"-"):
                continue
            connection.sendall(b"PING\r\n")  # Its reply delimits that of the lookup.
            data = b""
            while not data.endswith(b"+PONG\r\n"):
                chunk = reader.read1(1 << 20)
                assert chunk
                data = data[-7:] + chunk


@pytest.mark.slow
@expect_failure("a new connection's request is the youngest in a full queue", is_deterministic=False)
def test_lookup_that_reconnects_after_busy_is_admitted(start_cluster):
    cluster = start_cluster_with_lists(start_cluster, 100 * 10**6).cluster
    has_started, is_done = threading.Barrier(LOAD_CLIENT_COUNT + 1, timeout=120), threading.Event()

    def try_lookup():
        time.sleep(0.2)
        with contextlib.closing(cluster.connect()) as connection:
            try:
                connection.execute("KNN.GET", "WITHSCORES", "FORMAT", "PACKED", "USERS", *[f"{1:020}"] * 4000)
            except redis.ResponseError as error:
                if "the node buffers" not in str(error):
                    raise
                return False
        return True

    with ThreadPoolExecutor(LOAD_CLIENT_COUNT) as executor:
        futures = [
            executor.submit(repeat_lookups, cluster.endpoints[0], has_started, is_done)
            for _ in range(LOAD_CLIENT_COUNT)
        ]
        try:
            has_started.wait()
            is_admitted = any(try_lookup() for _ in range(ATTEMPT_COUNT))
        finally:
            is_done.set()
            for future in futures:
                future.result()
    check_promise(is_admitted, f"all {ATTEMPT_COUNT} attempts were refused")
