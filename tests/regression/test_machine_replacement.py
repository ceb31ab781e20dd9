"""The main job under a steady load, while a cluster grows, has all machines replaced and loses a domain."""

import concurrent.futures
import itertools
import shutil
import threading

import numpy as np
import pytest

import snapknn
from tests.support.client import call_with_retries, is_healthy, wait_until
from tests.support.cluster import run_snapknn
from tests.support.processes import start_process, stop_process
from tests.support.write import Write

DIMENSION, K, ITEM_COUNT, USER_COUNT = 256, 10, 200_000, 30_000
OLD_NODE_COUNT, NEW_NODE_COUNT, DOMAIN_COUNT, WRITER_COUNT = 4, 6, 3, 3


def write_steadily(clients, writer_index, vectors, stop):
    """Replaces one item after the other, and returns the acknowledged IDs. Retries use the next client."""
    new_ids = []
    for new_id in range(ITEM_COUNT + writer_index, len(vectors), WRITER_COUNT):
        if stop.wait(0.05):
            break
        write = Write(item_ids=[new_id], item_vectors=vectors[new_id], expired_item_ids=[new_id - ITEM_COUNT])
        attempts = (clients[index % len(clients)] for index in itertools.count())
        call_with_retries(lambda: next(attempts).send_write(write, str(new_id)))  # noqa: B023
        new_ids.append(new_id)
    return new_ids


@pytest.mark.slow
def test_lists_stay_exact_and_no_write_is_lost(start_cluster):
    # With one thread and this limit, the page size of a move changes with the first lists.
    cluster = start_cluster(dimension=DIMENSION, k=K, thread_count=1, flags=["--memory-limit", "600MB"])
    generator = np.random.default_rng(1)
    centers = generator.standard_normal((200, DIMENSION), np.float32)
    items, users = (
        generator.choice(centers, count) + 0.2 * generator.standard_normal((count, DIMENSION), np.float32)
        for count in (ITEM_COUNT + 100_000, USER_COUNT)
    )
    connection = cluster.connect()

    def wait_for_status(predicate, description):
        wait_until(lambda: predicate(call_with_retries(connection.get_status)), description, 300)

    def add_nodes(node_count):
        run_snapknn("cluster", "up", "--directory", cluster.directory, "--nodes", node_count)
        wait_for_status(lambda status: is_healthy(status) and len(status["nodes"]) == node_count, "all join")

    with snapknn.Client(cluster.endpoints, retry_timeout=120) as client:
        client.upsert_items(np.arange(ITEM_COUNT), items[:ITEM_COUNT])
        client.upsert_users(np.arange(USER_COUNT), users)
    connection.execute_pipeline([["KNN.SNAPSHOT", "TIMEOUT", 1]])
    writer_clients = [[cluster.connect(index)] for index in range(WRITER_COUNT)]
    stop = threading.Event()
    with concurrent.futures.ThreadPoolExecutor() as executor:
        writers = [
            executor.submit(write_steadily, clients, index, items, stop)
            for index, clients in enumerate(writer_clients)
        ]
        try:
            wait_for_status(
                lambda status: status["snapshot"]["snapshot"] or 0 < status["pending_search_count"] <= 12_000,
                "the initial join is ending",
            )
            add_nodes(OLD_NODE_COUNT)
            wait_for_status(lambda status: status["phase"] == "idle", "the new node has its partitions")
            # Each of these items belongs into a list, so a ball that the move has skipped shows.
            write = Write(item_ids=np.arange(ITEM_COUNT - 2000, ITEM_COUNT), item_vectors=users[:2000])
            call_with_retries(lambda: connection.send_write(write, "near users"))
            call_with_retries(connection.take_snapshot)
            call_with_retries(lambda: connection.execute("KNN.ADMIN", "SET", "SNAPSHOT-INTERVAL", 2000))
            add_nodes(OLD_NODE_COUNT + NEW_NODE_COUNT)
            for clients in writer_clients:
                clients.append(cluster.connect(-1))
            connection = cluster.connect(-1)
            for index, node in enumerate(cluster.list_processes("node")[OLD_NODE_COUNT:]):
                command = stop_process(node)
                command[command.index(f"--failure-domain={node.name}")] = (
                    f"--failure-domain=domain{index % DOMAIN_COUNT}"
                )
                start_process(cluster, node, command)
                wait_for_status(is_healthy, f"{node.name} is back")
            nodes = cluster.list_processes("node")
            for node in nodes[:OLD_NODE_COUNT]:
                run_snapknn("drain", "--endpoint", nodes[-1].endpoint, node.name)
            for lost_nodes in (nodes[:OLD_NODE_COUNT], nodes[OLD_NODE_COUNT::DOMAIN_COUNT]):
                position = call_with_retries(connection.get_status)["last_position"] + 600
                wait_for_status(lambda status: status["last_position"] > position, "writes continue")  # noqa: B023
                cluster.kill(lost_nodes)
                for node in lost_nodes:
                    shutil.rmtree(node.data_directory)
        finally:
            stop.set()
        new_ids = np.concatenate([writer.result() for writer in writers])

    assert call_with_retries(connection.take_snapshot)["item_count"] == ITEM_COUNT
    with snapknn.Client(nodes[-1].endpoint) as client:
        assert [item_id for item_id in new_ids if client.get_item(item_id) is None] == []
        assert [item_id for item_id in new_ids - ITEM_COUNT if client.get_item(item_id)] == []
    run_snapknn("verify", "--endpoint", nodes[-1].endpoint, "--sample-size", USER_COUNT, timeout_s=1800)
