"""Labels and filters through the Python client, the command line, backups, verify and bench."""

import json

import numpy as np
import pytest

import snapknn
from tests.support.cluster import run_snapknn
from tests.support.labels import LabelSource
from tests.support.oracle import Oracle
from tests.support.write import Write
from tests.tools.rows import generate_vectors, get_error_output, run_command

GERMAN = {"any_of": [["de"]]}


def load_random_rows(client, item_count=600, user_count=100):
    """Returns the expected list of each user."""
    source = LabelSource(np.random.default_rng(1))
    item_ids, item_vectors, labels = (
        range(item_count),
        generate_vectors(item_count),
        source.draw_labels(item_count),
    )
    user_ids, user_vectors, filters = (
        range(user_count),
        generate_vectors(user_count, 1),
        source.draw_filters(user_count),
    )
    client.upsert_items(item_ids, item_vectors, labels=labels)
    client.wait_until_visible(client.upsert_users(user_ids, user_vectors, filters=filters))
    oracle = Oracle(8, 5, "l2")
    oracle.apply_write(Write(item_ids, item_vectors, labels=labels))
    oracle.apply_write(
        Write(user_ids=user_ids, user_vectors=user_vectors, filtered_user_ids=user_ids, filters=filters)
    )
    oracle.take_snapshot(0)
    return [
        entry.ids.tolist() for entry in oracle.compute_lists((1, user_id) for user_id in user_ids).values()
    ]


def read_lists(client, user_ids):
    batch = client.get_neighbor_batch(user_ids, require_newest=True)
    return [row[:length].tolist() for row, length in zip(batch.item_ids, batch.lengths, strict=True)]


def test_python_methods(client):
    def publish_lists():
        client.take_snapshot()
        return read_lists(client, [1, 2])

    client.upsert_items([1, 2, 3], np.outer([1, 2, 3], np.ones(8)), labels=[{"de", "x"}, None, ("fr",)])
    client.upsert_users([1, 2], np.zeros((2, 8)), filters=[GERMAN, None])
    assert publish_lists() == [[1], [1, 2, 3]]
    assert (client.get_item(1).labels, client.get_item(2).labels) == (("de", "x"), ())
    assert [client.get_user_filter(user_id) for user_id in (1, 2, 3)] == [GERMAN, {}, None]

    client.relabel_items([3, 404], [["de"], ["de"]])
    client.update_items([1], np.full(8, 9))
    client.upsert_users([1], np.ones(8))
    client.set_filters([2, 404], {"none_of": ["de"]})
    assert publish_lists() == [[3, 1], [2]]
    assert client.search_items(user_id=1, filter={"none_of": ["x"]}).item_ids.tolist() == [3]
    assert client.search_items(item_id=2, filter=GERMAN).item_ids.tolist() == [3, 1]

    client.write_atomically(
        item_ids=[4],
        item_vectors=np.zeros(8),
        labels=[["de"]],
        relabeled_item_ids=[1],
        relabeled_labels=[[]],
        user_ids=[2],
        user_vectors=np.zeros(8),
        filters=[{"any_of": [["unknown"]]}],
    )
    assert publish_lists() == [[4, 3], []]
    assert client.get_neighbors(2).is_present


def test_python_checks_every_row_before_it_sends_one(client):
    position = client.get_status()["last_position"]
    for row, cause in [
        ("de", "expected a list of strings"),
        ([7], "expected a string"),
        ([["a"]], "expected a string"),
        ([""], "0 bytes"),
        (["é" * 65], "130 bytes"),
        (["\ud800"], "not valid Unicode"),
        (map(str, range(257)), "257 distinct labels"),
    ]:
        with pytest.raises(snapknn.InvalidError, match=rf"labels\[1\] \(ID 6\): .*{cause}"):
            client.relabel_items([5, 6], [["a"], row])
    for row, cause in [
        ({"all_of": []}, "the key 'all_of'"),
        ({"any_of": ["de"]}, "a clause of any_of is 'de'"),
        ({"any_of": [[]]}, "an empty clause"),
        ({"any_of": [[str(index)] for index in range(9)]}, "9 distinct clauses"),
        ({"none_of": "de"}, "none_of is 'de'"),
        (["de"], "expected a dict"),
    ]:
        with pytest.raises(snapknn.InvalidError, match=rf"filters\[1\] \(ID 6\): .*{cause}"):
            client.set_filters([5, 6], [{}, row])
    with pytest.raises(snapknn.InvalidError, match="labels has 1 rows, but there are 2 IDs"):
        client.upsert_items([5, 6], generate_vectors(2), labels=[["a"]])
    with pytest.raises(snapknn.InvalidError, match="filters has 1 rows, but there are 0 IDs"):
        client.write_atomically(filters=[GERMAN])
    assert client.get_status()["last_position"] == position


