"""`snapknn history`, and the same history through the Redis protocol, HTTP and Python."""

import json
import re
import signal
import threading

import pytest

import snapknn
from tests.server.http_client import HttpClient
from tests.support.cluster import run_snapknn
from tests.support.processes import find_coordinator, stop_process
from tests.tools.rows import generate_vectors, run_command


def read_history(cluster, *flags):
    return json.loads(run_command(cluster, "history", "--json", *flags).stdout)["snapshots"]


def list_numbers(entries):
    return [entry["record"]["snapshot"] for entry in entries]


def test_all_interfaces_list_the_same_snapshots(cluster):
    assert read_history(cluster) == []
    with snapknn.Client(cluster.endpoints) as client:
        for _ in range(104):
            client.take_snapshot()
        client.upsert_items(range(30), generate_vectors(30))
        client.take_snapshot()
        entries = read_history(cluster, "--count", 1000)
        assert list_numbers(entries) == list(range(1, 106))
        assert entries[-1]["record"]["inserted_item_count"] == 30
        assert read_history(cluster) == client.get_history() == entries[-20:]
        assert read_history(cluster, "--count", 101) == client.get_history(101) == entries[-101:]
        assert client.get_history(1000) == entries
        with pytest.raises(snapknn.InvalidError, match="COUNT"):
            client.get_history(0)
    reply = cluster.connect(1).execute("KNN.HISTORY", "BEFORE", 10, "COUNT", 2)
    assert json.loads(reply)["snapshots"] == entries[7:9]
    with HttpClient(cluster.list_processes("node")[2].http_endpoint) as http:
        assert http.get_json("/v1/history?before=10&count=2")["snapshots"] == entries[7:9]
        for query in ("count=0", "count=101", "before=x", "late=yes", "size=1", "count=1&count=1"):
            assert http.send_request("GET", f"/v1/history?{query}").status == 400


def test_cause_of_a_late_snapshot_outlasts_its_coordinator(start_cluster):
    cluster = start_cluster(node_count=4, flags=["--failure-timeout", "8s"])
    coordinator = find_coordinator(cluster)
    paused_node = next(node for node in cluster.list_processes("node") if node != coordinator)
    with snapknn.Client(coordinator.endpoint, use_routing=False) as client:
        client.take_snapshot()
        paused_node.send_signal(signal.SIGSTOP)
        threading.Timer(2, paused_node.send_signal, [signal.SIGCONT]).start()
        snapshot = client.take_snapshot().snapshot
    stop_process(coordinator)
    text = run_snapknn("history", "--endpoint", paused_node.endpoint, "--late").stdout
    assert re.search(
        rf"^{snapshot} .*\n  late: .* s in phase .* s only for {paused_node.name}\)", text, re.MULTILINE
    )
    with snapknn.Client(paused_node.endpoint) as client:
        entry = client.get_history(1, only_late=True)[0]
    assert sum(entry["lag_phase_ms"].values()) == pytest.approx(entry["record"]["lag_ms"], abs=8)
