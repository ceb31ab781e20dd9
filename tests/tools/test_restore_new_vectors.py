"""`restore --users --items`, and backups of a cluster with a model."""

import json
import subprocess
import tarfile
from pathlib import Path

import numpy as np
import pytest

import snapknn
from tests.support.client import wait_until
from tests.support.cluster import BINARY
from tests.tools.rows import (
    assert_contents,
    count_acknowledged_requests,
    format_json_lines,
    generate_vectors,
    get_error_output,
    run_command,
    save_array,
)

ROW_COUNT, FIRST_EXPIRE_TIME_MS, SOURCE_NAME = 300, 4 * 10**12, 'views "é"\n\\/0'
ITEM_IDS = [2**64 - 1 - 7 * index for index in range(ROW_COUNT)]
ITEMS, USERS = generate_vectors(ROW_COUNT + 1, 1, 4), generate_vectors(ROW_COUNT + 1, 2, 4)


def get_labels(index):
    return [f"label {index}\n"] * (index % 3 > 0)


def get_filter(index):
    return {"none_of": [f"unused {index}"]} if index % 5 == 0 else {}


@pytest.fixture(scope="module")
def backup(start_module_cluster, tmp_path_factory):
    cluster = start_module_cluster(node_count=1, dimension=1, exclusion_limit=2, flags=["--model", "v1"])
    with snapknn.Client(cluster.endpoints, model="v1") as client:
        indexes, vectors = range(ROW_COUNT), np.ones((ROW_COUNT, 1))
        times = [FIRST_EXPIRE_TIME_MS + index if index % 7 else snapknn.NEVER for index in indexes]
        client.upsert_items(ITEM_IDS, vectors, times, labels=list(map(get_labels, indexes)))
        client.upsert_users(indexes, vectors, filters=list(map(get_filter, indexes)))
        client.write_atomically(
            excluded_user_ids=0, excluded_item_ids=ITEM_IDS[:2], source=(SOURCE_NAME, 0, 500)
        )
    directory = tmp_path_factory.mktemp("backup")
    run_command(cluster, "backup", "--directory", directory)
    return directory


def interrupt_restore(cluster, command, progress_file, request_count):
    """Kills `command` once `progress_file` has `request_count` acknowledged requests."""
    with subprocess.Popen([BINARY, *map(str, command), "--endpoint", cluster.endpoints[0]]) as process:
        try:
            wait_until(
                lambda: count_acknowledged_requests(progress_file) >= request_count,
                f"{request_count} requests",
            )
        finally:
            process.kill()


@pytest.mark.parametrize("is_interrupted", [False, True])
def test_takes_only_the_vectors_from_the_files(start_cluster, backup, tmp_path, is_interrupted):
    cluster = start_cluster(
        node_count=1, dimension=4, metric="cosine", exclusion_limit=2, flags=["--model", "v2"]
    )
    # The files have one row that the backup lacks, a stale duplicate, and expire times that must be ignored.
    order = np.random.default_rng(0).permutation(ROW_COUNT + 1)
    item_lines = format_json_lines([ITEM_IDS[0]], USERS[:1]) + format_json_lines(
        [[*ITEM_IDS, 5][index] for index in order], ITEMS[order], expire_time_ms=7, ttl=1
    )
    (tmp_path / "items.jsonl").write_bytes(item_lines)
    users = [
        "--users",
        save_array(tmp_path / "users.npy", USERS[order]),
        "--user-ids",
        save_array(tmp_path / "ids.npy", order),
    ]
    command = ["restore", "--directory", backup, "--items", tmp_path / "items.jsonl"]
    command += ["--batch-size", 96 if is_interrupted else 500]

    assert "--users and --items take new vectors" in get_error_output(cluster, *command[:3])
    assert "has --k 5 --metric l2, but the cluster has --k 5 --metric cosine" in get_error_output(
        cluster, *command, *users, "--model", "v2"
    )
    command += ["--allow-other-settings"]
    assert "--model is missing" in get_error_output(cluster, *command, *users)
    command += ["--model", "v2"]
    assert f"{ROW_COUNT} users of the backup have no vector" in get_error_output(cluster, *command)
    assert "from the backup" in get_error_output(cluster, *command, *users, "--labels-column", "labels")
    assert cluster.connect().get_status()["last_position"] == 0

    command += users
    if is_interrupted:
        command += ["--progress-file", tmp_path / "progress", "--connections", 1]
        interrupt_restore(cluster, command, tmp_path / "progress", request_count=1)
    result = run_command(cluster, *command)
    assert ("Resuming" in result.stdout) == is_interrupted
    errors = result.stderr
    assert "1 items are skipped" in errors
    assert "1 users are skipped" in errors
    assert "1 rows are skipped because a later row" in errors
    with snapknn.Client(cluster.endpoints) as client:
        for index, item_id in enumerate(ITEM_IDS):
            item = client.get_item(item_id)
            assert item.vector.tolist() == ITEMS[index].tolist()
            assert item.expire_time_ms == (FIRST_EXPIRE_TIME_MS + index if index % 7 else snapknn.NEVER)
            assert (list(item.labels), client.get_user_filter(index)) == (
                get_labels(index),
                get_filter(index),
            )
            assert client.get_user_vector(index).tolist() == USERS[index].tolist()
        assert client.get_offset(SOURCE_NAME) == 500
        assert set(client.search_items(user_id=0, count=1000).item_ids.tolist()) == set(ITEM_IDS[2:])
        client.wait_until_visible(client.exclude_items(0, [ITEM_IDS[2]]))  # It ends the oldest exclusion.
        assert set(ITEM_IDS) - set(client.search_items(user_id=0, count=1000).item_ids.tolist()) == set(
            ITEM_IDS[1:3]
        )
        client.wait_until_visible(client.exclude_items(0, [1, 2]))
    assert_contents(cluster, range(ROW_COUNT), USERS[:-1], ITEM_IDS, ITEMS[:-1])


