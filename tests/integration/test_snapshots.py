"""KNN.SNAPSHOT, KNN.INFO and the snapshot schedule."""

import itertools
import re
import signal
import socket
import struct
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from tests.integration.errors import expect_error
from tests.integration.random_writes import RandomWriter
from tests.server.http_client import connect_http
from tests.support.checked_cluster import CheckedCluster
from tests.support.client import call_with_retries, wait_until
from tests.support.oracle import Oracle
from tests.support.write import Write

RECORD_FIELDS = [
    *("snapshot", "cutoff_position", "cutoff_time_ms", "lag_ms", "user_count", "item_count"),
    *("inserted_item_count", "removed_item_count", "item_delivery_count", "search_count"),
    *("search_delivery_count", "scanned_pair_count", "network_bytes", "ball_copy_count"),
]
REMOVAL = Write(expired_item_ids=[1])


@pytest.fixture(scope="module")
def shared_cluster(start_module_cluster):
    return start_module_cluster()


def get_time_ms():
    return time.time_ns() // 1_000_000


def test_snapshot_zero_is_empty_and_exists_from_the_start(cluster):
    cluster.connect().send_write(Write(user_ids=[1], user_vectors=np.ones(cluster.dimension)))
    for index in range(3):
        client = cluster.connect(index)
        record = client.get_record()
        assert record == client.get_record(snapshot=0)
        assert [record[name] for name in RECORD_FIELDS] == [0] * len(RECORD_FIELDS)
        for options in ({}, {"snapshot": 0}, {"min_snapshot": 0}):
            lookup = client.get_lists([1], **options)
            assert (lookup.snapshot, lookup.entries) == (0, [None])


def test_work_counters_show_that_snapshots_are_incremental(start_cluster):
    writer = RandomWriter(CheckedCluster(start_cluster(node_count=4)))
    writer.insert_rows(user_count=500, item_count=900)
    initial = writer.check_next_snapshot()
    assert all(0 <= initial[name] < 2**53 for name in RECORD_FIELDS)
    assert initial["search_count"] == 500
    assert min(initial["search_delivery_count"], initial["ball_copy_count"]) >= 500
    assert initial["scanned_pair_count"] >= 500 * 5
    assert initial["item_delivery_count"] >= 2 * 900  # The log alone has two remote copies.
    assert initial["network_bytes"] >= initial["item_delivery_count"] * 8 * 4

    writer.insert_rows(user_count=3, item_count=10)
    incremental = writer.check_next_snapshot()
    assert incremental["search_count"] == 3
    assert 0 < incremental["scanned_pair_count"] < initial["scanned_pair_count"]

    idle = writer.check_next_snapshot()
    assert (idle["search_count"], idle["search_delivery_count"], idle["scanned_pair_count"]) == (0, 0, 0)
    assert idle["ball_copy_count"] >= 503


def test_records_are_consecutive_and_the_same_on_every_node(shared_cluster):
    clients = [shared_cluster.connect(index) for index in range(3)]
    records = []
    for client in clients * 40:
        start_ms = get_time_ms()
        records.append(client.take_snapshot())
        assert start_ms <= records[-1]["cutoff_time_ms"] <= get_time_ms()
    for previous, current in itertools.pairwise(records):
        assert current["snapshot"] == previous["snapshot"] + 1
        assert current["cutoff_position"] >= previous["cutoff_position"]
    for client in clients:
        assert client.get_record() == records[-1]
        assert [client.get_record(record["snapshot"]) for record in records] == records


def test_concurrent_callers_each_see_their_own_write(shared_cluster):
    def write_and_take_snapshot(index):
        client = shared_cluster.connect(index)
        return client.send_write(REMOVAL), client.take_snapshot()

    with ThreadPoolExecutor(8) as pool:
        for position, record in pool.map(write_and_take_snapshot, range(32)):
            assert record["cutoff_position"] >= position


def test_info_position_waits_for_the_first_snapshot_that_contains_it(shared_cluster):
    client, waiting_client = shared_cluster.connect(0), shared_cluster.connect(1)
    position = client.send_write(REMOVAL)
    with expect_error("TRYAGAIN"):
        client.get_record(position=position, timeout_ms=100)
    with ThreadPoolExecutor(1) as pool:
        waiting = pool.submit(waiting_client.get_record, position=position, timeout_ms=0)
        first_record = client.take_snapshot()
        assert waiting.result() == first_record
    client.take_snapshot()
    assert shared_cluster.connect(2).get_record(position=position) == first_record


def test_info_of_an_unpublished_snapshot_gives_tryagain(shared_cluster):
    client = shared_cluster.connect()
    with expect_error("TRYAGAIN"):
        client.get_record(snapshot=client.get_record()["snapshot"] + 1)


@pytest.mark.parametrize(
    "command",
    [
        "KNN.SNAPSHOT TIME",
        "KNN.SNAPSHOT TIME soon",
        "KNN.SNAPSHOT TIME -5",
        f"KNN.SNAPSHOT TIME {2**53}",
        "KNN.SNAPSHOT TIMEOUT -1",
        "KNN.SNAPSHOT NOW",
        "KNN.INFO SNAPSHOT",
        "KNN.INFO SNAPSHOT -1",
        "KNN.INFO SNAPSHOT 0 POSITION 1",
        "KNN.INFO POSITION first",
    ],
)
def test_malformed_command_is_invalid(shared_cluster, command):
    with expect_error("INVALID"):
        shared_cluster.connect().execute(*command.split())