def test_command_line(empty_cluster, client):
    client.upsert_items([1, 2, 3], np.outer([1, 2, 3], np.ones(8)))
    client.upsert_users([7], np.zeros(8))
    for item_id, labels in (2, '["de", "a,b"]'), (3, '["de"]'):
        run_command(empty_cluster, "relabel", item_id, labels)
    run_command(empty_cluster, "set-filter", 7, json.dumps(GERMAN))
    client.take_snapshot()
    assert read_lists(client, [7]) == [[2, 3]]
    output = run_command(
        empty_cluster, "search", "--user", 7, "--filter", '{"none_of": ["a,b"]}', "--json"
    ).stdout
    assert json.loads(output)["item_ids"] == ["3"]
    assert "an empty clause" in get_error_output(empty_cluster, "set-filter", 7, '{"any_of": [[]]}')


def test_backup_restore_and_verify(empty_cluster, client, start_cluster, tmp_path):
    expected_lists = load_random_rows(client)
    assert {0, 5} <= set(map(len, expected_lists))
    assert read_lists(client, range(100)) == expected_lists
    run_command(empty_cluster, "verify")
    run_command(empty_cluster, "backup", "--directory", tmp_path / "backup")
    target = start_cluster(node_count=1)
    labels_file = tmp_path / "backup/item_labels.jsonl"
    contents = labels_file.read_bytes()
    labels_file.write_bytes(contents.replace(b"lang:de", b"lang:en"))
    assert "item_labels.jsonl is damaged" in get_error_output(
        target, "restore", "--directory", tmp_path / "backup"
    )
    labels_file.write_bytes(contents)
    run_command(target, "restore", "--directory", tmp_path / "backup", "--batch-size", "1KiB")
    with snapknn.Client(target.endpoints) as restored:
        assert read_lists(restored, range(100)) == expected_lists
        for row_id in range(100):
            assert restored.get_item(row_id).labels == client.get_item(row_id).labels
            assert restored.get_user_filter(row_id) == client.get_user_filter(row_id)


def test_large_filters_are_divided_into_requests_that_a_small_node_accepts(start_limited_cluster, tmp_path):
    """The filters have 20 MB, and a request may have 16 MB."""
    large_filter = {"none_of": sorted(str(index).ljust(128, "x") for index in range(1024))}
    source, client = start_limited_cluster(512, node_count=1)
    row_counts = []
    client.upsert_users(
        range(150), generate_vectors(150), filters=large_filter, on_progress=row_counts.append
    )
    assert sum(row_counts) == 150 and max(row_counts) * len(json.dumps(large_filter)) < 4.3e6
    run_command(source, "backup", "--directory", tmp_path / "backup")
    target, restored = start_limited_cluster(512, node_count=1)
    run_command(target, "restore", "--directory", tmp_path / "backup", "--batch-size", "16MiB")
    assert all(restored.get_user_filter(user_id) == large_filter for user_id in range(150))


@pytest.mark.parametrize("workload", ["pass-10", "mistyped", "creators"])
def test_bench_verifies_filtered_lists(workload):
    flags = ["--nodes", 2, "--users", 1000, "--items", 5000, "--inserts", 300, "--user-updates", 50]
    flags += ["--dimension", 8, "--k", 5, "--snapshots", 2, "--warmup-snapshots", 0, "--lookup-rate", 100]
    report = json.loads(run_snapknn("bench", "--filters", workload, "--json", *flags).stdout)
    assert report["settings"]["filters"] == workload
    assert report["scenarios"][0]["stages"]["steady"]["verified_user_count"] > 0
