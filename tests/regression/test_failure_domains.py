"""Placement and capacity when failure domains are added or lost."""

import time

import numpy as np
import pytest

import snapknn
from tests.support.client import wait_until
from tests.support.processes import LONG_FAILURE_TIMEOUT, start_process, stop_process
from tests.support.write import Write


def start_small_nodes(start_cluster, memory_limit, flags=(), **options):
    flags = ["--memory-limit", memory_limit, *LONG_FAILURE_TIMEOUT, *flags]
    return start_cluster(thread_count=1, flags=flags, **options)


def set_domains(cluster, domains):
    """Restarts the first nodes, each with one character of `domains` as its failure domain."""
    nodes = cluster.list_processes("node")[: len(domains)]
    for node, command, domain in zip(nodes, list(map(stop_process, nodes)), domains, strict=True):
        arguments = [argument for argument in command if not argument.startswith("--failure-domain")]
        start_process(cluster, node, [*arguments, f"--failure-domain={domain}"])


def generate_vectors(ids, dimension):
    random = np.random.default_rng(ids[0])
    centers = np.random.default_rng(0).standard_normal((200, dimension), np.float32)
    return random.choice(centers, len(ids)) + random.standard_normal((len(ids), dimension), np.float32) / 2


def load_rows(client, dimension, item_count):
    client.upsert_items(range(item_count), generate_vectors(range(item_count), dimension))
    client.upsert_users(range(100), generate_vectors(range(100), dimension))
    client.take_snapshot()


def test_smaller_failure_domain_has_a_copy_of_every_shard(start_cluster):
    cluster = start_small_nodes(start_cluster, "300MB", node_count=5)
    set_domains(cluster, "aabbb")
    cluster.wait_until_healthy()
    with snapknn.Client(cluster.endpoints, lookup_timeout=30) as client:
        load_rows(client, cluster.dimension, 100)
    cluster.kill(cluster.list_processes("node")[2:])
    (reply,) = cluster.connect().execute_pipeline([["KNN.GET", "MINSNAPSHOT", 0, "USERS", *range(100)]])
    assert isinstance(reply, list), reply


@pytest.mark.slow
def test_lost_failure_domain_keeps_the_disk_capacity(start_cluster):
    cluster = start_small_nodes(start_cluster, "500MB", ["--disk-limit", "60MB"], node_count=9, dimension=64)
    set_domains(cluster, "aaabbbccc")
    cluster.wait_until_healthy()
    with snapknn.Client(cluster.endpoints, lookup_timeout=30) as client:
        load_rows(client, 64, 50_000)

        def read_used_share():
            client.take_snapshot()
            return wait_until(lambda: client.get_status()["disk_capacity_used"], "the capacity is known")

        initial_share = read_used_share()
        assert initial_share > 0.17
        for node in cluster.list_processes("node")[-3:]:
            stop_process(node)
        for _ in range(10):
            time.sleep(0.5)
            assert read_used_share() < 1.2 * initial_share


@pytest.mark.slow
def test_removals_are_published_after_two_nodes_get_domains_of_their_own(start_cluster):
    flags = ["--disk-limit", "30MB"]
    cluster = start_small_nodes(start_cluster, "400MB", flags, node_count=16, dimension=64, k=50)
    set_domains(cluster, "a" * 16)
    cluster.wait_until_healthy()
    with snapknn.Client(cluster.endpoints, lookup_timeout=30) as client:

        def fill_disks(upsert_rows, share, batch_size):
            ids = np.arange(batch_size)
            while (client.get_status()["disk_capacity_used"] or 0) < share:
                client.wait_until_visible(upsert_rows(ids, generate_vectors(ids, 64)))
                ids += batch_size
            return ids[0]

        item_count = fill_disks(client.upsert_items, 0.5, 5000)
        fill_disks(client.upsert_users, 0.8, 400)
        set_domains(cluster, "bc")
        wait_until(
            lambda: [node["state"] for node in client.get_status()["nodes"]] == ["live"] * 16, "all are live"
        )
        time.sleep(15)  # A repair would fill the two disks meanwhile.
        client.set_snapshot_interval(2000)
        connection = cluster.connect(2)
        for step in range(4):
            write = Write(expired_item_ids=np.arange(2**step, item_count, 2 ** (step + 1)))

            def is_published(command=write.build_command(f"removal-{step}")):  # noqa: B008
                (position,) = connection.execute_pipeline([command])
                return isinstance(position, int) and client.get_snapshot_record().cutoff_position >= position

            wait_until(is_published, f"removal {step} is published", 60)
