"""Writes and checks an archive of one release's stored data: a cluster's directory and a backup.

    /usr/bin/python3 -m tests.compatibility.stored_data write tests/compatibility/VERSION.tar.xz

Add an archive with each release that changes a format. Never rewrite one, and never change the history below.
"""

import dataclasses
import shutil
import struct
import sys
import tarfile
import tempfile
import time
from contextlib import closing
from pathlib import Path

import numpy as np

from tests.fault.network import run_command
from tests.support.checked_cluster import CheckedCluster
from tests.support.client import Client, call_with_retries, is_healthy, wait_until
from tests.support.cluster import Cluster, run_snapknn
from tests.support.stored_vectors import count_files_with_bytes, wait_until_erased
from tests.support.write import NEVER, Write

SETTINGS = {"dimension": 8, "k": 5, "metric": "cosine", "window_ms": 100_000}
FLAGS = ["--shard-count", 6, "--region-count", 2]
TOKEN = "unpublished"
# The history of each archive extends that of the one before it.
# The binary that wrote "0.3.0-runs" had Tuning::max_unpacked_segment_count = 40, so it wrote delta runs.
# A development build of 0.6.0 wrote "format-6".
ARCHIVE_NAMES = ["0.1.0", "0.1.0-tokens", "0.2.0", "0.3.0", "0.3.0-runs", "0.4.0", "0.5.0", "format-6"]
ARCHIVE_NAMES += ["0.6.0", "0.6.0-compacted", "0.7.0", "0.8.0"]
TOKEN_REVISION, FEED_REVISION, ERASURE_REVISION, DELTA_RUN_REVISION = 1, 2, 3, 4
PACKED_COMPACTION_REVISION, BITMAP_REVISION, LABEL_REVISION = 6, 7, 8
LOAD_RUN_REVISION = 11
# These have a short --erase-timeout, under which no change record is a bitmap.
COMPACTED_ARCHIVE_NAMES = {"0.5.0", "0.6.0-compacted"}
ERASE_TIMEOUT_S = 10


