"""`snapknn join` writes the lists that a cluster would publish."""

import json
import types

import numpy as np
import pytest

import snapknn
from tests.support.cluster import run_snapknn
from tests.support.labels import LabelSource
from tests.support.oracle import Oracle
from tests.support.write import Write
from tests.tools.rows import assert_exact_lists, format_json_lines, generate_vectors, run_command, save_array

LIST_FILES = ("user_ids", "list_lengths", "neighbor_ids", "neighbor_scores")


def load_lists(directory):
    """Returns the arrays of LIST_FILES, ordered by user ID."""
    arrays = [np.load(directory / f"{name}.npy") for name in LIST_FILES]
    return [array[np.argsort(arrays[0])] for array in arrays]


def save_input(directory, users, items):
    return [
        "--users",
        save_array(directory / "users.npy", users),
        "--items",
        save_array(directory / "items.npy", items),
    ]


@pytest.mark.parametrize("metric", ["l2", "inner_product", "cosine"])
def test_files_equal_the_export_of_a_cluster(start_cluster, tmp_path, metric):
    """The items have ties, replaced rows and expired rows, and only some rows fit the cache."""
    vectors = np.tile(generate_vectors(1500), (2, 1))
    (items := tmp_path / "items").mkdir()
    (items / "1.jsonl").write_bytes(format_json_lines(range(-1000, 2000), vectors, expire_time_ms=2**42))
    (items / "2.jsonl").write_bytes(format_json_lines(range(600), generate_vectors(600, seed=1)))
    (items / "3.jsonl").write_bytes(format_json_lines(range(300), vectors[:300], expire_time_ms=10**12))
    (users := tmp_path / "users.jsonl").write_bytes(
        format_json_lines([*range(-5, 295), 7], generate_vectors(301, seed=2))
    )
    flags = ["--users", users, "--items", items, "--signed-ids", "--last-file-wins", "--cache-size=50KiB"]
    run_snapknn("join", *flags, "--directory", tmp_path / "join", "--k=9", "--metric", metric, "--threads=3")

    cluster = start_cluster(node_count=1, dimension=8, k=9, metric=metric)
    run_command(cluster, "import", *flags)
    with snapknn.Client(cluster.endpoints) as client:
        client.take_snapshot()  # Unlike --wait, it starts Unix time, so that items expire.
    run_command(cluster, "export", "--directory", tmp_path / "export", "--signed-ids")
    for actual, expected in zip(load_lists(tmp_path / "join"), load_lists(tmp_path / "export"), strict=True):
        assert (actual.dtype, actual.shape) == (expected.dtype, expected.shape)
        assert actual.tobytes() == expected.tobytes()
    manifest = json.loads((tmp_path / "join/manifest.json").read_text())
    assert (manifest["user_count"], manifest["item_count"]) == (300, 2700)


def test_lists_follow_labels_and_filters(tmp_path):
    source = LabelSource(np.random.default_rng(0))
    users, filters = np.tile(generate_vectors(100), (2, 1)), source.draw_filters(200)
    items, labels = np.tile(generate_vectors(3000, seed=1), (2, 1)), source.draw_labels(6000)
    flags = save_input(tmp_path, users, items)
    for name, rows in ("item-labels", labels), ("user-filters", filters):
        (tmp_path / name).write_text("".join(json.dumps(row) + "\n" for row in rows) + "\n")
        flags += [f"--{name}", tmp_path / name]
    run_snapknn("join", *flags, "--directory", tmp_path / "join", "--k=9")
    oracle = Oracle(8, 9, "l2")
    oracle.apply_write(Write(range(6000), items, labels=labels))
    oracle.apply_write(
        Write(user_ids=range(200), user_vectors=users, filtered_user_ids=range(200), filters=filters)
    )
    oracle.take_snapshot(0)
    expected_lists = oracle.compute_lists((1, user_id) for user_id in range(200))
    for user_id, length, item_ids, _ in zip(*load_lists(tmp_path / "join"), strict=True):
        assert item_ids[:length].tolist() == expected_lists[1, int(user_id)].ids.tolist()


@pytest.mark.parametrize(("user_count", "item_count"), [(50_000, 300), (5, 3), (5, 0), (0, 5)])
def test_lists_are_exact_for_any_row_counts(tmp_path, user_count, item_count):
    users, items = generate_vectors(user_count), generate_vectors(item_count, seed=1)
    run_snapknn(
        "join", *save_input(tmp_path, users, items), "--directory", tmp_path / "lists", "--k=5", "--threads=1"
    )
    user_ids, lengths, item_ids, scores = load_lists(tmp_path / "lists")
    assert user_ids.tolist() == list(range(user_count))
    assert lengths.tolist() == [min(5, item_count)] * user_count
    settings = types.SimpleNamespace(metric="l2", k=5)
    assert_exact_lists(settings, item_ids[::97], scores[::97], users[::97], range(item_count), items)


@pytest.mark.parametrize(
    ("users", "items", "message"),
    [
        (np.ones((2, 3)), np.ones((2, 4)), "has dimension 3, but the first row has dimension 4"),
        (np.ones((2, 1025)), np.ones((2, 1025)), "has dimension 1025; expected 1 to 1024"),
        (np.zeros((2, 4)), np.ones((2, 4)), "a zero vector has no cosine score"),
        (np.ones((0, 4)), np.ones((0, 4)), "have no rows"),
    ],
)
def test_invalid_input_writes_nothing(tmp_path, users, items, message):
    flags = [*save_input(tmp_path, users, items), "--directory", tmp_path / "lists", "--metric=cosine"]
    result = run_snapknn("join", *flags, check=False)
    assert result.returncode == 1 and message in result.stderr
    assert not (tmp_path / "lists").exists()


def test_directory_with_files_is_refused(tmp_path):
    flags = save_input(tmp_path, np.ones((2, 4)), np.ones((2, 4)))
    assert (
        "not an empty directory" in run_snapknn("join", *flags, "--directory", tmp_path, check=False).stderr
    )