def test_cutoff_time_never_decreases(cluster):
    client = cluster.connect()
    future_ms = get_time_ms() + 3_600_000
    assert client.take_snapshot(future_ms)["cutoff_time_ms"] == future_ms
    assert client.take_snapshot(future_ms)["snapshot"] == 2
    with expect_error("INVALID", future_ms - 1, future_ms):
        client.take_snapshot(future_ms - 1)
    record = client.take_snapshot()
    assert (record["snapshot"], record["cutoff_time_ms"]) == (3, future_ms)


@pytest.mark.parametrize("reason", ["timeout", "disconnect"])
def test_cutoff_is_published_after_its_caller_leaves(cluster, reason):
    """The paused node delays the round until it is evicted or resumed."""
    observer = cluster.connect()
    coordinator = observer.get_status()["coordinator"]
    nodes = sorted(cluster.list_processes("node"), key=lambda node: node.name != coordinator)
    caller, observer = (cluster.connect(cluster.endpoints.index(nodes[0].endpoint)) for _ in range(2))
    position = caller.send_write(REMOVAL)
    wait_until(lambda: observer.get_status()["phase"] == "idle", "the coordinator is idle")
    nodes[1].send_signal(signal.SIGSTOP)
    if reason == "timeout":
        with expect_error("TRYAGAIN"):
            caller.take_snapshot(timeout_ms=1000)
    else:
        caller.connection.send_command("KNN.SNAPSHOT")
        time.sleep(1)
    caller.close()
    nodes[1].send_signal(signal.SIGCONT)
    record = call_with_retries(lambda: observer.get_record(position=position))
    assert record["snapshot"] == 1


def test_wait_without_a_timeout_ends_with_its_connection(start_cluster):
    cluster = start_cluster(node_count=1, flags=["--failure-timeout", "1s"])

    def get_buffered_bytes():
        with connect_http(cluster) as client:
            metrics = client.send_request("GET", "/metrics").body
        return float(re.search(rb"^snapknn_buffered_bytes (.*)", metrics, re.M)[1])

    host, port = cluster.endpoints[0].split(":")
    with socket.create_connection((host, port)) as connection:
        connection.setsockopt(
            socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0)
        )  # Closes by reset.
        # The reply to ECHO is buffered for as long as the wait before it lasts.
        connection.sendall(b"KNN.INFO POSITION 1 TIMEOUT 0\r\nECHO " + b"x" * 1000 + b"\r\n")
        wait_until(lambda: get_buffered_bytes() >= 1000, "the node buffers the reply")
    wait_until(lambda: get_buffered_bytes() == 0, "the node frees the connection", timeout_s=60)


def test_backlog_drains_without_a_snapshot(cluster):
    checked = CheckedCluster(cluster)
    RandomWriter(checked).insert_rows(user_count=1000, item_count=20_000)
    client = cluster.connect()
    wait_until(lambda: client.get_status()["backlog_bytes"] == 0, "the backlog is empty")
    assert client.get_status()["pending_search_count"] == 1000  # The searches wait for a cutoff.
    checked.check_lists()  # Snapshot 0 shows none of the processed writes.
    checked.check_snapshot()


def test_scheduled_snapshots_contain_exactly_the_writes_up_to_their_cutoff(start_cluster):
    cluster = start_cluster(snapshot_interval_ms=100, window_ms=700)
    client, reader = cluster.connect(0), cluster.connect(1)
    with expect_error("INVALID"):
        client.take_snapshot(get_time_ms())
    generator = np.random.default_rng(7)
    writes, lookups = [], {}
    while len(lookups) < 15:
        vectors = generator.normal(size=(11, cluster.dimension))
        item_ids, user_ids = generator.permutation(2000)[:10], generator.integers(0, 20, 1)
        write = Write(item_ids, vectors[:10], user_ids=user_ids, user_vectors=vectors[10])
        writes.append((client.send_write(write), get_time_ms(), write))
        lookup = reader.get_lists(range(20))
        lookups[lookup.snapshot] = lookup.entries

    oracle = Oracle(cluster.dimension, cluster.k, cluster.metric, cluster.window_ms)
    for snapshot in range(1, max(lookups) + 1):
        record = client.get_record(snapshot)
        while writes and writes[0][0] <= record["cutoff_position"]:
            oracle.apply_write(writes.pop(0)[2])
        assert not writes or writes[0][1] >= record["cutoff_time_ms"]
        assert oracle.take_snapshot(record["cutoff_time_ms"]).items() <= record.items()
    for snapshot, entries in lookups.items():
        assert entries == list(oracle.compute_lists((snapshot, user_id) for user_id in range(20)).values())
    assert client.take_snapshot()["snapshot"] > max(lookups)


@pytest.mark.slow
def test_last_10000_records_are_kept(start_cluster):
    client = start_cluster(node_count=1).connect()
    records = [client.take_snapshot() for _ in range(11_500)][-10_000:]
    assert [client.get_record(record["snapshot"]) for record in records] == records
    with expect_error("GONE"):
        client.get_record(1)
