"""`import` and `restore` say before the first row whether the data fits."""

import json

import pytest

import snapknn
from tests.tools.rows import generate_vectors, get_error_output, run_command, save_array

DIMENSION, ITEM_COUNT = 64, 1000


def start_small_disk(start_cluster, limit_mb):
    flags = ["--disk-limit", f"{limit_mb}MB", "--memory-limit", "1GB"]
    return start_cluster(node_count=1, dimension=DIMENSION, k=50, thread_count=1, flags=flags)


def test_rows_beyond_the_capacity_are_refused_before_the_first_is_sent(start_cluster, tmp_path):
    cluster = start_small_disk(start_cluster, 40)
    items = save_array(tmp_path / "items.npy", generate_vectors(ITEM_COUNT, 1, DIMENSION))

    def list_arguments(user_count):
        users = save_array(tmp_path / "users.npy", generate_vectors(user_count, 2, DIMENSION))
        return ["--items", items, "--users", users, "--replace"]

    # A user takes 6.9 KB, so 5,360 fit.
    for flags in (["--dry-run"], []):
        error = get_error_output(cluster, "import", *list_arguments(5600), *flags)
        assert "1000 new items and 5600 new users do not fit: not enough disk space" in error
    with snapknn.Client(cluster.endpoints) as client:
        assert client.take_snapshot().item_count == 0
        assert "warning" not in run_command(cluster, "import", *list_arguments(5100), "--wait").stderr
        assert client.get_status()["disk_capacity_used"] == pytest.approx(0.95, abs=0.02)
    result = run_command(cluster, "import", *list_arguments(5100), "--dry-run")
    assert "fit only as far as they replace stored ones" in result.stderr
    assert "1000 new users do not fit" in get_error_output(cluster, "import", *list_arguments(6100))

    run_command(cluster, "backup", "--directory", tmp_path / "backup")
    error = get_error_output(
        start_small_disk(start_cluster, 30), "restore", "--directory", tmp_path / "backup", "--dry-run"
    )
    assert "5100 new users do not fit: not enough disk space" in error


def test_labels_count_toward_the_size_of_an_import(start_cluster, tmp_path):
    cluster = start_small_disk(start_cluster, 10)
    labels = [f"{index:060}" for index in range(16)]
    rows = ({"id": item_id, "vector": [1] * DIMENSION, "tags": labels} for item_id in range(5000))
    (path := tmp_path / "items.jsonl").write_text("\n".join(map(json.dumps, rows)))
    run_command(cluster, "import", "--items", path, "--dry-run")
    error = get_error_output(cluster, "import", "--items", path, "--labels-column", "tags", "--dry-run")
    assert "5000 new items and 0 new users do not fit: not enough disk space" in error
