"""What the commands print when their arguments or the cluster are wrong."""

import subprocess

import pytest

import snapknn
from tests.metadata.members import create_hosts
from tests.support.client import wait_until
from tests.support.cluster import BINARY, run_snapknn


def test_missing_or_misspelled_command():
    assert "Load a backup" in run_snapknn().stdout
    result = run_snapknn("stats", check=False)
    assert result.returncode != 0 and "stats" in result.stderr


def test_allocator_accepts_its_settings():
    assert run_snapknn("--version").stderr == ""


def test_endpoint_from_the_environment(module_cluster, monkeypatch):
    monkeypatch.setenv("SNAPKNN_ENDPOINT", ",".join(module_cluster.endpoints))
    assert "3 of 3 live" in run_snapknn("status").stdout
    assert "SNAPKNN_ENDPOINT" not in run_snapknn("bench", "--help").stdout


def test_endpoint_flag_overrides_the_environment(module_cluster, monkeypatch):
    monkeypatch.setenv("SNAPKNN_ENDPOINT", "not-an-endpoint")
    for command in (["status"], ["lookup", 1], ["verify"], ["replan"]):
        run_snapknn(*command, "--endpoint", module_cluster.endpoints[0])


def test_directory_of_a_local_cluster_as_the_endpoint(module_cluster, tmp_path):
    assert "3 of 3 live" in run_snapknn("status", "--endpoint", module_cluster.directory).stdout
    for directory in (module_cluster.directory, str(module_cluster.directory)):
        with snapknn.Client(directory) as client:
            assert list(client.endpoints) == module_cluster.endpoints
    assert "without a cluster.json" in run_snapknn("status", "--endpoint", tmp_path, check=False).stderr
    with pytest.raises(snapknn.InvalidError, match=r"without a valid cluster\.json"):
        snapknn.Client(tmp_path)


def test_http_port_as_the_endpoint(module_cluster):
    endpoint = module_cluster.list_processes("node")[0].http_endpoint
    assert "is an HTTP port" in run_snapknn("status", "--endpoint", endpoint, check=False).stderr


def test_long_retries_are_reported_once(module_cluster):
    flags = ["--endpoint", module_cluster.endpoints[0], "--snapshot", 999, "--retry-timeout", "6s"]
    result = run_snapknn("lookup", *flags, 1, check=False)
    assert result.returncode != 0 and result.stderr.count("warning: retrying KNN.GET") == 1


def test_status_names_unreachable_metadata(tmp_path):
    (host,) = create_hosts(1)
    flags = [f"--data-directory={tmp_path}", "--nodes=1", f"--metadata={host}:7379", f"--listen={host}:7001"]
    flags += [f"--http-listen={host}:8001", f"--peer-listen={host}:9001"]

    def get_status_error():
        return run_snapknn("status", "--endpoint", f"{host}:7001", "--retry-timeout", 0, check=False).stderr

    with subprocess.Popen([BINARY, "node", *flags]) as node:
        try:
            wait_until(lambda: f"{host}:7379" in get_status_error(), "status names the metadata member")
        finally:
            node.kill()
