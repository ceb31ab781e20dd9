"""--memory-limit and --disk-limit on real clusters."""

import contextlib
import os
import subprocess
from pathlib import Path

import numpy as np
import pytest

import snapknn
from tests.support.client import wait_until
from tests.support.cluster import BINARY, Cluster, run_snapknn
from tests.tools.rows import assert_contents, assert_exact_lists, generate_vectors

DIMENSION = 64
BATCH_SIZE = 8000
USERS = generate_vectors(10, seed=999_999, dimension=DIMENSION)


def write_batch(client, batch_index):
    ids = batch_index * BATCH_SIZE + np.arange(BATCH_SIZE)
    return client.write_atomically(
        item_ids=ids, item_vectors=generate_vectors(BATCH_SIZE, batch_index, DIMENSION)
    )


def assert_peaks_within(processes, limit_bytes):
    peaks = {process.name: process.read_peak_resident_bytes() for process in processes}
    assert max(peaks.values()) <= limit_bytes, peaks


def fill_cluster(cluster, flag):
    """Writes batches until one is refused for lack of space. Returns the number of acknowledged items."""
    with snapknn.Client(cluster.endpoints, retry_timeout=0) as client:
        batch_index = 0
        for _ in range(2000):
            try:
                write_batch(client, batch_index)
                batch_index += 1
            except snapknn.UnavailableError as error:
                if "not enough" in str(error):
                    assert flag in str(error)
                    return batch_index * BATCH_SIZE
    pytest.fail("no write was refused for lack of space")


@pytest.mark.parametrize(("resource", "limit_bytes"), [("memory", 100_000_000), ("disk", 40_000_000)])
def test_full_cluster_survives_a_lost_node_and_frees_space(start_cluster, resource, limit_bytes):
    flag = f"--{resource}-limit"
    cluster = start_cluster(
        node_count=4, dimension=DIMENSION, snapshot_interval_ms=300, flags=[flag, f"{limit_bytes}B"]
    )
    with snapknn.Client(cluster.endpoints) as client:
        client.upsert_users(range(len(USERS)), USERS)
        item_count = fill_cluster(cluster, flag)
        assert item_count > 2 * BATCH_SIZE
        assert any("is full" in problem and flag in problem for problem in client.get_status()["problems"])

        cluster.kill(cluster.list_processes("node")[-1:])
        assert client.take_snapshot().item_count == item_count
        if resource == "disk":
            wait_until(
                lambda: all(
                    node["disk_bytes"] < limit_bytes
                    for node in client.get_status()["nodes"]
                    if node["state"] == "live"
                ),
                "the data fits",
            )
        client.wait_until_visible(client.expire_items(np.arange(BATCH_SIZE, item_count)))
        wait_until(
            lambda: client.get_status()[f"{resource}_capacity_used"] < 0.7, f"the removals free {resource}"
        )
        client.wait_until_visible(write_batch(client, 1))
    items = np.concatenate([generate_vectors(BATCH_SIZE, batch_index, DIMENSION) for batch_index in (0, 1)])
    assert_contents(cluster, range(len(USERS)), USERS, range(len(items)), items)
    if resource == "memory":
        assert_peaks_within(cluster.list_processes("node")[:-1], limit_bytes)


@pytest.mark.parametrize("hot_item_limit", [0, 250_000])
def test_items_inside_every_ball_stay_within_the_memory_limit(start_cluster, hot_item_limit):
    """Under l2, the items near the origin are nearer to every user than all other items."""
    limit_bytes = 150_000_000
    users, items = generate_vectors(30_000, 1, 32), generate_vectors(10_000, 2, 32)
    central_items = generate_vectors(500, 3, 32) / 64
    flags = ["--memory-limit", f"{limit_bytes}B", "--hot-item-limit", hot_item_limit]
    cluster = start_cluster(node_count=2, dimension=32, k=128, flags=flags)
    sampled_ids = np.arange(0, len(users), 200)
    with snapknn.Client(cluster.endpoints) as client:

        def assert_snapshot_is_exact(item_vectors):
            client.take_snapshot()
            batch = client.get_neighbor_batch(sampled_ids, with_scores=True)
            item_ids = range(len(item_vectors))
            assert_exact_lists(
                cluster, batch.item_ids, batch.scores, users[sampled_ids], item_ids, item_vectors
            )

        client.upsert_items(range(len(items)), items)
        client.upsert_users(range(len(users)), users)
        assert_snapshot_is_exact(items)
        central_ids = len(items) + np.arange(len(central_items))
        client.write_atomically(item_ids=central_ids, item_vectors=central_items)
        assert_snapshot_is_exact(np.concatenate([items, central_items]))
        client.expire_items(central_ids)
        assert_snapshot_is_exact(items)
    assert_peaks_within(cluster.list_processes("node"), limit_bytes)


