"""Inputs that similar systems are reported to get wrong, through `snapknn import` and the Python client."""

import contextlib
import json

import numpy as np
import pytest

import snapknn
from tests.tools.rows import assert_contents, generate_vectors, run_command, save_array


class RefusedError(Exception):
    pass


@pytest.fixture(params=["python", "npy", "jsonl"])
def load_rows(request, tmp_path):
    """Returns a function that writes "item" or "user" rows and takes a snapshot, or raises RefusedError."""

    def load_with_python(cluster, kind, ids, vectors, expire_times=None):
        with snapknn.Client(cluster.endpoints) as client:
            try:
                if kind == "item":
                    position = client.upsert_items(ids, vectors, expire_times)
                else:
                    position = client.upsert_users(ids, vectors)
            except snapknn.InvalidError as error:
                raise RefusedError(error) from None
            client.wait_until_visible(position)

    def write_npy(kind, ids, vectors, expire_times):
        arguments = [f"--{kind}s", save_array(tmp_path / "vectors.npy", vectors)]
        arguments += [f"--{kind}-ids", save_array(tmp_path / "ids.npy", ids)]
        if expire_times is not None:
            arguments += ["--expire-times", save_array(tmp_path / "times.npy", expire_times)]
        return arguments

    def write_json_lines(kind, ids, vectors, expire_times):
        rows = [
            {"id": int(row_id), "vector": vector.tolist()}
            for row_id, vector in zip(ids, vectors, strict=True)
        ]
        for row in rows[1::2]:
            row["id"] = str(row["id"])
        for row, time_ms in zip(rows, expire_times or (), strict=False):
            row["expire_time_ms"] = time_ms
        (tmp_path / "rows.jsonl").write_text("\n".join(map(json.dumps, rows)))
        return [f"--{kind}s", tmp_path / "rows.jsonl"]

    def load_with_import(cluster, kind, ids, vectors, expire_times=None):
        write_files = write_npy if request.param == "npy" else write_json_lines
        result = run_command(
            cluster, "import", *write_files(kind, ids, vectors, expire_times), "--wait", check=False
        )
        if result.returncode != 0:
            raise RefusedError(result.stderr)

    return load_with_python if request.param == "python" else load_with_import


@pytest.fixture(scope="module")
def cosine_cluster(start_module_cluster):
    return start_module_cluster(node_count=1, metric="cosine")


@contextlib.contextmanager
def expect_refusal(cluster, pattern):
    """Asserts that the block raises RefusedError and applies nothing."""
    last_position = cluster.connect().get_status()["last_position"]
    with pytest.raises(RefusedError, match=pattern):
        yield
    assert cluster.connect().get_status()["last_position"] == last_position


@pytest.mark.parametrize("transform", [lambda rows: rows + 1e6, lambda rows: rows * np.exp(rows[:, :1] * 15)])
def test_large_offset_or_uneven_norms(empty_cluster, load_rows, transform):
    users, items = transform(generate_vectors(20, 1)), transform(generate_vectors(300, 2))
    load_rows(empty_cluster, "item", np.arange(300), items)
    load_rows(empty_cluster, "user", np.arange(20), users)
    assert_contents(empty_cluster, range(20), users, range(300), items)


def test_ties_and_batch_sizes(empty_cluster, load_rows):
    items, item_ids = np.tile(generate_vectors(4), (20, 1)), np.arange(80)[::-1]
    users = np.tile(generate_vectors(1, 1), (70, 1))
    load_rows(empty_cluster, "item", item_ids, items)
    load_rows(empty_cluster, "user", np.arange(1), users[:1])
    load_rows(empty_cluster, "user", np.arange(1, 70), users[1:])
    assert_contents(empty_cluster, range(70), users, item_ids, items)


