"""Health checks, metrics, the example alerts and the dashboard."""

import functools
import os
import re
import shutil
import signal
import socket
import subprocess

import numpy as np
import pytest

from tests.server.http_client import connect_http
from tests.support.client import call_with_retries, wait_until
from tests.support.cluster import REPOSITORY_DIRECTORY, run_snapknn
from tests.support.write import Write


@pytest.fixture(scope="module")
def loaded_cluster(start_module_cluster):
    cluster = start_module_cluster(node_count=4)
    client, generator = cluster.connect(), np.random.default_rng(0)
    for step in range(12):
        ids, vectors = np.arange(100) + 100 * step, generator.normal(size=(200, cluster.dimension))
        client.send_write(Write(ids, vectors[:100], user_ids=ids, user_vectors=vectors[100:]))
        client.take_snapshot()
    return cluster


def test_metrics_describe_the_node_and_the_cluster(loaded_cluster):
    with connect_http(loaded_cluster, 1) as client:
        metrics = client.get_metrics()
    expected = {"snapshot": 12, "users": 1200, "items": 1200, "ready": 1, "default_lookups_ready": 1}
    assert {name: metrics[f"snapknn_{name}"] for name in expected} == expected
    assert metrics["snapknn_ball_skew"] >= 1


def test_counters_cover_both_protocols(loaded_cluster):
    commands = ["KNN.GET USERS 1 5000", "KNN.WRITE FORMAT TEXT EXPIRE 5000", "KNN.GET USERS x"]
    with connect_http(loaded_cluster, 1) as client:
        earlier = client.get_metrics()
        loaded_cluster.connect(1).execute_pipeline([command.split() for command in commands])
        client.post_json("/v1/lookup", users=[1, 5000])
        client.post_json("/v1/write", expire=[5000])
        client.send_request("POST", "/v1/lookup", {"users": ["x"]})
        later = client.get_metrics()
    expected = {
        "snapknn_lookup_seconds_count": 2,
        "snapknn_lookup_users_total": 4,
        "snapknn_absent_users_total": 2,
        "snapknn_writes_total": 2,
        'snapknn_errors_total{code="INVALID"}': 2,
    }
    assert {name: later[name] - earlier[name] for name in expected} == expected


def test_head_has_the_header_of_get_and_no_body(loaded_cluster):
    with connect_http(loaded_cluster) as client:
        for path in ("/healthz", "/livez", "/readyz", "/openapi.json", "/missing"):
            head, get = client.send_request("HEAD", path), client.send_request("GET", path)
            assert (head.status, int(head.headers["Content-Length"])) == (get.status, len(get.body))


@pytest.mark.parametrize("method", ["OPTIONS", "GET", "HEAD"])
@pytest.mark.parametrize("suffix", ["HTTP/1.0", "HTTP/1.1", "HTTP/1.1\r\nHost: upstream"])
def test_only_health_checks_answer_the_probes_of_a_proxy(loaded_cluster, method, suffix):
    def get_status_code(path):
        address = loaded_cluster.list_processes("node")[0].http_endpoint.split(":")
        with socket.create_connection(address) as connection, connection.makefile() as stream:
            connection.sendall(f"{method} {path} {suffix}\r\n\r\n".encode())
            return int(stream.readline().split()[1])

    for path in ("/healthz", "/livez", "/readyz", "/readyz?default_lookups=1"):
        assert get_status_code(path) == 200
    assert get_status_code("/metrics") == (404 if method == "OPTIONS" else 403)


def test_alerts_and_documentation_name_real_metrics(loaded_cluster):
    with connect_http(loaded_cluster) as client:
        families = set(re.findall(r"# TYPE (\w+)", client.send_request("GET", "/metrics").body.decode()))

    def find_names(path):
        return set(re.findall(r"snapknn_\w+", (REPOSITORY_DIRECTORY / path).read_text()))

    assert {name.removesuffix("_bucket") for name in find_names("deploy/alerts.yml")} <= families
    assert find_names("docs/manual/monitoring.md") == families


def test_status_has_the_version_of_each_node(loaded_cluster):
    version = run_snapknn("--version").stdout.strip()
    assert [node["version"] for node in loaded_cluster.connect().get_status()["nodes"]] == [version] * 4


