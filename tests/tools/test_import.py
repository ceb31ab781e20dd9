"""`snapknn import` on a real cluster."""

import json
import subprocess

import numpy as np

import snapknn
from tests.support.client import wait_until
from tests.support.cluster import BINARY
from tests.tools.rows import assert_contents, generate_vectors, get_error_output, run_command, save_array

USERS = generate_vectors(20, 1)


def test_row_indices_are_the_default_ids(empty_cluster, tmp_path):
    items = generate_vectors(1000)
    users_file, items_file = save_array(tmp_path / "u.npy", USERS), save_array(tmp_path / "i.npy", items)
    run_command(
        empty_cluster, "import", "--users", users_file, "--items", items_file, "--batch-size=1KiB", "--wait"
    )
    assert_contents(empty_cluster, range(20), USERS, range(1000), items)


def test_last_row_of_an_id_wins_across_formats(empty_cluster, tmp_path):
    vectors = generate_vectors(90)
    ids = np.random.default_rng(0).integers(40, size=90)
    files = [tmp_path / "a.npy", tmp_path / "b.fvecs", tmp_path / "c.fbin"]
    with files[0].open("wb") as file:
        np.lib.format.write_array(file, vectors[:30], version=(3, 0))
    np.hstack([np.full((30, 1), 8, "i4"), vectors[30:60].view("i4")]).tofile(files[1])
    files[2].write_bytes(np.array([30, 8], "u4").tobytes() + vectors[60:].tobytes())
    id_files = [save_array(tmp_path / f"{index}.npy", part) for index, part in enumerate(np.split(ids, 3))]

    users_file = save_array(tmp_path / "u.npy", USERS)
    arguments = [
        "--items",
        *files,
        "--item-ids",
        *id_files,
        "--users",
        users_file,
        "--batch-size=200",
        "--wait",
    ]
    result = run_command(empty_cluster, "import", *arguments)
    expected = dict(zip(ids.tolist(), vectors, strict=True))
    assert f"{90 - len(expected)} rows are skipped" in result.stderr
    assert_contents(empty_cluster, range(20), USERS, list(expected), list(expected.values()))


def test_json_lines_from_windows_tools(empty_cluster, tmp_path):
    lines = [
        json.dumps({"title": "é", "id": index, "vector": row}) for index, row in enumerate(USERS.tolist())
    ]
    path = tmp_path / "rows.jsonl"
    path.write_bytes(("\r\n\r\n".join(lines) + "\r\n \r\n").encode("utf-8-sig"))
    result = run_command(empty_cluster, "import", "--users", path, "--items", path, "--wait")
    assert "fields are ignored: title" in result.stderr
    assert_contents(empty_cluster, range(20), USERS, range(20), USERS)


def test_nothing_is_sent_on_a_dry_run_or_for_invalid_input(empty_cluster, client, tmp_path):
    last_position = client.get_status()["last_position"]
    good, ids = save_array(tmp_path / "good.npy", USERS), save_array(tmp_path / "ids.npy", range(20))
    bad = save_array(tmp_path / "bad.npy", np.where(np.arange(20)[:, None] >= 17, np.nan, USERS))
    short = save_array(tmp_path / "short.npy", range(19))
    assert "Checked 20 items" in run_command(empty_cluster, "import", "--items", good, "--dry-run").stdout
    for arguments, message in [
        (["--items", good, "--users", bad, "--batch-size=1"], "bad.npy: row 17 (ID 17), column 0: nan"),
        (["--items", good, good], "2 files without --item-ids"),
        (["--users", good, good, "--user-ids", ids], "--user-ids names 1 files, but --users names 2"),
        (["--items", good, "--item-ids", short], "short.npy has 19 rows"),
        (["--items", ids], "expected a numeric array of shape (rows, dimension), found int64"),
        (["--items", tmp_path / "missing.npy"], "missing.npy: No such file"),
        (["--items", good, "--progress-file", ids], "ids.npy exists and does not start with"),
        ([], "--users or --items is required"),
    ]:
        assert message in get_error_output(empty_cluster, "import", *arguments)
    assert client.get_status()["last_position"] == last_position


def test_window_needs_expire_times_and_wait_follows_the_schedule(start_cluster, tmp_path):
    cluster = start_cluster(node_count=1, window_ms=3_600_000, snapshot_interval_ms=200)
    items = save_array(tmp_path / "i.npy", USERS[:3])
    assert "pass --expire-times" in get_error_output(cluster, "import", "--items", items)
    (tmp_path / "i.jsonl").write_text(json.dumps({"id": 1, "vector": [1] * 8}))
    assert 'add "expire_time_ms"' in get_error_output(cluster, "import", "--items", tmp_path / "i.jsonl")

    with snapknn.Client(cluster.endpoints) as client:
        times = save_array(tmp_path / "t.npy", ["NaT", "2200-01-01", "2000-01-01"], "M8[ns]")
        result = run_command(cluster, "import", "--items", items, "--expire-times", times, "--wait")
        assert "1 items have expire times in the past" in result.stderr
        assert client.get_snapshot_record().item_count == 2
        assert [client.get_item(item_id).expire_time_ms for item_id in (0, 1)] == [
            snapknn.NEVER,
            7258118400000,
        ]


def test_resumed_import_keeps_newer_writes_and_sends_changed_rows(empty_cluster, client, tmp_path):
    items = generate_vectors(4000)
    items_file, progress_file = save_array(tmp_path / "i.npy", items), tmp_path / "progress"
    arguments = [
        "--items",
        items_file,
        "--progress-file",
        progress_file,
        "--batch-size=480",
        "--connections=1",
    ]
    with subprocess.Popen(
        [BINARY, "import", "--endpoint", empty_cluster.endpoints[0], *arguments]
    ) as process:
        wait_until(
            lambda: progress_file.exists() and progress_file.read_text().count("\n") > 2, "two batches"
        )
        process.kill()
    assert progress_file.exists(), "the import ended before it was killed"

    items[10] = USERS[1]  # The second batch changes in the file.
    save_array(items_file, items)
    items[0] = USERS[0]  # A newer write replaces a row of the first batch.
    client.upsert_items([0], items[0])
    client.upsert_users(range(20), USERS)

    assert "Resuming" in run_command(empty_cluster, "import", *arguments, "--wait").stdout
    assert not progress_file.exists()
    assert_contents(empty_cluster, range(20), USERS, range(4000), items)
