"""Prometheus evaluates deploy/alerts.yml against a real cluster. `make test-clients` installs it."""

import json
import shutil
import subprocess
import urllib.request

import psutil
import pytest
import redis

from tests.support.client import wait_until
from tests.support.cluster import REPOSITORY_DIRECTORY

pytestmark = pytest.mark.skipif(shutil.which("prometheus") is None, reason="needs prometheus on PATH")


@pytest.fixture
def list_pages(cluster, tmp_path):
    """Returns a function that lists the active alerts that page within a minute. Initially there is none."""
    targets = [node.http_endpoint for node in cluster.list_processes("node")]
    (tmp_path / "targets.json").write_text(json.dumps([{"targets": targets}]))
    config = {
        "global": {"scrape_interval": "5s", "evaluation_interval": "1s"},
        "rule_files": [str(REPOSITORY_DIRECTORY / "deploy/alerts.yml")],
        "scrape_configs": [
            {
                "job_name": "snapknn",
                "file_sd_configs": [{"files": ["targets.json"], "refresh_interval": "5s"}],
            }
        ],
    }
    (tmp_path / "prometheus.yml").write_text(json.dumps(config))
    prometheus = psutil.Popen(
        ["prometheus", "--web.listen-address=127.0.0.1:0"], cwd=tmp_path, stderr=subprocess.PIPE
    )

    def fetch_data(path):
        with urllib.request.urlopen(f"http://127.0.0.1:{port}/api/v1/{path}") as response:
            return json.load(response)["data"]

    def list_pages(max_duration_s=60):
        return [
            rule["name"]
            for rule in fetch_data("rules")["groups"][0]["rules"]
            if rule["alerts"] and rule["labels"]["severity"] == "page" and rule["duration"] <= max_duration_s
        ]

    try:
        assert any(b"Server is ready" in line for line in prometheus.stderr)
        (port,) = {entry.laddr.port for entry in psutil.net_connections() if is_listener(entry, prometheus)}
        wait_until(lambda: len(fetch_data("query?query=snapknn_snapshot")["result"]) == 3, "all are scraped")
        wait_until(lambda: not list_pages(), "no alert is active")
        yield list_pages
    finally:
        prometheus.kill()
        prometheus.communicate()


def is_listener(connection, process):
    return connection.pid == process.pid and connection.status == psutil.CONN_LISTEN


@pytest.mark.parametrize(("role", "survivor_count"), [(None, 0), ("node", 1), ("metadata", 1)])
def test_outage_pages_within_a_minute(cluster, list_pages, role, survivor_count):
    cluster.kill(cluster.list_processes(role)[survivor_count:])
    wait_until(lambda: "SnapknnClusterUnavailable" in list_pages(), "the alert is active")


def test_cluster_without_scrape_targets_pages(list_pages, tmp_path):
    """Service discovery removes the targets of deleted pods."""
    (tmp_path / "empty.json").write_text("[]")
    (tmp_path / "empty.json").replace(tmp_path / "targets.json")
    wait_until(lambda: "SnapknnClusterUnavailable" in list_pages(), "the alert is active")


def test_an_abandoned_switch_pages_and_so_do_its_refused_readers(cluster, list_pages):
    client = cluster.connect()
    # The target of this switch knows no endpoint of its source.
    client.execute("KNN.ADMIN", "SWITCH", json.dumps({"action": "PREPARE", "switch_id": "switch"}))

    def are_both_active():
        for _ in range(10):
            with pytest.raises(redis.ResponseError):
                client.get_lists([1])
        return {"SnapknnSwitchBlocked", "SnapknnReadersFenced"} <= set(list_pages(max_duration_s=300))

    wait_until(are_both_active, "both alerts are active")