def test_drop_missing_leaves_rows_out(start_cluster, backup, tmp_path):
    cluster = start_cluster(node_count=1, dimension=4, exclusion_limit=2)
    (tmp_path / "items.jsonl").write_bytes(format_json_lines(ITEM_IDS[2:-1], ITEMS[2:-2]))
    command = ["restore", "--directory", backup, "--items", tmp_path / "items.jsonl"]
    command += ["--users", save_array(tmp_path / "users.npy", USERS[:10]), "--row-indices-as-ids"]
    assert "3 items of the backup have no vector" in get_error_output(cluster, *command)
    run_command(cluster, *command, "--drop-missing")
    assert_contents(cluster, range(10), USERS[:10], ITEM_IDS[2:-1], ITEMS[2:-2])


def test_refuses_an_array_without_ids(start_cluster, backup, tmp_path):
    """The users' IDs are 0 to ROW_COUNT - 1, so the row indices would match, and name the wrong users."""
    cluster = start_cluster(node_count=1, dimension=4, exclusion_limit=2)
    user_ids = np.load(backup / "user_ids.npy")
    assert user_ids.tolist() != list(range(ROW_COUNT))
    (tmp_path / "items.jsonl").write_bytes(format_json_lines(ITEM_IDS, ITEMS[:-1]))
    command = ["restore", "--directory", backup, "--items", tmp_path / "items.jsonl"]
    command += ["--users", save_array(tmp_path / "users.npy", USERS[user_ids])]
    assert f"users.npy has no IDs. Pass --user-ids, such as {backup}/user_ids.npy" in get_error_output(
        cluster, *command
    )
    assert cluster.connect().get_status()["last_position"] == 0
    run_command(cluster, *command, "--user-ids", backup / "user_ids.npy")
    assert_contents(cluster, range(ROW_COUNT), USERS[:-1], ITEM_IDS, ITEMS[:-1])


def test_the_backups_own_vectors_keep_their_model(start_cluster, backup):
    manifest = json.loads((backup / "manifest.json").read_text())
    assert (manifest["format_version"], manifest["model"]) == (5, "v1")
    other, same = (
        start_cluster(node_count=1, dimension=1, exclusion_limit=2, flags=["--model", model])
        for model in ("v2", "v1")
    )
    command = ["restore", "--directory", backup]
    for flags in ([], ["--model", "v2", "--allow-other-settings"]):
        assert "the backup's model is 'v1', but" in get_error_output(other, *command, *flags)
    assert f"{ROW_COUNT} items" in run_command(same, *command).stdout


def test_restores_a_stored_backup_of_version_5(start_cluster, tmp_path):
    with tarfile.open(Path(__file__).with_name("backup-version-5.tar.xz")) as archive:
        archive.extractall(tmp_path)
    cluster = start_cluster(node_count=1, dimension=1, flags=["--model", "v1"])
    run_command(cluster, "restore", "--directory", tmp_path)
    with snapknn.Client(cluster.endpoints) as client:
        # The user has excluded item 1, and its filter refuses item 2.
        assert (client.get_neighbors(7).item_ids.tolist(), client.get_offset("log")) == ([3], 9)
        assert client.get_snapshot_record().item_count == 3
