"""The procedures of docs/manual/operations.md, while the Python client writes and looks up."""

import concurrent.futures
import contextlib
import signal
import subprocess
import threading

import numpy as np

import snapknn
from tests.support.client import wait_until
from tests.support.cluster import BINARY, run_snapknn
from tests.tools.rows import assert_contents, generate_vectors, run_command

USERS, ITEMS = generate_vectors(200, 1), generate_vectors(100_000)


@contextlib.contextmanager
def run_load(cluster):
    """Yields a client that threads also use. Asserts that no call fails and that no write is lost."""
    stop = threading.Event()

    def write_items():
        item_count = 0
        while not stop.wait(0.02) and item_count < len(ITEMS):
            ids = np.arange(item_count, item_count + 5)
            position = client.upsert_items(ids, ITEMS[ids])
            item_count += len(ids)
        return position, item_count

    def read_lists():
        generator, snapshot = np.random.default_rng(0), 0
        while not stop.wait(0.005):
            neighbors = client.get_neighbors(generator.integers(len(USERS)))
            assert neighbors.is_present
            assert neighbors.snapshot >= snapshot
            snapshot = neighbors.snapshot

    # The client knows only the first node, which every test stops.
    with snapknn.Client(cluster.endpoints[0]) as client, concurrent.futures.ThreadPoolExecutor() as executor:
        client.wait_until_visible(client.upsert_users(range(len(USERS)), USERS))
        writer, reader = executor.submit(write_items), executor.submit(read_lists)
        try:
            yield client
        finally:
            stop.set()
        reader.result()
        position, item_count = writer.result()
        client.wait_until_visible(position)
    assert_contents(cluster, range(len(USERS)), USERS, range(item_count), ITEMS[:item_count])


def wait_until_healthy(client, node_count):
    def is_healthy():
        status = client.get_status()
        states = [node["state"] for node in status["nodes"]]
        return (states, status["under_replicated_segment_count"], status["phase"]) == (
            ["live"] * node_count,
            0,
            "idle",
        )

    wait_until(is_healthy, f"{node_count} nodes are live and the data is replicated")


def stop_process(process):
    process.send_signal(signal.SIGTERM)
    wait_until(lambda: not process.is_running(), f"{process.name} exits")


def test_rolling_restart(start_cluster):
    cluster = start_cluster(node_count=4, snapshot_interval_ms=500)
    with run_load(cluster) as client:
        for process in cluster.list_processes("node") + cluster.list_processes("metadata"):
            stop_process(process)
            cluster.start()
            wait_until_healthy(client, 4)


def test_adding_and_draining_a_node(start_cluster):
    cluster = start_cluster(node_count=3, snapshot_interval_ms=500)
    first_node = cluster.list_processes("node")[0]

    def count_shards():
        return {node["name"]: node["primary_shard_count"] for node in client.get_status()["nodes"]}

    with run_load(cluster) as client:
        assert "would leave 2 nodes" in run_command(cluster, "drain", first_node.name, check=False).stderr
        run_snapknn("cluster", "up", "--directory", cluster.directory, "--nodes", 4)
        wait_until(lambda: count_shards().get("node-3"), "node-3 holds shards")
        run_command(cluster, "drain", first_node.name)
        stop_process(first_node)
        wait_until_healthy(client, 3)
        assert first_node.name not in count_shards()


def test_drain_of_the_coordinator_returns_after_the_handover(start_cluster):
    cluster = start_cluster(node_count=4)
    with run_load(cluster) as client:
        wait_until_healthy(client, 4)
        name = client.get_status()["coordinator"]
        run_command(cluster, "drain", name)
        assert client.get_status()["coordinator"] != name


def test_undrain_cancels_a_stalled_drain(start_cluster):
    cluster = start_cluster(node_count=4)
    with snapknn.Client(cluster.endpoints) as client:
        client.upsert_items(range(100), ITEMS[:100])
        client.wait_until_visible(client.upsert_users(range(len(USERS)), USERS))

        def has_state(name, state):
            return (name, state) in [(node["name"], node["state"]) for node in client.get_status()["nodes"]]

        # The two other live nodes cannot take three copies.
        cluster.kill([cluster.list_processes("node")[3]])
        command = [BINARY, "drain", "--endpoint", ",".join(cluster.endpoints), "node-2"]
        with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as drain:
            try:
                # A retry of the request could otherwise start the drain again.
                assert any(line.startswith("draining node-2") for line in drain.stderr)
                wait_until(lambda: has_state("node-3", "down"), "node-3 is down")
                assert "would leave 2 nodes" in run_command(cluster, "drain", "node-3", check=False).stderr
                run_command(cluster, "undrain", "node-2")
                assert drain.wait(120) == 1
                assert "has cancelled its drain" in drain.stderr.read()
            finally:
                drain.kill()
        run_command(cluster, "drain", "node-3")
        wait_until_healthy(client, 3)
    assert_contents(cluster, range(len(USERS)), USERS, range(100), ITEMS[:100])


def test_drained_node_rejoins_only_after_undrain(start_cluster):
    cluster = start_cluster(node_count=4)
    with snapknn.Client(cluster.endpoints) as client:
        client.upsert_items(range(100), ITEMS[:100])
        client.wait_until_visible(client.upsert_users(range(len(USERS)), USERS))
        run_command(cluster, "drain", "node-3")
        run_snapknn("cluster", "up", "--directory", cluster.directory, "--timeout", "60s")
        assert client.get_status()["drained_nodes"] == ["node-3"]
        client.wait_until_visible(client.expire_items(range(50, 100)))
        cluster.stop()
        cluster.start()
        wait_until_healthy(client, 3)
        assert client.get_status()["drained_nodes"] == ["node-3"]
        assert "no node is named" in run_command(cluster, "undrain", "node-9", check=False).stderr
        run_command(cluster, "undrain", "node-3")
        wait_until_healthy(client, 4)
    assert_contents(cluster, range(len(USERS)), USERS, range(50), ITEMS[:50])
