"""`snapknn import` reads labels and filters from each format, as its usual writers save them."""

import csv
import json
import os
import sys
from pathlib import Path

import numpy as np
import pytest

from tests.tools.rows import generate_vectors, get_error_output, run_command, save_array

pandas = pytest.importorskip("pandas")
pyarrow = pytest.importorskip("pyarrow")
parquet = pytest.importorskip("pyarrow.parquet")

IDS = [10, 11, 12, 13]
VECTORS = generate_vectors(4).tolist()
LABELS = [["a,b", "lang:de"], None, [], ['"q"', "c\\d", "it's", "é\n"]]
FILTERS = [
    {"any_of": [["a", "b"], ["it's"]]},
    None,
    {"none_of": ['"q"']},
    {"any_of": [["é"]], "none_of": ["x"]},
]
FLAGS = ("--labels-column", "tags", "--filter-column", "tags", "--wait")


@pytest.fixture(autouse=True)
def use_this_python(monkeypatch):
    monkeypatch.setenv("PATH", str(Path(sys.executable).parent), prepend=os.pathsep)


def create_frame(values):
    return pandas.DataFrame({"id": IDS, "vector": VECTORS, "tags": values})


def format_rows(values):
    return [json.dumps(value) if value else None for value in values]


def write_parquet(path, values):
    parquet.write_table(pyarrow.table({"id": IDS, "vector": VECTORS, "tags": values}), path, row_group_size=3)


def write_spark_csv(path, values):
    frame = create_frame(format_rows(values))
    frame.to_csv(path, index=False, quoting=csv.QUOTE_ALL, doublequote=False, escapechar="\\")
    return "--quoting", "backslash"


WRITERS = {
    "nested.parquet": write_parquet,
    "text.parquet": lambda path, values: write_parquet(path, format_rows(values)),
    "pandas.jsonl": lambda path, values: create_frame(values).to_json(path, orient="records", lines=True),
    "text.json": lambda path, values: create_frame(format_rows(values)).to_json(path, orient="records"),
    "pandas.csv": lambda path, values: create_frame(values).to_csv(path, index=False),
    "json.csv": lambda path, values: create_frame(format_rows(values)).to_csv(path, index=False),
    "spark.csv": write_spark_csv,
}


def assert_rows(client):
    assert [client.get_item(item_id).labels for item_id in IDS] == [tuple(row or ()) for row in LABELS]
    assert [client.get_user_filter(user_id) for user_id in IDS] == [row or {} for row in FILTERS]


@pytest.mark.parametrize("name", WRITERS)
def test_tables(empty_cluster, client, tmp_path, name):
    client.upsert_users(IDS, VECTORS, filters={"none_of": ["replaced"]})
    items, users = tmp_path / f"items-{name}", tmp_path / f"users-{name}"
    WRITERS[name](items, LABELS)
    flags = WRITERS[name](users, FILTERS) or ()
    result = run_command(empty_cluster, "import", "--items", items, "--users", users, *FLAGS, *flags)
    assert "warning" not in result.stderr
    assert_rows(client)


@pytest.mark.parametrize("suffix", ["jsonl", "csv", "parquet"])
def test_flattened_filters_are_refused_with_a_remedy(empty_cluster, client, tmp_path, suffix):
    records, path = create_frame(FILTERS).to_dict("records"), tmp_path / f"users.{suffix}"
    write_frame = {
        "jsonl": lambda frame: frame.to_json(path, orient="records", lines=True),
        "csv": lambda frame: frame.to_csv(path, index=False),
        "parquet": lambda frame: frame.to_parquet(path),
    }[suffix]
    command = ("import", "--users", path, "--filter-column", "tags", "--wait")
    write_frame(pandas.json_normalize(records))
    assert '"tags.any_of" is a flattened part of "tags"' in get_error_output(empty_cluster, *command)
    write_frame(pandas.json_normalize(records, max_level=0))
    run_command(empty_cluster, *command)
    assert [client.get_user_filter(user_id) for user_id in IDS] == [row or {} for row in FILTERS]


def test_arrays_of_an_export(empty_cluster, client, tmp_path):
    client.upsert_items(IDS, VECTORS, labels=LABELS)
    client.wait_until_visible(client.upsert_users(IDS, VECTORS, filters=FILTERS))
    run_command(empty_cluster, "export", "--vectors", "--directory", tmp_path / "export")
    client.write_atomically(expired_item_ids=IDS, deleted_user_ids=IDS)
    files = {"items": "item_vectors.npy", "item-ids": "item_ids.npy", "item-labels": "item_labels.jsonl"}
    files |= {"users": "user_vectors.npy", "user-ids": "user_ids.npy", "user-filters": "user_filters.jsonl"}
    flags = [f"--{flag}={tmp_path / 'export' / name}" for flag, name in files.items()]
    run_command(empty_cluster, "import", *flags, "--wait", "--batch-size", 100)
    assert_rows(client)


