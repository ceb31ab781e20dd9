"""`snapknn export`, `backup` and `restore` on real clusters."""

import json
import shutil
import stat
import subprocess
import tarfile
import time
from pathlib import Path

import numpy as np
import pytest

import snapknn
from tests.support.client import wait_until
from tests.support.cluster import BINARY
from tests.support.windows import REPLAY_TIME, UNIX_TIME, check_window_starts_now, publish_new_item
from tests.tools.rows import (
    assert_contents,
    assert_exact_lists,
    count_acknowledged_requests,
    generate_vectors,
    get_error_output,
    run_command,
    save_array,
)

USERS, ITEMS = generate_vectors(200, 1), generate_vectors(600)
SETTINGS = {"window_ms": 5000}
CUTOFF_TIME_MS = 1000
# Items 0 to 199 expire at 2000, items 200 to 399 never, and items 400 to 599 with the window, at 6000.
EXPIRE_TIMES = np.repeat([2000, snapknn.NEVER, 6000], 200)


@pytest.fixture(scope="module")
def source(start_module_cluster):
    """Snapshot 1 holds USERS and ITEMS. Snapshot 2 lacks the first 100 items."""
    cluster = start_module_cluster(**SETTINGS)
    with snapknn.Client(cluster.endpoints) as client:
        client.upsert_items(range(400), ITEMS[:400], EXPIRE_TIMES[:400])
        client.upsert_items(range(400, 600), ITEMS[400:])
        client.upsert_users(range(200), USERS)
        client.take_snapshot(CUTOFF_TIME_MS)
        client.expire_items(range(100))
        client.take_snapshot(CUTOFF_TIME_MS)
    return cluster


@pytest.fixture
def backup(source, tmp_path):
    run_command(source, "backup", "--directory", tmp_path / "backup", "--snapshot", 1)
    return tmp_path / "backup"


@pytest.mark.parametrize(("flags", "first_item_id"), [(["--snapshot", 1], 0), ([], 100)])
def test_export_writes_one_snapshot(source, tmp_path, flags, first_item_id):
    run_command(source, "export", "--directory", tmp_path, "--vectors", *flags)
    files = {path.stem: np.load(path) for path in tmp_path.glob("*.npy")}
    assert sorted(files["user_ids"]) == list(range(200))
    assert sorted(files["item_ids"]) == list(range(first_item_id, 600))
    assert (files["user_vectors"] == USERS[files["user_ids"]]).all()
    assert (files["item_vectors"] == ITEMS[files["item_ids"]]).all()
    assert (files["expire_times"] == EXPIRE_TIMES[files["item_ids"]]).all()
    names = ("neighbor_ids", "neighbor_scores", "user_vectors", "item_ids", "item_vectors")
    assert_exact_lists(source, *(files[name] for name in names))


def test_export_refuses_an_occupied_directory_and_an_unpublished_snapshot(source, backup):
    assert "not an empty directory" in get_error_output(source, "export", "--directory", backup)
    assert "not published" in get_error_output(
        source, "export", "--directory", backup / "new", "--snapshot", 9
    )


@pytest.mark.parametrize("node_count", [1, 4])
def test_restore_gives_identical_lists_and_larger_numbers(source, backup, start_cluster, node_count):
    newest = source.connect().get_record()
    target = start_cluster(node_count=node_count, **SETTINGS)
    run_command(target, "restore", "--directory", backup)
    assert_contents(target, range(200), USERS, range(600), ITEMS)
    assert "not empty" in get_error_output(target, "restore", "--directory", backup)

    # This reader has seen a newer snapshot than the backup's.
    with snapknn.Client(target.endpoints, min_snapshot=newest["snapshot"]) as client:
        neighbors = client.get_neighbors(0)
        assert neighbors.snapshot > newest["snapshot"]
        assert neighbors.cutoff_time_ms == CUTOFF_TIME_MS
        assert client.delete_users([999]) > newest["cutoff_position"]
        assert [client.take_snapshot(time_ms).item_count for time_ms in (2000, 5999, 10**6)] == [
            400,
            400,
            200,
        ]


