"""Writes and checks an archive of clusters from a release that did not record the source of a cutoff time.

    SNAPKNN_BINARY=... /usr/bin/python3 -m tests.compatibility.stored_clocks write VERSION-clocks.tar.xz

Each cluster is named after the origin of its newest cutoff time, and has one write that no snapshot holds.
"""

import shutil
import sys
import tarfile
import tempfile
import time
from contextlib import closing
from pathlib import Path

from tests.fault.network import run_command
from tests.support.client import call_with_retries
from tests.support.cluster import Cluster, run_snapknn
from tests.support.windows import (
    REPLAY_TIME,
    UNIX_TIME,
    UNKNOWN_TIME,
    check_window_starts_now,
    publish_new_item,
)
from tests.support.write import pack_ids, pack_vectors

SETTINGS = {"node_count": 1, "dimension": 1, "window_ms": 3_600_000}
ARCHIVE_NAMES = ["0.1.0-clocks", "0.2.0-clocks"]
REPLAY_TIME_MS = 1_700_000_000_000


def run_tool(cluster, command, directory):
    run_snapknn(command, "--endpoint", cluster.endpoints[0], "--directory", directory)


def write_row(client, section):
    client.execute("KNN.WRITE", section, pack_ids([1]), pack_vectors([1]))  # Release 0.1.0 has no FORMAT.


def write_archive(path, directory):
    for name in ("replay", "unix", "restored"):
        with closing(Cluster(directory / name, **SETTINGS)) as cluster:
            cluster.start()
            client = cluster.connect()
            if name == "restored":
                run_tool(cluster, "restore", directory / "unix-backup")
            else:
                write_row(client, "ITEMS")
                client.take_snapshot(REPLAY_TIME_MS if name == "replay" else None)
                run_tool(cluster, "backup", directory / f"{name}-backup")
                time.sleep(2)
            write_row(client, "USERS")
        shutil.rmtree(directory / name / "logs")
    with tarfile.open(path, "w:xz", preset=9) as archive:
        for child in directory.iterdir():
            archive.add(child, child.name)


def check_backup_keeps_time(cluster, backup_directory, time_source):
    client = cluster.connect()
    previous = call_with_retries(client.get_record)
    run_tool(cluster, "backup", backup_directory)
    record = client.get_record()
    assert (
        record["snapshot"] > previous["snapshot"] and record["cutoff_time_ms"] == previous["cutoff_time_ms"]
    )
    assert (record["item_count"], record["time_source"]) == (previous["item_count"], time_source)
    assert record["item_count"] > 0


def check_archive(path, directory):
    """Needs its own network namespace, since the stored clusters have fixed ports."""
    run_command("ip", "link", "set", "lo", "up")
    run_command("tar", "--extract", "--no-same-owner", "--file", path, "--directory", directory)
    with closing(Cluster(directory / "replay", **SETTINGS)) as cluster:
        cluster.start()
        check_backup_keeps_time(cluster, directory / "new-replay-backup", REPLAY_TIME)
        assert publish_new_item(cluster)[1] == REPLAY_TIME_MS + cluster.window_ms

    with closing(Cluster(directory / "unix", **SETTINGS)) as cluster:
        cluster.start()
        assert check_window_starts_now(cluster)["time_source"] == UNIX_TIME

    # A restored cluster and a backup do not show whether their original was a replay.
    for name in ("restored", "replay-backup", "unix-backup"):
        with closing(Cluster(directory / name.replace("backup", "restored"), **SETTINGS)) as cluster:
            cluster.start()
            if name != "restored":
                run_tool(cluster, "restore", directory / name)
                write_row(cluster.connect(), "USERS")
            check_backup_keeps_time(cluster, directory / f"new-{name}-backup", UNKNOWN_TIME)
            check_window_starts_now(cluster)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as temporary_directory:
        action = {"write": write_archive, "check": check_archive}[sys.argv[1]]
        action(Path(sys.argv[2]), Path(temporary_directory))