def test_without_a_flag_the_column_is_reported_and_filters_stay(empty_cluster, client, tmp_path):
    client.upsert_users(IDS, VECTORS, filters=FILTERS)
    write_parquet(path := tmp_path / "rows.parquet", [["unread"]] * 4)
    result = run_command(empty_cluster, "import", "--items", path, "--users", path, "--wait")
    assert "these fields are ignored: tags" in result.stderr
    assert client.get_item(10).labels == ()
    assert client.get_user_filter(10) == FILTERS[0]


def test_the_last_row_of_an_id_has_its_labels(empty_cluster, client, tmp_path):
    rows = [
        {"id": row_id, "vector": VECTORS[0], "m": {"tags": [label]}}
        for row_id, label in zip([1, 2, 1], "abc", strict=True)
    ]
    (first := tmp_path / "1.jsonl").write_text("\n".join(map(json.dumps, rows)))
    (second := tmp_path / "2.jsonl").write_text(json.dumps(rows[0]))
    flags = ("import", "--labels-column", "m.tags", "--wait", "--items", first)
    assert "different rows for ID 1" in get_error_output(empty_cluster, *flags, second)
    run_command(empty_cluster, *flags)
    assert [client.get_item(item_id).labels for item_id in (1, 2)] == [("c",), ("b",)]


def test_invalid_input_sends_nothing(empty_cluster, client, tmp_path):
    position = client.get_status()["last_position"]

    def get_error(*arguments):
        return get_error_output(empty_cluster, "import", "--items", *arguments)

    for name in ("nested.parquet", "pandas.jsonl", "pandas.csv"):
        WRITERS[name](path := tmp_path / name, [["a"], ["a"], [""], ["a"]])
        assert "ID 12" in (error := get_error(path, "--labels-column", "tags")) and "an empty label" in error
        assert 'no row has the column "labels"' in get_error(path, "--labels-column", "labels")
        WRITERS[name](path, ["de,en"] * 4)
        assert 'must be a list such as ["lang:de"]' in get_error(path, "--labels-column", "tags")
    write_parquet(path := tmp_path / "numbers.parquet", [[7]] * 4)
    assert "has values of type int64" in get_error(path, "--labels-column", "tags")

    vectors = save_array(tmp_path / "vectors.npy", VECTORS, np.float32)
    assert "no row has the column" in get_error(vectors, "--labels-column", "tags")
    for text, cause in (
        ("[]\n" * 3, "fewer lines"),
        ("[]\n" * 5, "more lines"),
        ("[]\n[1]\n[]\n[]", "line 2 (ID 1)"),
    ):
        (path := tmp_path / "labels.jsonl").write_text(text)
        assert cause in get_error(vectors, "--item-labels", path)
    assert client.get_status()["last_position"] == position


@pytest.mark.parametrize("flags", [(), ("--quoting", "none")])
@pytest.mark.parametrize("text", [r'{"c\\\\d"}', r'{"a\tb"}', r'["c\\\\d"]', r'["\\u0001"]'])
def test_escapes_of_the_postgresql_text_format_change_no_label(empty_cluster, tmp_path, text, flags):
    (path := tmp_path / "items.tsv").write_text(f"id\tvector\ttags\n10\t{VECTORS[0]}\t{text}\n")
    output = get_error_output(empty_cluster, "import", "--items", path, "--labels-column", "tags", *flags)
    assert 'line 2: column "tags" has the escape \\' in output


@pytest.mark.parametrize(
    ("text", "quoting", "labels"),
    [(r'["\u00e9\""]', "none", ('é"',)), (r"\N", "none", ()), (r"['c\\d']", "rfc4180", ("c\\d",))],
)
def test_unquoted_labels_with_one_reading(empty_cluster, client, tmp_path, text, quoting, labels):
    (path := tmp_path / "items.tsv").write_text(f"id\tvector\ttags\n10\t{VECTORS[0]}\t{text}\n")
    run_command(
        empty_cluster, "import", "--items", path, "--labels-column=tags", "--quoting", quoting, "--wait"
    )
    assert client.get_item(10).labels == labels