def test_restore_refuses_bad_backups_and_settings(source, backup, start_cluster, tmp_path):
    target = start_cluster(node_count=1, k=3, **SETTINGS)
    assert "the backup has --dimension 8 --k 5" in get_error_output(target, "restore", "--directory", backup)

    def restore_copy(name, edit_contents):
        copy = shutil.copytree(backup, tmp_path / "copy", dirs_exist_ok=True)
        (copy / name).write_bytes(edit_contents((copy / name).read_bytes()))
        return get_error_output(target, "restore", "--directory", copy, "--allow-other-settings")

    def set_field(name, value):
        return lambda text: json.dumps(json.loads(text) | {name: value}).encode()

    assert "user_vectors.npy is damaged" in restore_copy("user_vectors.npy", lambda data: data[:-1] + b"\1")
    assert "item_ids.npy is damaged" in restore_copy("item_ids.npy", lambda data: data[:-8])
    assert "do not match the checksum" in restore_copy("manifest.json", set_field("cutoff_time_ms", 0))
    assert "format_version is 6" in restore_copy("manifest.json", set_field("format_version", 6))
    assert "offsets.txt is damaged" in restore_copy("offsets.txt", lambda data: b"1 a\n")
    assert "not a complete backup" in get_error_output(target, "restore", "--directory", tmp_path)
    run_command(target, "restore", "--directory", backup, "--allow-other-settings", "--dry-run")
    assert target.connect().get_status()["last_position"] == 0

    run_command(target, "restore", "--directory", backup, "--allow-other-settings")
    assert_contents(target, range(200), USERS, range(600), ITEMS)


def test_interrupted_restore_resumes(backup, start_cluster, tmp_path):
    target = start_cluster(node_count=1, **SETTINGS)
    progress_file = tmp_path / "progress"
    arguments = [
        "--directory",
        backup,
        "--progress-file",
        progress_file,
        "--batch-size=48",
        "--connections=1",
    ]
    with subprocess.Popen([BINARY, "restore", "--endpoint", target.endpoints[0], *arguments]) as process:
        wait_until(lambda: count_acknowledged_requests(progress_file) >= 1, "one batch")
        process.kill()
    assert "Resuming" in run_command(target, "restore", *arguments).stdout
    assert_contents(target, range(200), USERS, range(600), ITEMS)


def test_backup_without_rows_restores_the_numbers(start_cluster, tmp_path):
    cluster = start_cluster(node_count=1)
    run_command(cluster, "backup", "--directory", tmp_path)
    run_command(cluster, "restore", "--directory", tmp_path)
    assert cluster.connect().get_record()["snapshot"] > 1


@pytest.mark.parametrize("snapshot_interval_ms", [0, 3_600_000])
def test_backup_covers_unpublished_writes(start_cluster, tmp_path, snapshot_interval_ms):
    cluster = start_cluster(node_count=1, snapshot_interval_ms=snapshot_interval_ms)
    run_command(cluster, "import", "--items", save_array(tmp_path / "items.npy", ITEMS))
    run_command(cluster, "backup", "--directory", tmp_path / "backup")
    assert sorted(np.load(tmp_path / "backup/item_ids.npy")) == list(range(600))


def test_backup_and_import_keep_the_clock_of_a_replay(start_cluster, tmp_path):
    cluster = start_cluster(node_count=1)
    replay_time_ms = 1_500_000_000_000
    with snapknn.Client(cluster.endpoints) as client:
        client.take_snapshot(replay_time_ms)
        client.upsert_items(range(600), ITEMS, replay_time_ms + 1)
        run_command(cluster, "backup", "--directory", tmp_path / "backup")
        run_command(cluster, "import", "--users", save_array(tmp_path / "users.npy", USERS), "--wait")
        record = client.get_snapshot_record()
    assert (record.cutoff_time_ms, record.item_count, record.user_count) == (replay_time_ms, 600, 200)
    assert len(np.load(tmp_path / "backup/item_ids.npy")) == 600