def test_status_names_a_reclamation_that_waits_for_snapshots(start_cluster):
    cluster = start_cluster(dimension=DIMENSION, flags=["--disk-limit", "40MB"])
    with snapknn.Client(cluster.endpoints, retry_timeout=0) as client:

        def is_blocked():
            return any("Request snapshots" in problem for problem in client.get_status()["problems"])

        def replace_items_until_blocked():
            with contextlib.suppress(snapknn.UnavailableError):
                vectors = np.random.default_rng().normal(size=(BATCH_SIZE, DIMENSION))
                client.write_atomically(item_ids=np.arange(BATCH_SIZE), item_vectors=vectors)
                wait_until(lambda: client.get_status()["backlog_bytes"] == 0, "a round processes the write")
            return is_blocked()

        wait_until(replace_items_until_blocked, "obsolete rows fill the disks")
        wait_until(lambda: client.take_snapshot() and not is_blocked(), "snapshots free the space")


def test_local_nodes_share_the_machine_and_remember_given_limits(start_cluster):
    def get_limits(cluster):
        with snapknn.Client(cluster.endpoints) as client:
            node = client.get_status()["nodes"][0]
        return node["memory_limit_bytes"], node["disk_limit_bytes"]

    single_memory_bytes, single_disk_bytes = get_limits(start_cluster(node_count=1))
    cluster = start_cluster(node_count=4)
    memory_bytes, disk_bytes = get_limits(cluster)
    assert memory_bytes == pytest.approx(single_memory_bytes / 4)
    assert 0 < disk_bytes < single_disk_bytes / 2

    cluster.stop()
    run_snapknn("cluster", "up", "--directory", cluster.directory, "--memory-limit=1GiB", "--disk-limit=50MB")
    cluster.stop()
    cluster.start()
    assert get_limits(cluster) == (2**30, 50_000_000)


def test_removals_free_disks_that_another_program_has_filled(tmp_path):
    """Each node has its own tmpfs, in a mount namespace that ends with the cluster."""
    script = """
        for index in 0 1 2; do mount --mkdir --types tmpfs --options size=200m tmpfs "$1/node-$index"; done
        "$0" cluster up --directory "$1" --threads-per-node 1 --dimension "$2" --snapshot-interval 300ms
    """
    with contextlib.closing(Cluster(tmp_path)) as cluster:
        # Root needs no user namespace, and a chroot cannot have one.
        user_flags = ["--map-root-user"] if os.geteuid() != 0 else []
        command = ["unshare", *user_flags, "--mount", "sh", "-ec", script]
        subprocess.run([*command, BINARY, tmp_path, str(DIMENSION)], check=True)
        disks = [
            Path(f"/proc/{node.pid}/root{node.data_directory}") for node in cluster.list_processes("node")
        ]
        with snapknn.Client(cluster.endpoints) as client:
            for batch_index in range(15):
                client.wait_until_visible(write_batch(client, batch_index))
            for disk in disks:
                (disk / "other").mkdir()
                with (disk / "other/file").open("wb") as file, pytest.raises(OSError, match="No space"):
                    while True:
                        os.write(file.fileno(), bytes(1 << 20))
            wait_until(
                lambda: client.get_status()["disk_headroom_bytes"] < 0, "the disks are reported as full"
            )
            assert fill_cluster(cluster, "--disk-limit") == 0

            record = client.wait_until_visible(
                client.expire_items(np.arange(2 * BATCH_SIZE, 15 * BATCH_SIZE))
            )
            assert record.item_count == 2 * BATCH_SIZE
            assert client.wait_until_visible(write_batch(client, 2)).item_count == 3 * BATCH_SIZE
