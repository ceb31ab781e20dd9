"""A node that cannot spill its rows fails its work, and stays within --memory-limit."""

import contextlib
import os
import re
import subprocess
from pathlib import Path

import numpy as np
import pytest

import snapknn
from tests.regression.test_capacity_limits import assert_sample_is_exact
from tests.regression.test_disk_reserve import keep_disks_full
from tests.support.client import wait_until
from tests.support.cluster import BINARY, Cluster, run_snapknn
from tests.tools.test_capacity import assert_peak_memory

LIMIT_MB = 100
FLAGS = ["--memory-limit", f"{LIMIT_MB}MB", "--failure-timeout", "5s"]


def wait_for_spill_failure(cluster, client):
    def is_failure_reported():
        assert_peak_memory(cluster, LIMIT_MB)
        return "cannot be spilled" in str(client.get_status()["problems"])

    wait_until(is_failure_reported, "the status names the cause")


def test_only_node_loads_no_rows_that_it_cannot_spill(start_cluster):
    cluster = start_cluster(node_count=1, dimension=1024, thread_count=1, flags=FLAGS)
    with snapknn.Client(cluster.endpoints, lookup_timeout=30) as client:
        for first_id in range(0, 15_000, 1000):
            client.upsert_items(range(first_id, first_id + 1000), np.random.rand(1000, 1024))
        client.take_snapshot()
        cluster.stop()
        # The node never loads all shards, so it may never answer the lookup for which `cluster up` waits.
        run_snapknn("cluster", "up", "--directory", cluster.directory, "--disk-limit=70MB", "--no-wait")
        wait_for_spill_failure(cluster, client)
        assert_peak_memory(cluster, LIMIT_MB)


def wait_for_failed_round(cluster, client):
    """Returns the problems of the status, once a round has failed and they name the disks as the cause."""

    def find_problems():
        assert_peak_memory(cluster, LIMIT_MB)
        logs = "".join(path.read_text() for path in cluster.directory.glob("logs/node-*.log"))
        problems = str(client.get_status()["problems"])
        has_failed = re.search(r"phase '\w+' failed: .*(cannot be spilled|No space left on device)", logs)
        return problems if has_failed and re.search("cannot be spilled|disk space", problems) else None

    return wait_until(find_problems, "a round fails, and the status names the cause")


def test_round_waits_for_space_on_full_file_systems(tmp_path):
    # In about one run of six, the rows fit into memory, and the round fails at its first segment instead.
    directories = (tmp_path / str(attempt) for attempt in range(8))
    assert any("cannot be spilled" in check_round_on_full_file_systems(path) for path in directories)


def check_round_on_full_file_systems(cluster_directory):
    """Returns the problems that the status had after the round's failure."""
    script = """directory=$1; shift
        mount --mkdir --types tmpfs --options size=2g tmpfs "$directory/node-0"
        for index in 2 1 0; do
            mkdir "$directory/node-0/$index"
            mount --mkdir --bind "$directory/node-0/$index" "$directory/node-$index"
        done
        "$0" cluster up --directory "$directory" --nodes 3 --threads-per-node 1 --snapshot-interval 0 "$@" """
    flags = [*FLAGS, "--dimension=4", "--k=200", "--disk-limit=640MB"]
    generator = np.random.default_rng(0)
    users, items = generator.random((8000, 4), np.float32), generator.random((4000, 4), np.float32)
    with contextlib.closing(Cluster(cluster_directory, dimension=4, k=200)) as cluster:
        command = ["unshare", *(["--map-root-user"] if os.geteuid() != 0 else []), "--mount"]
        subprocess.run([*command, "sh", "-ec", script, BINARY, cluster_directory, *flags], check=True)
        with snapknn.Client(cluster.endpoints, lookup_timeout=30) as client:
            client.upsert_items(range(len(items)), items)
            client.wait_until_visible(client.upsert_users(range(len(users)), users))
            wait_until(
                lambda: client.get_status()["disk_capacity_used"] == pytest.approx(0.35, abs=0.04),
                "disk_capacity_used is 0.35",
            )
            node = cluster.list_processes("node")[0]
            directory = Path(f"/proc/{node.pid}/root{node.data_directory}")
            with keep_disks_full([directory]):
                wait_until(lambda: os.statvfs(directory).f_bavail == 0, "the file system is full")
                client.expire_items(range(1000, len(items)))
                cluster.connect().execute_pipeline([["KNN.SNAPSHOT", "TIMEOUT", 1]])
                problems = wait_for_failed_round(cluster, client)
                assert_sample_is_exact(cluster, client, users, np.arange(len(items)), items)
            (directory / "other/file").unlink()
            assert client.take_snapshot().item_count == 1000
            assert_sample_is_exact(cluster, client, users, np.arange(1000), items)
            assert_peak_memory(cluster, LIMIT_MB)
    return problems