@pytest.mark.parametrize("has_snapshot", [False, True])
def test_restored_cluster_on_unix_time_is_no_replay(start_cluster, tmp_path, has_snapshot):
    original, restored = (start_cluster(node_count=1, window_ms=3_600_000) for _ in range(2))
    record = original.connect().take_snapshot() if has_snapshot else original.connect().get_record()
    run_command(original, "backup", "--directory", tmp_path)
    time.sleep(2)  # The backup's cutoff time is then older than the tolerance of a window.
    run_command(restored, "restore", "--directory", tmp_path)
    # The restore of a backup with a nonzero Unix time ends with one more snapshot.
    snapshot = restored.connect().get_record()["snapshot"] - int(has_snapshot)
    assert restored.connect().get_record(snapshot)["cutoff_time_ms"] == record["cutoff_time_ms"]
    restored.close()
    restored.start()
    newest = check_window_starts_now(restored)
    assert newest["time_source"] == UNIX_TIME and newest["cutoff_time_ms"] > record["cutoff_time_ms"]


def test_restored_replay_keeps_its_clock(start_cluster, tmp_path):
    replay_time_ms = 1_500_000_000_000
    original, restored = (start_cluster(node_count=1, **SETTINGS) for _ in range(2))
    original.connect().take_snapshot(replay_time_ms)
    run_command(original, "backup", "--directory", tmp_path)
    run_command(restored, "restore", "--directory", tmp_path)
    record, expire_time_ms = publish_new_item(restored)
    assert (record["time_source"], record["cutoff_time_ms"]) == (REPLAY_TIME, replay_time_ms)
    assert expire_time_ms == replay_time_ms + SETTINGS["window_ms"]


@pytest.mark.parametrize("command", ["backup", "export"])
def test_only_the_owner_can_read_the_files(source, tmp_path, command):
    run_command(source, command, "--directory", directory := tmp_path / "output")
    assert stat.S_IMODE(directory.stat().st_mode) == 0o700
    assert {stat.S_IMODE(path.stat().st_mode) for path in directory.iterdir()} == {0o600}


def extract_stored_backup(format_version: int, directory: Path) -> None:
    with tarfile.open(Path(__file__).with_name(f"backup-version-{format_version}.tar.xz")) as archive:
        for member in archive:
            (directory / member.name).write_bytes(archive.extractfile(member).read())


@pytest.mark.parametrize("format_version", [2, 3])
def test_backup_without_labels_is_restored(start_cluster, tmp_path, format_version):
    """The archive has the items 0 to 3, of which user 1 has excluded 0 and 2."""
    extract_stored_backup(format_version, tmp_path)
    cluster = start_cluster(node_count=1)
    run_command(cluster, "restore", "--directory", tmp_path)
    assert run_command(cluster, "offset", "clips").stdout == "7\n"
    with snapknn.Client(cluster.endpoints) as client:
        assert client.get_neighbors(1).item_ids.tolist() == [1, 3]


def test_backup_of_version_1_is_restored(start_cluster, tmp_path):
    """Release 0.1.0 wrote the archive. It accepted the expire time in microseconds that item 2 has."""
    extract_stored_backup(1, tmp_path)
    files = {path.stem: np.load(path) for path in tmp_path.glob("*.npy")}
    assert files["expire_times"].max() == 1_900_000_000_000_000
    cluster = start_cluster(node_count=1)
    run_command(cluster, "restore", "--directory", tmp_path)
    assert_contents(
        cluster, *(files[name] for name in ("user_ids", "user_vectors", "item_ids", "item_vectors"))
    )
    with snapknn.Client(cluster.endpoints) as client:
        assert [client.get_item(item_id).expire_time_ms for item_id in range(3)] == [-1, 2**42, -1]
