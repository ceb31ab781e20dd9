"""Writes and checks an archive of a cluster whose snapshots have stopped on full disks under release 0.3.0.

SNAPKNN_BINARY=... /usr/bin/python3 -m tests.compatibility.stored_full_disks write 0.3.0-full-disks.tar.xz
"""

import shutil
import sys
import tarfile
import tempfile
from contextlib import closing
from pathlib import Path

import numpy as np

from tests.fault.network import run_command
from tests.support.client import call_with_retries, wait_until
from tests.support.cluster import Cluster, run_snapknn
from tests.support.write import Write

USER_COUNT = 4000
ITEM_COUNT = 1000
SETTINGS = {"node_count": 4, "dimension": 1, "k": 50, "thread_count": 1}
EXPIRY_POSITION = 2


def get_status(cluster):
    return call_with_retries(cluster.connect().get_status)


def is_expiry_published(cluster):
    return get_status(cluster)["snapshot"]["cutoff_position"] >= EXPIRY_POSITION


def write_archive(path, directory):
    """All users have the same list, so that the archive is small."""
    flags = ["--disk-limit", "10MB", "--memory-limit", "500MB"]
    with closing(Cluster(directory / "cluster", flags=flags, **SETTINGS)) as cluster:
        cluster.start()
        client = cluster.connect()
        items = range(ITEM_COUNT), np.arange(ITEM_COUNT).reshape(-1, 1)
        client.send_write(Write(*items, user_ids=range(USER_COUNT), user_vectors=np.zeros((USER_COUNT, 1))))
        client.take_snapshot()
        loaded = get_status(cluster)
        assert loaded["disk_capacity_used"] < 1
        assert client.send_write(Write(expired_item_ids=range(ITEM_COUNT // 2))) == EXPIRY_POSITION
        client.execute("KNN.ADMIN", "SET", "SNAPSHOT-INTERVAL", 1000)
        wait_until(lambda: get_status(cluster)["epoch"] > loaded["epoch"] + 5, "the round keeps failing")
        assert not is_expiry_published(cluster)
    shutil.rmtree(directory / "cluster/logs")
    with tarfile.open(path, "w:xz", preset=9) as archive:
        archive.add(directory / "cluster", "cluster")


def check_archive(path, directory):
    """Needs its own network namespace, since the stored cluster has fixed ports."""
    run_command("ip", "link", "set", "lo", "up")
    run_command("tar", "--extract", "--no-same-owner", "--file", path, "--directory", directory)
    with closing(Cluster(directory / "cluster", **SETTINGS)) as cluster:
        run_snapknn("cluster", "up", "--directory", cluster.directory, "--no-wait")
        # The old and the new lists together exceed the disks.
        remedy = "before the pending snapshots are published. Add nodes, or raise --disk-limit"
        wait_until(lambda: remedy in str(get_status(cluster)["problems"]), "the status names the remedy")
        assert get_status(cluster)["disk_capacity_used"] > 2
        cluster.stop()
        run_snapknn("cluster", "up", "--directory", cluster.directory, "--disk-limit=40MB")
        wait_until(lambda: is_expiry_published(cluster), "the expiry is published")
        wait_until(
            lambda: 0.7 < get_status(cluster)["disk_capacity_used"] < 1, "disk_capacity_used is 0.7 to 1"
        )
        client = cluster.connect()
        entries = call_with_retries(lambda: client.get_lists(range(USER_COUNT))).entries
        assert {tuple(entry.ids) for entry in entries} == {tuple(ITEM_COUNT // 2 + np.arange(cluster.k))}
        call_with_retries(lambda: client.send_write(Write([0], [[0]])))


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as temporary_directory:
        action = {"write": write_archive, "check": check_archive}[sys.argv[1]]
        action(Path(sys.argv[2]), Path(temporary_directory))
