"""Clients that send large requests without a pause do not starve those of another client."""

import contextlib
import json
import threading
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
import redis

from tests.regression.test_front_end_memory import LIMIT_BYTES, start_cluster_with_lists
from tests.server.http_client import connect_http
from tests.support.client import RETRYABLE_CODES, build_lookup_command, get_error_code

MAX_REQUEST_BYTES = LIMIT_BYTES // 8
ABSENT_IDS = 10**6 + np.arange(MAX_REQUEST_BYTES // 8, dtype="<u8")
COMMANDS = {
    "removal": ["KNN.WRITE", "EXPIRE", ABSENT_IDS.tobytes()],
    "echo": ["ECHO", ABSENT_IDS.tobytes()],
    "search": ["KNN.SEARCH", "EXCLUDE", ABSENT_IDS[:100_000].tobytes(), "VECTOR", bytes(32)],
    "lookup": build_lookup_command(np.arange(10_000) % 1000),
}
REQUEST_COUNT = 3
MAX_ATTEMPT_COUNT = 12


def try_command(client, name):
    try:
        client.execute(*COMMANDS[name])
    except redis.ResponseError as error:
        if get_error_code(error) not in RETRYABLE_CODES:
            raise
        # Other refusals, such as that of a full backlog, follow the admission to the buffers.
        return "the node buffers" not in str(error)
    return True


def try_http_lookup(cluster):
    body = json.dumps({"users": [1] * 10_000}).encode().ljust(MAX_REQUEST_BYTES)
    # A refusal precedes the end of the body, and then closes the connection.
    with connect_http(cluster) as client, contextlib.suppress(ConnectionError):
        return client.send_request("POST", "/v1/lookup", body).status == 200
    return False


@pytest.mark.parametrize(
    ("load", "client_count", "name"),
    [("search", 16, "removal"), ("echo", 4, "removal"), ("echo", 4, "lookup"), ("echo", 4, "http")],
)
def test_largest_request_is_admitted_under_load(start_cluster, load, client_count, name):
    cluster = start_cluster_with_lists(start_cluster, LIMIT_BYTES)
    has_started, is_done = threading.Barrier(client_count + 1, timeout=120), threading.Event()
    is_load_admitted = threading.Event()

    def send_load():
        client = cluster.cluster.connect()
        try_command(client, load)
        has_started.wait()
        while not is_done.is_set():
            if try_command(client, load):
                is_load_admitted.set()

    with ThreadPoolExecutor(client_count) as pool:
        futures = [pool.submit(send_load) for _ in range(client_count)]
        results = []
        try:
            has_started.wait()
            while sum(results) < REQUEST_COUNT and len(results) < MAX_ATTEMPT_COUNT:
                results.append(
                    try_http_lookup(cluster.cluster) if name == "http" else try_command(cluster.client, name)
                )
                # Refusals during a single request of another client show no starvation.
                is_load_admitted.clear()
                assert results[-1] or is_load_admitted.wait(120)
        finally:
            is_done.set()
            for future in futures:
                future.result()
    assert sum(results) == REQUEST_COUNT
    cluster.check_peak_memory()
