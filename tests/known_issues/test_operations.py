"""Documented procedures and tools that fail or mislead."""

import contextlib
import re
import time

import numpy as np
import pytest
import redis

from tests.known_issues.expected_failure import check_promise, check_promise_within, expect_failure
from tests.known_issues.loads import TopicGenerator
from tests.known_issues.processes import find_coordinator, start_process, stop_process
from tests.support.client import Client, call_with_retries
from tests.support.cluster import run_snapknn
from tests.support.write import Write


@expect_failure("verify takes a short sample for missing users", is_deterministic=True)
def test_verify_passes_with_slightly_more_users_than_its_sample(start_limited_cluster):
    cluster, client = start_limited_cluster(300, node_count=1)
    TopicGenerator(cluster.dimension).load_rows(client, 500, 1100)
    run_snapknn("verify", "--endpoint", cluster.endpoints[0], "--sample-size", 1100)
    for seed in range(30):
        result = run_snapknn("verify", "--endpoint", cluster.endpoints[0], "--seed", seed, check=False)
        check_promise("sampled users" not in result.stderr, result.stderr.splitlines()[-1])
        assert result.returncode == 0, result.stderr


@expect_failure("no step of the switch copies exclusions and offsets", is_deterministic=True)
def test_switch_to_a_retrained_model_keeps_exclusions_and_offsets(start_limited_cluster, tmp_path):
    """Follows docs/operations.md. The new model gives the same vectors."""
    (old_cluster, old_client), (new_cluster, new_client) = (
        start_limited_cluster(300, node_count=1, dimension=1, k=2) for _ in range(2)
    )
    old_client.upsert_items([1, 2, 3], [[1], [2], [3]])
    old_client.upsert_users([0], [[0]])
    old_client.write_atomically(excluded_user_ids=[0], excluded_item_ids=[1], source=("views", 0, 500))
    old_client.take_snapshot()
    export = tmp_path / "export"
    run_snapknn("export", "--endpoint", old_cluster.endpoints[0], "--vectors", "--directory", export)
    run_snapknn(
        *("import", "--endpoint", new_cluster.endpoints[0], "--expire-times", export / "expire_times.npy"),
        *("--items", export / "item_vectors.npy", "--item-ids", export / "item_ids.npy"),
        *("--users", export / "user_vectors.npy", "--user-ids", export / "user_ids.npy"),
    )
    new_client.take_snapshot()
    state = (new_client.get_neighbors(0).item_ids.tolist(), new_client.get_offset("views"))
    check_promise(state == ([2, 3], 500), f"the list and the offset are {state}")


@pytest.mark.slow
@expect_failure("a pin does not keep its snapshot's record", is_deterministic=True)
def test_export_outlasts_11000_snapshots(start_limited_cluster):
    cluster, client = start_limited_cluster(300, node_count=1)
    snapshot = client.wait_until_visible(client.upsert_items([1], np.ones((1, cluster.dimension)))).snapshot
    connection = cluster.connect()
    for index in range(11_100):
        (reply,) = connection.execute_pipeline([["KNN.EXPORT", "SNAPSHOT", snapshot, "SHARD", 0, "ITEMS"]])
        check_promise(not str(reply).startswith("GONE"), f"after {index} snapshots: {reply}")
        assert not isinstance(reply, redis.ResponseError)
        client.take_snapshot()


@expect_failure(
    "a node judges the coordinator's heartbeat interval by its own timeout", is_deterministic=False
)
def test_rolling_restart_lowers_the_failure_timeout(start_cluster):
    cluster = start_cluster(node_count=4, snapshot_interval_ms=1000, flags=["--failure-timeout", "15s"])
    coordinator = find_coordinator(cluster)
    node = next(node for node in cluster.list_processes("node") if node != coordinator)
    command = [argument for argument in stop_process(node) if not argument.startswith("--failure-timeout")]
    start_process(cluster, node, [*command, "--failure-timeout=1s"])
    with contextlib.closing(Client(coordinator.endpoint)) as client:

        def get_state():
            nodes = call_with_retries(client.get_status)["nodes"]
            return {entry["name"]: entry["state"] for entry in nodes}.get(node.name)

        check_promise_within(60, lambda: get_state() == "live", f"{node.name} is live")
        for _ in range(40):
            time.sleep(1)
            check_promise(get_state() != "down", f"the running {node.name} is down")


@expect_failure("the cluster's clock stops without a majority", is_deterministic=False)
def test_snapshot_age_grows_without_a_majority(start_cluster):
    cluster = start_cluster(node_count=4, snapshot_interval_ms=1000)
    client = cluster.connect()
    call_with_retries(client.take_snapshot)
    cluster.kill(cluster.list_processes("node")[2:])
    time.sleep(20)
    age_ms = call_with_retries(client.get_status)["snapshot_age_ms"]
    check_promise(age_ms >= 10_000, f"20 s after the last snapshot, snapshot_age_ms is {age_ms}")


@expect_failure("status ignores that an initial load pauses the schedule", is_deterministic=False)
def test_no_snapshot_is_overdue_during_an_initial_load(start_cluster):
    cluster = start_cluster(node_count=1, snapshot_interval_ms=500)
    client = cluster.connect()
    call_with_retries(client.take_snapshot)
    for item_id in range(10):
        _, *arguments = Write([item_id], np.ones((1, cluster.dimension))).build_command()
        call_with_retries(lambda arguments=arguments: client.execute("KNN.WRITE", "INITIALLOAD", *arguments))
        time.sleep(0.5)
        text = run_snapknn("status", "--endpoint", cluster.endpoints[0]).stdout
        check_promise("overdue" not in text, re.findall("Late:.*", text))