def test_no_items_or_fewer_than_k(empty_cluster, load_rows):
    users, items = generate_vectors(3, 1), generate_vectors(2)
    load_rows(empty_cluster, "user", np.arange(3), users)
    assert_contents(empty_cluster, range(3), users, [], items[:0])
    load_rows(empty_cluster, "item", np.arange(2), items)
    assert_contents(empty_cluster, range(3), users, range(2), items)


@pytest.mark.parametrize("value", [np.nan, -np.inf, 1e39, 0])
def test_unscorable_vector_is_refused(cosine_cluster, load_rows, value):
    items = generate_vectors(3).astype("f8")
    items[2] = value
    with expect_refusal(cosine_cluster, r"row 2 \(ID 12\)|line 3: "):
        load_rows(cosine_cluster, "item", np.arange(10, 13), items)


def test_wrong_dimension_or_negative_id_is_refused(cosine_cluster, load_rows):
    with expect_refusal(cosine_cluster, "9.* dimension 8"):
        load_rows(cosine_cluster, "user", np.arange(2), generate_vectors(2, dimension=9))
    with expect_refusal(cosine_cluster, r"(user_ids\[1\]|ids.npy: row 1|line 2).*-5"):
        load_rows(cosine_cluster, "user", np.array([4, -5], "i4"), generate_vectors(2))


def test_reinsertion_and_expiry(empty_cluster, client, load_rows):
    old, new = np.split(generate_vectors(2), 2)
    load_rows(empty_cluster, "user", [0], old)
    load_rows(empty_cluster, "item", [1], old)
    load_rows(empty_cluster, "item", [1], old, [2**45])
    client.wait_until_visible(client.expire_items([1]))
    assert client.get_item(1) is None
    assert_contents(empty_cluster, [0], old, [], old[:0])
    load_rows(empty_cluster, "item", [1], new, [2**46])
    assert client.get_item(1).expire_time_ms == 2**46
    assert_contents(empty_cluster, [0], old, [1], new)


def test_ids_above_2_to_the_53(empty_cluster, load_rows):
    ids, vectors = np.array([2**53 + 1, 2**63 + 1, 2**64 - 1, 0], "u8"), generate_vectors(4)
    load_rows(empty_cluster, "item", ids, vectors)
    load_rows(empty_cluster, "user", ids, vectors)
    assert_contents(empty_cluster, ids, vectors, ids, vectors)
    assert str(2**63 + 1) in run_command(empty_cluster, "lookup", 2**64 - 1).stdout


def test_any_dtype_and_layout(empty_cluster, load_rows):
    users, items = generate_vectors(30, 1), generate_vectors(50)
    load_rows(empty_cluster, "user", np.arange(30, dtype=">u2"), users)
    converters = [
        np.asfortranarray,
        lambda rows: np.repeat(rows, 2, axis=1)[:, ::2],
        lambda rows: rows.astype(">f4"),
        lambda rows: rows.astype("f2"),
        lambda rows: np.asfortranarray(rows.astype(">f8")),
    ]
    for convert, ids in zip(converters, np.split(np.arange(50, dtype="i4"), 5), strict=True):
        load_rows(empty_cluster, "item", ids, convert(items[ids]))
    assert_contents(empty_cluster, range(30), users, range(50), items)


def test_item_stays_expired_on_a_node_that_was_down(start_cluster):
    cluster = start_cluster(node_count=4)  # A write needs three live nodes.
    users, items = generate_vectors(40, 1), generate_vectors(20)
    with snapknn.Client(cluster.endpoints) as client:
        client.upsert_items(range(20), items)
        client.wait_until_visible(client.upsert_users(range(40), users))
        cluster.kill(cluster.list_processes("node")[:1])
        client.wait_until_visible(client.expire_items(range(10)))
    cluster.start()
    assert_contents(cluster, range(40), users, range(10, 20), items[10:])
    with snapknn.Client(cluster.endpoints[0], use_routing=False) as client:
        assert client.get_neighbor_batch(range(40)).item_ids.min() >= 10
