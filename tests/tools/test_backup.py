"""`snapknn export`, `backup` and `restore` on real clusters."""

import json
import shutil
import subprocess

import numpy as np
import pytest

import snapknn
from tests.support.client import wait_until
from tests.support.cluster import BINARY
from tests.tools.rows import (
    assert_contents,
    assert_exact_lists,
    generate_vectors,
    get_error_output,
    run_command,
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
    assert "format_version is 2" in restore_copy("manifest.json", set_field("format_version", 2))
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
        wait_until(lambda: progress_file.exists() and progress_file.read_text().count("\n") > 1, "one batch")
        process.kill()
    assert "Resuming" in run_command(target, "restore", *arguments).stdout
    assert_contents(target, range(200), USERS, range(600), ITEMS)


def test_backup_without_rows_restores_the_numbers(start_cluster, tmp_path):
    cluster = start_cluster(node_count=1)
    run_command(cluster, "backup", "--directory", tmp_path)
    run_command(cluster, "restore", "--directory", tmp_path)
    assert cluster.connect().get_record()["snapshot"] > 1
