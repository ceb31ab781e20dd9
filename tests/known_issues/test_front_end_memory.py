"""--memory-limit does not count all the memory of connections and requests."""

import contextlib
import http.client
import json
import resource
import ssl
import time

from tests.known_issues.expected_failure import check_peak_memory, check_promise, expect_failure
from tests.known_issues.loads import TopicGenerator, pipeline_lookups


@expect_failure("TLS connections are not counted", is_deterministic=True)
def test_idle_tls_connections_stay_within_the_memory_limit(start_cluster):
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    cluster = start_cluster(node_count=1, flags=["--secure", "--memory-limit", "100MB"])
    (node,) = cluster.list_processes("node")
    context = ssl.create_default_context(cafile=cluster.directory / "security/ca.pem")
    with contextlib.ExitStack() as stack, contextlib.suppress(OSError):  # The node may refuse a connection.
        for _ in range(2000):
            connection = http.client.HTTPSConnection(node.http_endpoint, context=context)
            stack.callback(connection.close)
            connection.request("GET", "/healthz")
            connection.getresponse().read()
    check_peak_memory(cluster, 100)


@expect_failure("the JSON parser's memory is not counted", is_deterministic=False)
def test_json_write_stays_within_the_memory_limit(start_limited_cluster):
    cluster, client = start_limited_cluster(200, node_count=1, dimension=64)
    TopicGenerator(64).load_rows(client, 400_000, 100)
    items = [{"id": item_id, "vector": [item_id % 10] * 64} for item_id in range(155_000)]
    body = json.dumps({"items": items}, separators=(",", ":"))
    assert len(body) < 200e6 / 8
    (node,) = cluster.list_processes("node")
    with contextlib.closing(http.client.HTTPConnection(node.http_endpoint)) as connection:
        with contextlib.suppress(ConnectionError):  # The node may refuse the body before its end.
            connection.request("POST", "/v1/write", body, {"Content-Type": "application/json"})
            connection.getresponse().read()
        check_peak_memory(cluster, 200)


@expect_failure("forwarded lookups are counted only by their replies", is_deterministic=False)
def test_pipelined_lookups_stay_near_the_buffer_limit(start_limited_cluster):
    """docs/limits.md gives requests and replies a sixteenth of the limit. This allows twice that."""
    cluster, client = start_limited_cluster(1000, node_count=4)
    TopicGenerator(cluster.dimension).load_rows(client, 1000, 250)
    node = cluster.list_processes("node")[0]
    initial_bytes = node.read_peak_resident_bytes()
    with pipeline_lookups(node.endpoint):
        for _ in range(20):
            time.sleep(0.5)
            growth_bytes = node.read_peak_resident_bytes() - initial_bytes
            check_promise(growth_bytes <= 1000e6 / 8, f"the node has grown by {growth_bytes} bytes")
