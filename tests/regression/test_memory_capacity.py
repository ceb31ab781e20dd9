"""Loads and placements that need more memory on some nodes than an even share of the rows."""

from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
import redis

from tests.known_issues.loads import TopicGenerator
from tests.support.client import call_with_retries, wait_until
from tests.support.processes import find_coordinator, start_process, stop_process
from tests.support.write import Write

DIMENSION = 256
SMALL_LIMIT_MB = 100


def insert_unless_full(client, kind, first_id, vectors):
    """Inserts rows of `kind` with consecutive IDs. Returns False if the memory capacity refuses them."""
    write = Write(**{f"{kind}_ids": first_id + np.arange(len(vectors)), f"{kind}_vectors": vectors})

    def try_insert():
        try:
            client.send_write(write, f"{kind}-{first_id}")
        except redis.ResponseError as error:
            if "not enough memory" not in str(error):
                raise
            return False
        return True

    return call_with_retries(try_insert)


def insert_until_full(cluster, kind, max_count, batch_size):
    """Inserts rows of `kind` until there are `max_count` of them, or the memory capacity refuses a batch."""
    client, generator = cluster.connect(), TopicGenerator(DIMENSION)
    for first_id in range(0, max_count, batch_size):
        if not insert_unless_full(client, kind, first_id, generator.generate_vectors(batch_size)):
            return


def restart_with_small_limit(cluster, node=None):
    """Returns the restarted node, which by default is not the coordinator."""
    coordinator = find_coordinator(cluster)
    node = node or [node for node in cluster.list_processes("node") if node != coordinator][-1]
    command = [argument for argument in stop_process(node) if not argument.startswith("--memory-limit")]
    start_process(cluster, node, [*command, f"--memory-limit={SMALL_LIMIT_MB}MB"])
    return next(process for process in cluster.list_processes("node") if process.name == node.name)


def wait_for_small_node(client, state):
    def has_state():
        return any(
            node["memory_limit_bytes"] == SMALL_LIMIT_MB * 10**6 and node["state"] == state
            for node in client.get_status()["nodes"]
        )

    wait_until(has_state, f"the node of {SMALL_LIMIT_MB} MB is {state}")


@pytest.mark.slow
def test_items_after_users_stay_within_the_capacity(start_limited_cluster):
    cluster, client = start_limited_cluster(SMALL_LIMIT_MB, node_count=6, dimension=DIMENSION, k=50)
    insert_until_full(cluster, "user", 88_000, batch_size=1000)
    client.take_snapshot()
    insert_until_full(cluster, "item", 100_000, batch_size=1000)
    used_share = client.get_status()["memory_capacity_used"]
    assert used_share <= 1.1


def test_small_node_among_large_ones_stays_within_its_limit(start_limited_cluster):
    cluster, client = start_limited_cluster(8000, node_count=4, dimension=DIMENSION)
    node = restart_with_small_limit(cluster)
    wait_for_small_node(client, "live")
    insert_until_full(cluster, "item", 240_000, batch_size=20_000)
    client.take_snapshot()
    assert node.read_peak_resident_bytes() <= SMALL_LIMIT_MB * 10**6


@pytest.mark.slow
def test_small_node_stays_within_its_limit_during_an_outage(start_limited_cluster):
    cluster, client = start_limited_cluster(1000, node_count=4, dimension=DIMENSION)
    insert_until_full(cluster, "item", 600_000, batch_size=20_000)
    client.take_snapshot()
    node = restart_with_small_limit(cluster)
    wait_for_small_node(client, "quarantined")
    other_nodes = [other for other in cluster.list_processes("node") if other != node]
    cluster.kill(other_nodes[-1:])
    wait_for_small_node(client, "live")
    client.take_snapshot()
    assert node.read_peak_resident_bytes() <= SMALL_LIMIT_MB * 10**6


@pytest.mark.slow
def test_small_node_stores_the_large_writes_of_its_peers_within_its_limit(start_limited_cluster):
    cluster, client = start_limited_cluster(8000, node_count=3, dimension=DIMENSION)
    node = restart_with_small_limit(cluster)
    wait_for_small_node(client, "live")
    insert_until_full(cluster, "item", 100_000, batch_size=20_000)
    client.take_snapshot()
    write = Write(item_ids=np.arange(38_000), item_vectors=np.ones((38_000, DIMENSION), np.float32))

    def send_write(peer):
        connection = cluster.connect(peer)
        call_with_retries(lambda: connection.send_write(write, "large"))

    peers = [index for index, peer in enumerate(cluster.list_processes("node")) if peer != node]
    with ThreadPoolExecutor() as executor:
        list(executor.map(send_write, peers))
    assert node.read_peak_resident_bytes() <= SMALL_LIMIT_MB * 10**6


def start_cluster_with_one_large_node(start_limited_cluster):
    cluster, client = start_limited_cluster(1000, node_count=3, dimension=DIMENSION)
    insert_until_full(cluster, "item", 300_000, batch_size=20_000)
    client.take_snapshot()
    coordinator = find_coordinator(cluster)
    for node in [node for node in cluster.list_processes("node") if node != coordinator]:
        restart_with_small_limit(cluster, node)
    wait_until(
        lambda: sum("holds no shards" in problem for problem in client.get_status()["problems"]) == 2,
        "both small nodes hold no shards",
    )
    client.take_snapshot()
    return cluster, client


@pytest.mark.slow
def test_shards_on_the_only_large_node_count_as_missing_a_backup(start_limited_cluster):
    _, client = start_cluster_with_one_large_node(start_limited_cluster)
    assert client.get_status()["missing_backup_count"] > 0


@pytest.mark.slow
def test_undrain_refuses_a_draining_node_without_memory_for_its_share(start_limited_cluster):
    cluster, client = start_limited_cluster(1000, node_count=4, dimension=DIMENSION)
    insert_until_full(cluster, "item", 300_000, batch_size=20_000)
    client.take_snapshot()
    coordinator = find_coordinator(cluster)
    _, small_node, stopped_node = [node for node in cluster.list_processes("node") if node != coordinator]
    # The cluster now needs the small node's vote, and its drain stalls for lack of a third disk.
    stop_process(stopped_node)
    restart_with_small_limit(cluster, small_node)
    wait_until(
        lambda: any("holds no shards" in problem for problem in client.get_status()["problems"]),
        "the small node holds no shards",
    )
    connection = cluster.connect()
    call_with_retries(lambda: connection.execute("KNN.ADMIN", "DRAIN", small_node.name))
    with pytest.raises(redis.ResponseError, match=r"cannot be cancelled.*--memory-limit"):
        call_with_retries(lambda: connection.execute("KNN.ADMIN", "UNDRAIN", small_node.name))