def test_status_has_the_bytes_that_a_node_has_spilled(start_cluster):
    cluster = start_cluster(node_count=1, dimension=256, flags=["--memory-limit", "150MB"])
    client, generator = cluster.connect(), np.random.default_rng(0)

    def get_spilled_bytes():
        return client.get_status()["nodes"][0]["spilled_bytes"]

    assert get_spilled_bytes() == 0
    for step in range(40):
        write = Write(np.arange(2000) + 2000 * step, generator.normal(size=(2000, cluster.dimension)))
        call_with_retries(functools.partial(client.send_write, write))
    client.take_snapshot()
    wait_until(get_spilled_bytes, "rows are spilled")


def test_readiness_refuses_a_malformed_parameter(loaded_cluster):
    with connect_http(loaded_cluster) as client:
        error = client.send_request("GET", "/readyz?verbose&default_lookups=yes").get_error()
    assert error == "400 INVALID default_lookups is 'yes', but must be 0 or 1"


def test_node_without_a_metadata_quorum_is_ready_except_for_default_lookups(cluster):
    with connect_http(cluster) as client:
        path = "/readyz?default_lookups=1"
        wait_until(lambda: client.send_request("GET", path).status == 200, f"{path} passes")
        cluster.kill(cluster.list_processes("metadata")[1:])
        wait_until(lambda: client.send_request("GET", path).status == 503, f"{path} fails")
        assert cluster.connect().execute("KNN.GET", "MINSNAPSHOT", 0, "USERS", *range(200))[0] == 0
        assert client.send_request("GET", "/readyz").status == 200
        metrics = client.get_metrics()
        assert (metrics["snapknn_ready"], metrics["snapknn_default_lookups_ready"]) == (1, 0)


def wait_for_member_states(cluster, expected_states):
    client = cluster.connect()

    def find_status():
        status = call_with_retries(client.get_status)
        return [member["state"] for member in status["metadata_members"]] == expected_states and status

    return wait_until(find_status, f"the members are {expected_states}")


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP])
def test_lost_metadata_member_shows_in_the_status_and_the_metrics(cluster, signal_number):
    member = cluster.list_processes("metadata")[1]
    member.send_signal(signal_number)
    status = wait_for_member_states(cluster, ["live", "down", "live"])
    assert any(f"metadata member {member.endpoint} is down" in problem for problem in status["problems"])
    assert not call_with_retries(lambda: cluster.connect().get_status("NOPROBE"))["metadata_members"]
    text = run_snapknn("status", "--endpoint", cluster.endpoints[0]).stdout
    assert re.search(rf"^{member.endpoint} +down", text, re.MULTILINE)
    with connect_http(cluster) as client:
        metrics = wait_until(
            lambda: "snapknn_snapshot" in (values := client.get_metrics()) and values, "a coordinator answers"
        )
    assert metrics[f'snapknn_metadata_member_live{{member="{member.endpoint}"}}'] == 0
    assert metrics["snapknn_problems"] >= 1


def test_node_without_a_quorum_is_live_but_not_ready(cluster):
    with connect_http(cluster) as client:
        wait_until(lambda: client.send_request("GET", "/readyz").status == 200, "/readyz passes")
        cluster.kill(cluster.list_processes("node")[1:] + cluster.list_processes("metadata"))
        wait_until(lambda: client.send_request("GET", "/readyz").status == 503, "/readyz fails")
        assert [client.send_request("GET", path).status for path in ("/healthz", "/livez")] == [200, 200]
        assert client.get_metrics()["snapknn_ready"] == 0


@pytest.mark.skipif(shutil.which("chromium") is None, reason="needs chromium on PATH")
def test_dashboard_plots_snapshots_and_nodes(loaded_cluster, tmp_path):
    command = [
        *("chromium", "--headless", "--disable-gpu", "--disable-quic", "--no-first-run", "--disable-sync"),
        *("--disable-background-networking", "--disable-component-update", "--no-proxy-server"),
        "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
        *(["--no-sandbox"] if os.geteuid() == 0 else []),
        *(f"--user-data-dir={tmp_path}/profile", "--virtual-time-budget=5000", "--window-size=1200,800"),
        *(f"--screenshot={tmp_path}/dashboard.png", "--dump-dom"),
        f"http://{loaded_cluster.list_processes('node')[0].http_endpoint}/dashboard",
    ]
    page = subprocess.run(command, capture_output=True, text=True, timeout=120, check=True).stdout
    assert len(re.findall(r'<i title="Snapshot \d+', page)) == 4 * 12
    assert "Lookups per second, at most" in page and "NaN" not in page.partition("<script>")[0]
    assert page.count('<tr class="live">') == 4
    assert page.count(" is live.</span>") == 3
    assert 'role="alert"></span>' in page