def create_history(revision):
    """Returns the writes of each snapshot, and one more that no snapshot holds."""
    generator = np.random.RandomState(0)  # NumPy guarantees this stream across its versions.

    def draw_vectors(count, spread=1.0):
        return 1 + spread * generator.standard_normal((count, SETTINGS["dimension"]))

    history = [
        Write(
            item_ids=range(1500),
            item_vectors=draw_vectors(1500),
            user_ids=range(200),
            user_vectors=np.vstack([draw_vectors(120), draw_vectors(80, spread=0.01)]),
        ),
        # A viral topic, which makes hot items and hot bounds.
        Write(item_ids=range(2000, 2100), item_vectors=draw_vectors(100, spread=0.001)),
    ]
    for index in range(12):
        history.append(
            Write(
                item_ids=[3000 + index, 2**63 + index, 100 + index],
                item_vectors=draw_vectors(3),
                expire_times=[NEVER, 1000 * (index + 5), 50_000],
                expired_item_ids=[index],
                user_ids=[index, 1000 + index],
                user_vectors=draw_vectors(2),
                deleted_user_ids=[100 + index],
            )
        )
    if revision >= LABEL_REVISION:
        history.append(
            Write(
                item_ids=range(4000, 4300),
                item_vectors=draw_vectors(300),
                labels=[[f"lang:{index % 3}", f"créateur:{index % 50}"] for index in range(300)],
                relabeled_item_ids=range(2000, 2050),
                relabeled_labels=[["lang:0"]] * 50,
                filtered_user_ids=[*range(20, 60), *range(150, 160)],
                filters=[
                    {"any_of": [[f"lang:{index % 4}"]], "none_of": ["créateur:7"]} for index in range(50)
                ],
            )
        )
        history.append(
            Write(
                relabeled_item_ids=range(4000, 4030),
                relabeled_labels=[["lang:3"], []] * 15,
                user_ids=[20],
                user_vectors=draw_vectors(1),
                filtered_user_ids=[21, 22],
                filters=[{}, {"none_of": ["lang:0"]}],
            )
        )
    if revision >= FEED_REVISION:
        for index in range(4):
            history.append(
                Write(
                    excluded_user_ids=np.repeat(range(110, 130), 200),
                    excluded_item_ids=generator.randint(1000, 2100, 4000),
                    updated_item_ids=[500 + index],
                    updated_item_vectors=draw_vectors(1),
                    source=(f"partition-{index % 2}", index // 2, index // 2 + 1),
                )
            )
    if revision >= LABEL_REVISION:
        history[-1] = dataclasses.replace(
            history[-1],
            relabeled_item_ids=range(600, 700),
            relabeled_labels=[["lang:1"]] * 100,
            filtered_user_ids=[70],
            filters=[{"any_of": [["lang:1"]]}],
        )
    return history[:-1], history[-1]


def get_revision(path):
    return ARCHIVE_NAMES.index(path.name.removesuffix(".tar.xz"))


def send_history(client, history):
    """Sends each write with a fixed token as the result is iterated, and yields its position."""
    return (client.send_write(write, f"write-{index}") for index, write in enumerate(history))


def list_offsets(client):
    return [client.get_offset(f"partition-{index}") for index in range(2)]


def write_archive(path, directory):
    history, last_write = create_history(get_revision(path))
    has_packed_compactions = ARCHIVE_NAMES[get_revision(path)] in COMPACTED_ARCHIVE_NAMES
    flags = [*FLAGS, "--erase-timeout", f"{ERASE_TIMEOUT_S}s"] if has_packed_compactions else FLAGS
    with closing(Cluster(directory / "cluster", flags=flags, **SETTINGS)) as cluster:
        cluster.start()
        checked = CheckedCluster(cluster)
        for index, position in enumerate(send_history(cluster.connect(), history)):
            assert position == index + 1
            checked.oracle.apply_write(history[index])
            record = checked.check_snapshot(1000 * index)
            if (
                has_packed_compactions and index == 0
            ):  # An erasure pass packs the deltas after a pinned snapshot.
                checked.get_client().execute(
                    "KNN.EXPORT", "SNAPSHOT", record["snapshot"], "SHARD", 0, "USERS"
                )
        if has_packed_compactions:
            time.sleep(ERASE_TIMEOUT_S)
        assert record["hot_item_count"] > 0 and record["region_count"] > 1
        run_snapknn("backup", "--endpoint", cluster.endpoints[0], "--directory", directory / "backup")
        wait_until(lambda: checked.get_client().get_status()["phase"] == "idle", "the cluster is idle")
        if get_revision(path) >= LOAD_RUN_REVISION:
            for run_id in (1, 2):  # Both have the key 7.
                checked.get_client().execute("KNN.LOAD", run_id, run_id - 1, 7)
        checked.get_client().send_write(last_write, TOKEN)
    shutil.rmtree(directory / "cluster/logs")
    with tarfile.open(path, "w:xz", preset=9) as archive:
        for name in ("cluster", "backup"):
            archive.add(directory / name, name)


def finalize_upgrade(cluster, client):
    wait_until(lambda: is_healthy(client.get_status()), "the cluster is healthy")
    run_snapknn("upgrade", "finalize", "--endpoint", cluster.endpoints[0])
    status = call_with_retries(client.get_status)
    assert {node["max_cluster_version"] for node in status["nodes"]} == {status["cluster_version"]}


def check_archive(path, directory):
    """Needs its own network namespace, since the stored cluster has fixed ports."""
    run_command("ip", "link", "set", "lo", "up")
    run_command("tar", "--extract", "--no-same-owner", "--file", path, "--directory", directory)
    revision = get_revision(path)
    history, last_write = create_history(revision)
    deleted_vector = history[0].user_vectors[105]
    # The header of the edit that gave user 105 its first list, of 21 entries (docs/internals/formats.md).
    deleted_user_edit = struct.pack("<QBHH", 105, 6, 0, 21)
    if revision < PACKED_COMPACTION_REVISION:
        assert count_files_with_bytes(directory / "cluster", deleted_user_edit) > 0
    if revision == DELTA_RUN_REVISION:
        assert count_files_with_bytes(directory / "cluster", b"/data/delta_run/") > 0
    with closing(Cluster(directory / "cluster", **SETTINGS)) as cluster:
        cluster.start()
        checked = CheckedCluster(cluster)
        for index, write in enumerate(history):
            checked.oracle.apply_write(write)
            checked.oracle.take_snapshot(1000 * index)
        checked.check_lists()
        checked.check_lists(snapshot=len(history) - 1)
        user_ids = checked.oracle.list_user_ids(with_deleted=True)
        expected_lists = checked.get_client().get_lists(user_ids).entries

        if revision >= TOKEN_REVISION:
            checked.call_any_node(Client.send_write, history[0], "write-0")
            assert list(send_history(checked.get_client(), history)) == list(range(1, len(history) + 1))
        if revision >= FEED_REVISION:
            assert list_offsets(checked.get_client()) == [2, 2]
            assert checked.check_changes(len(history))
        if revision >= BITMAP_REVISION:
            for snapshot in range(1, len(history)):
                checked.check_changes(snapshot)
        # Versions 1 and 2 kept the IDs of deleted users, so the first erasure pass is due at once.
        if revision < ERASURE_REVISION:
            wait_until_erased(cluster, [deleted_vector])
            wait_until(
                lambda: not count_files_with_bytes(cluster.directory, deleted_user_edit),
                "no delta holds the deleted user's ID",
            )

        checked.oracle.apply_write(last_write)
        position = call_with_retries(lambda: checked.get_client().send_write(last_write, TOKEN))
        assert position == checked.get_client().get_record()["cutoff_position"] + 1
        checked.check_snapshot(20_000)
        checked.send_write(Write(expired_item_ids=range(2000, 2100)))
        # These times pass the explicit expire times, and then the window.
        for time_ms in (20_000, 50_000, 100_000):
            checked.check_snapshot(time_ms)
        finalize_upgrade(cluster, checked.get_client())
        checked.send_write(dataclasses.replace(history[1], item_ids=range(9000, 9100)))
        checked.check_snapshot(100_000)
        if revision >= LOAD_RUN_REVISION:
            writes = [["KNN.WRITE", "LOAD", run_id] for run_id in (1, 2)]
            superseded, current = checked.get_client().execute_pipeline(writes)
            assert "has superseded" in str(superseded) and current > position

    with closing(Cluster(directory / "restored", node_count=1, **SETTINGS)) as cluster:
        cluster.start()
        run_snapknn("restore", "--endpoint", cluster.endpoints[0], "--directory", directory / "backup")
        assert cluster.connect().get_lists(user_ids).entries == expected_lists
        assert list_offsets(cluster.connect()) == ([2, 1] if revision >= FEED_REVISION else [0, 0])


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as temporary_directory:
        action = {"write": write_archive, "check": check_archive}[sys.argv[1]]
        action(Path(sys.argv[2]), Path(temporary_directory))
