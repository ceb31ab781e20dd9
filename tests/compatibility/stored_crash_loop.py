"""Writes and checks an archive of a cluster whose pending round takes release 0.3.0 above its memory limit.

SNAPKNN_BINARY=... /usr/bin/python3 -m tests.compatibility.stored_crash_loop write 0.3.0-crash-loop.tar.xz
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
from tests.support.oracle import compute_scores
from tests.support.write import Write

LIMIT_BYTES = 150 * 10**6
ROW_COUNT = 1000
EXCLUSION_LIMIT = 200
SETTINGS = {"dimension": 1024, "k": 5, "thread_count": 1, "exclusion_limit": EXCLUSION_LIMIT}
LAST_POSITION = 3


def create_vectors(seed):
    """Most components are 0, so that the archive is small."""
    vectors = np.zeros((ROW_COUNT, SETTINGS["dimension"]), np.float32)
    vectors[:, :2] = np.random.default_rng(seed).integers(100, size=(ROW_COUNT, 2))
    return vectors


def create_exclusions(first_item_id):
    return Write(
        excluded_user_ids=np.repeat(range(ROW_COUNT), EXCLUSION_LIMIT),
        excluded_item_ids=np.tile(first_item_id + np.arange(EXCLUSION_LIMIT), ROW_COUNT),
    )


def read_peak_bytes(cluster):
    return max(node.read_peak_resident_bytes() for node in cluster.list_processes("node"))


def write_archive(path, directory):
    flags = ["--memory-limit", f"{LIMIT_BYTES}B"]
    with closing(Cluster(directory / "cluster", flags=flags, **SETTINGS)) as cluster:
        cluster.start()
        client, ids = cluster.connect(), range(ROW_COUNT)
        client.send_write(Write(ids, create_vectors(0), user_ids=ids, user_vectors=create_vectors(1)))
        call_with_retries(lambda: client.send_write(create_exclusions(0), "first"))
        client.take_snapshot()
        assert client.send_write(create_exclusions(EXCLUSION_LIMIT)) == LAST_POSITION
        for _ in range(3):
            run_snapknn("cluster", "up", "--directory", cluster.directory, "--no-wait")
            wait_until(lambda: read_peak_bytes(cluster) > LIMIT_BYTES, "a node exceeds its limit")
            cluster.kill()
    shutil.rmtree(directory / "cluster/logs")
    with tarfile.open(path, "w:xz", preset=9) as archive:
        archive.add(directory / "cluster", "cluster")


def check_archive(path, directory):
    """Needs its own network namespace, since the stored cluster has fixed ports."""
    run_command("ip", "link", "set", "lo", "up")
    run_command("tar", "--extract", "--no-same-owner", "--file", path, "--directory", directory)
    with closing(Cluster(directory / "cluster", **SETTINGS)) as cluster:
        cluster.start()
        client = cluster.connect()
        assert call_with_retries(client.take_snapshot)["cutoff_position"] == LAST_POSITION
        assert read_peak_bytes(cluster) <= LIMIT_BYTES
        user_ids = range(0, ROW_COUNT, 20)
        entries = call_with_retries(lambda: client.get_lists(user_ids)).entries
        item_ids = np.r_[:EXCLUSION_LIMIT, 2 * EXCLUSION_LIMIT : ROW_COUNT]
        for entry, vector in zip(entries, create_vectors(1)[user_ids], strict=True):
            scores = compute_scores(cluster.metric, vector, create_vectors(0)[item_ids])
            assert list(entry.ids) == list(item_ids[np.argsort(scores, kind="stable")[: cluster.k]])


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as temporary_directory:
        action = {"write": write_archive, "check": check_archive}[sys.argv[1]]
        action(Path(sys.argv[2]), Path(temporary_directory))
