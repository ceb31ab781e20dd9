"""`snapknn import` on a real cluster."""

import bz2
import gzip
import json
import lzma
import subprocess

import numpy as np
import pytest

import snapknn
from tests.support.client import wait_until
from tests.support.cluster import BINARY, run_snapknn
from tests.support.write import Write
from tests.tools.rows import (
    assert_contents,
    assert_items,
    count_acknowledged_requests,
    format_json_lines,
    generate_vectors,
    get_error_output,
    run_command,
    save_array,
)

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
    id_files = [
        save_array(tmp_path / f"{path.stem}_ids.npy", part)
        for path, part in zip(files, np.split(ids, 3), strict=True)
    ]

    users_file = save_array(tmp_path / "u.npy", USERS)
    arguments = [
        "--items",
        *files,
        "--item-ids",
        *id_files,
        "--users",
        users_file,
        "--batch-size=200",
        "--last-file-wins",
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
        times = save_array(tmp_path / "t.npy", ["NaT", "2200-01-01", "2010-01-01"], "M8[ns]")
        result = run_command(cluster, "import", "--items", items, "--expire-times", times, "--wait")
        assert "1 items have expire times in the past" in result.stderr
        assert client.get_snapshot_record().item_count == 2
        assert [client.get_item(item_id).expire_time_ms for item_id in (0, 1)] == [
            snapknn.NEVER,
            7258118400000,
        ]


def test_resumed_import_never_sends_acknowledged_rows(empty_cluster, client, tmp_path):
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
        wait_until(lambda: count_acknowledged_requests(progress_file) >= 2, "two batches")
        process.kill()
    assert progress_file.exists(), "the import ended before it was killed"

    client.write_atomically(expired_item_ids=[11])
    other_arguments = [argument for argument in arguments if argument != "--batch-size=480"]
    assert "pass --batch-size 480" in get_error_output(empty_cluster, "import", *other_arguments)
    for changed_items in (np.vstack([items[:10], USERS[1:2], items[11:]]), items[1:]):
        save_array(items_file, changed_items)
        assert "cannot resume" in get_error_output(empty_cluster, "import", *arguments)

    items[-1] = USERS[1]  # A batch that was not sent may change.
    save_array(items_file, items)
    items[0] = USERS[0]  # A newer write replaces a row of the first batch.
    client.upsert_items([0], items[0])
    client.upsert_users(range(20), USERS)

    assert "Resuming" in run_command(empty_cluster, "import", *arguments, "--wait").stdout
    assert not progress_file.exists()
    assert_contents(empty_cluster, range(20), USERS, np.delete(range(4000), 11), np.delete(items, 11, axis=0))


def test_row_indices_overwrite_rows_only_with_replace(empty_cluster, client, tmp_path):
    items = generate_vectors(20)
    monday, tuesday = save_array(tmp_path / "monday.npy", USERS), save_array(tmp_path / "tuesday.npy", items)
    for flag in ("--items", "--users"):
        run_command(empty_cluster, "import", flag, monday)
        assert "--replace" in get_error_output(empty_cluster, "import", flag, tuesday)
    client.take_snapshot()
    assert "--replace" in get_error_output(empty_cluster, "import", "--items", tuesday)
    assert_contents(empty_cluster, range(20), USERS, range(20), USERS)
    run_command(empty_cluster, "import", "--items", tuesday, "--replace", "--wait")
    assert_contents(empty_cluster, range(20), USERS, range(20), items)


def test_part_files_are_paired_by_their_numbers(empty_cluster, client, tmp_path):
    for part in range(12):
        save_array(tmp_path / f"v{part}.npy", USERS[part : part + 1])
        save_array(tmp_path / f"{part}_ids.npy", [part])
        save_array(tmp_path / f"t{part:03}.npy", [2**42 + part])
    patterns = {"--items": "v*", "--item-ids": "*ids.npy", "--expire-times": "t*"}
    arguments = [
        value for flag, pattern in patterns.items() for value in (flag, *sorted(tmp_path.glob(pattern)))
    ]
    run_command(empty_cluster, "import", *arguments, "--wait")
    assert_items(client, range(12), USERS[:12], [2**42 + part for part in range(12)])


def test_endpoints_of_two_clusters_are_refused_before_any_write(empty_cluster, start_cluster, tmp_path):
    clusters = [empty_cluster, start_cluster(node_count=1)]
    endpoints = ",".join(cluster.endpoints[0] for cluster in clusters)
    for arguments in (["import", "--items", save_array(tmp_path / "i.npy", USERS)], ["lookup", 1]):
        result = run_snapknn(*arguments, "--endpoint", endpoints, check=False)
        assert "must belong to one cluster" in result.stderr
    assert [cluster.connect().get_status()["has_items"] for cluster in clusters] == [False, False]


@pytest.mark.parametrize("name", ["expires_at", "expireTime", "EXPIRY", "ttl", "cacheTtlMs", "valid_until"])
def test_field_like_an_expire_time_is_not_dropped(empty_cluster, client, tmp_path, name):
    (path := tmp_path / "i.jsonl").write_bytes(format_json_lines([1], USERS[:1], **{name: 2**42}))
    arguments = [empty_cluster, "import", "--items", path, "--wait"]
    assert f'line 1: "{name}" looks like an expire time' in get_error_output(*arguments)
    assert 'no row has the column "x"' in get_error_output(
        *arguments, "--ignore-column", name, "--expire-column=x"
    )
    run_command(*arguments, "--ignore-column", name)
    assert_items(client, [1], USERS[:1])
    run_command(*arguments, "--expire-column", name)
    assert_items(client, [1], USERS[:1], [2**42])


def test_every_ignored_field_is_named(empty_cluster, tmp_path):
    names = sorted(
        ["bottle", "exp_group", "experiment", "live_topic", *(f"field_{index}" for index in range(20))]
    )
    (path := tmp_path / "i.jsonl").write_bytes(
        format_json_lines([1], USERS[:1], **dict.fromkeys(names, np.nan))
    )
    assert f"ignored: {', '.join(names)}\n" in run_command(empty_cluster, "import", "--items", path).stderr


@pytest.mark.parametrize(("time", "unit"), [(1_900_000_000, "in seconds"), (19 * 10**14, "in microseconds")])
def test_time_in_another_unit_is_refused_before_any_write(empty_cluster, client, tmp_path, time, unit):
    position = client.take_snapshot().cutoff_position
    times = save_array(tmp_path / "t.npy", [-1] * 19 + [time])
    arguments = ["--items", save_array(tmp_path / "i.npy", USERS), "--expire-times", times, "--batch-size=1"]
    assert f"t.npy: row 19 (ID 19): the time is {time}, which is probably {unit}" in get_error_output(
        empty_cluster, "import", *arguments
    )
    assert client.get_status()["last_position"] == position


@pytest.mark.parametrize("time", [20000101000000, 20270109120000, 20991231235959])
def test_calendar_number_is_refused_before_any_write(empty_cluster, client, tmp_path, time):
    position = client.take_snapshot().cutoff_position
    (tmp_path / "i.jsonl").write_bytes(format_json_lines([1], USERS[:1], expire_time_ms=time))
    (tmp_path / "i.csv").write_text(f'id,vector,expire_time_ms\n1,"{USERS[0].tolist()}",{time}\n')
    (tmp_path / "manifest.json").write_text("[]")
    times = save_array(tmp_path / "expire_times.npy", [-1] * 19 + [time])
    array_arguments = [save_array(tmp_path / "i.npy", USERS), "--expire-times", times, "--batch-size=1"]
    for arguments in ([tmp_path / "i.jsonl"], [tmp_path / "i.csv"], array_arguments):
        assert "YYYYMMDDHHMMSS" in get_error_output(empty_cluster, "import", "--items", *arguments)
    assert client.get_status()["last_position"] == position


@pytest.mark.parametrize("time", [20000101000000, 20270109120000, 20991231235959])
def test_python_client_refuses_calendar_number(client, time):
    for write_items in (client.upsert_items, client.write_atomically):
        for times in (time, [None, time], np.array([-1, time])):
            with pytest.raises(snapknn.InvalidError, match="YYYYMMDDHHMMSS"):
                write_items(item_ids=[1, 2], item_vectors=USERS[:2], expire_times=times)


def test_distant_times_that_are_no_calendar_numbers_are_accepted(empty_cluster, client, tmp_path):
    times = [2 * 10**13, 2**64 // 10**6, 32503680000000, 99991231235959, 10**14 - 1, 2027010912000]
    times += [20271309120000, 20270100120000, 20270132120000, 20270109250000, 20270109126000, 20270109120061]
    ids, vectors = range(len(times)), USERS[: len(times)]
    items_file, times_file = save_array(tmp_path / "i.npy", vectors), save_array(tmp_path / "t.npy", times)
    run_command(empty_cluster, "import", "--items", items_file, "--expire-times", times_file, "--wait")
    assert_items(client, ids, vectors, times)
    client.upsert_items(ids, vectors, times)


def test_stored_calendar_number_survives_restore_and_import(start_cluster, tmp_path):
    source, restored, imported = (start_cluster(node_count=1, dimension=1) for _ in range(3))
    time, backup = 20270109120000, tmp_path / "exported"
    source.connect().send_write(Write(item_ids=[1], item_vectors=[1], expire_times=[time]))
    run_command(source, "backup", "--directory", backup)
    run_command(restored, "restore", "--directory", backup)
    arguments = ["--items", backup / "item_vectors.npy", "--item-ids", backup / "item_ids.npy"]
    arguments += ["--expire-times", backup / "expire_times.npy"]
    run_command(imported, "import", *arguments)
    for cluster in (restored, imported):
        with snapknn.Client(cluster.endpoints[0]) as client:
            client.take_snapshot()
            assert client.get_item(1).expire_time_ms == time
    save_array(backup / "expire_times.npy", [time + 1])
    assert "YYYYMMDDHHMMSS" in get_error_output(imported, "import", *arguments)


def compress_with_zstd(data: bytes) -> bytes:
    return subprocess.run(["zstd"], input=data, stdout=subprocess.PIPE, check=True).stdout


@pytest.mark.parametrize(
    ("extension", "compress"),
    [("gz", gzip.compress), ("zst", compress_with_zstd), ("bz2", bz2.compress), ("xz", lzma.compress)],
)
def test_compressed_json_lines(empty_cluster, client, tmp_path, extension, compress):
    path = tmp_path / f"i.jsonl.{extension}"
    data = compress(format_json_lines(range(10), USERS[:10])) + compress(
        format_json_lines(range(10, 20), USERS[10:])
    )
    for damaged_data in (data[:-2], data[:-40], data[:-30] + bytes([data[-30] ^ 1]) + data[-29:]):
        path.write_bytes(damaged_data)
        assert "damaged or truncated" in get_error_output(empty_cluster, "import", "--items", path)
    path.write_bytes(data)
    run_command(empty_cluster, "import", "--items", path, "--batch-size=100", "--cache-size=400", "--wait")
    assert_items(client, range(20), USERS)


def test_directory_of_part_files(empty_cluster, client, tmp_path):
    (tmp_path / "day=1").mkdir()
    (tmp_path / "day=1/part-2.json").write_bytes(format_json_lines([0, 1], USERS[:2]))
    (tmp_path / "day=1/part-10.json.gz").write_bytes(gzip.compress(format_json_lines([1], USERS[2:3])))
    for name in ("_SUCCESS", "day=1/.part-2.json.crc", "_committed_7"):
        (tmp_path / name).write_text("marker")
    for paths in ([tmp_path], list(tmp_path.iterdir())):
        run_command(empty_cluster, "import", "--items", *paths, "--last-file-wins", "--wait")
        assert_items(client, [0, 1], USERS[[0, 2]])
    (tmp_path / "day=1").rename(tmp_path / "expire_date=2030-01-01")
    assert "stored only in directory names" in get_error_output(empty_cluster, "import", "--items", tmp_path)
    (tmp_path / "_delta_log").mkdir()
    assert "Delta Lake" in get_error_output(empty_cluster, "import", "--items", tmp_path)


@pytest.mark.parametrize(
    ("name", "contents", "message"),
    [
        ("a.npz", b"PK\3\4", "a NumPy archive"),
        ("a.hdf5", b"\x89HDF", "an HDF5 file"),
        ("a.bvecs", b"\2\0\0\0", "a .bvecs file"),
        ("a.csv", "id,vector".encode("utf-16"), "UTF-16 text"),
        ("a.tsv", "id,vector".encode("utf-16-le"), "UTF-16 text"),
        ("a.jsonl", '{"id": 1}'.encode("utf-16-be"), "UTF-16 text"),
        ("a.csv.gz", gzip.compress("id,vector".encode("utf-16"), mtime=0), "UTF-16 text"),
    ],
)
def test_unsupported_format_is_named(empty_cluster, tmp_path, name, contents, message):
    (tmp_path / name).write_bytes(contents)
    assert f"{name}: cannot read {message}" in get_error_output(
        empty_cluster, "import", "--items", tmp_path / name
    )


def test_missing_reader_says_what_to_install(empty_cluster, tmp_path, monkeypatch):
    (tmp_path / "a.parquet").write_bytes(b"PAR1")
    (tmp_path / "pyarrow.py").write_text("raise ImportError('no pyarrow')")
    for variable in ("PYTHONPATH", "PATH"):
        monkeypatch.setenv(variable, str(tmp_path))
        assert "pip install pyarrow" in get_error_output(
            empty_cluster, "import", "--items", tmp_path / "a.parquet"
        )
        assert "pip install pyarrow" in get_error_output(
            empty_cluster, "export", "--format=parquet", "--directory", tmp_path / "lists"
        )
        assert list((tmp_path / "lists").iterdir()) == []


def test_requests_fit_the_pacing_of_a_serving_cluster(start_cluster, tmp_path):
    cluster = start_cluster(node_count=1, snapshot_interval_ms=200)
    small = save_array(tmp_path / "small.npy", USERS)
    run_command(cluster, "import", "--users", small, "--items", small, "--wait")
    client = cluster.connect()
    wait_until(lambda: client.get_status()["paced_user_count"] > 0, "the cluster paces writes")
    status = client.get_status()
    users = generate_vectors(min(8 * status["paced_user_count"], 80_000))  # They fit in one batch.
    assert len(users) > status["paced_user_count"]
    run_command(cluster, "import", "--users", save_array(tmp_path / "u.npy", users), "--replace", "--wait")
    assert client.get_status()["last_position"] > status["last_position"] + 1
    run_command(cluster, "backup", "--directory", tmp_path / "backup")
    order = np.load(tmp_path / "backup/user_ids.npy").argsort()
    assert np.array_equal(np.load(tmp_path / "backup/user_vectors.npy")[order], users)


def test_part_without_the_expire_column_is_refused(empty_cluster, client, tmp_path):
    (first := tmp_path / "0.jsonl").write_bytes(
        format_json_lines([0], USERS[:1]) + format_json_lines([1], USERS[1:2], end_time=2**42)
    )
    (second := tmp_path / "1.jsonl").write_bytes(format_json_lines([2], USERS[2:3], end_ts=2**42))
    arguments = [empty_cluster, "import", "--batch-size=1", "--wait", "--items"]
    assert f'{second}: no row has the column "end_time", but {first} has it' in get_error_output(
        *arguments, tmp_path, "--expire-column=end_time"
    )
    run_command(*arguments, first, "--expire-column=end_time")
    run_command(*arguments, second, "--expire-column=end_ts")
    assert_items(client, range(3), USERS[:3], [snapknn.NEVER, 2**42, 2**42])


def test_nested_expire_time_is_not_dropped(empty_cluster, client, tmp_path):
    payload = {"score": np.nan, "rights": {"expires_at": 2**42}}
    (path := tmp_path / "i.jsonl").write_bytes(format_json_lines([1], USERS[:1], payload=payload))
    arguments = [empty_cluster, "import", "--items", path, "--wait"]
    assert 'pass --expire-column "payload.rights.expires_at"' in get_error_output(*arguments)
    run_command(*arguments, "--ignore-column=payload")
    assert_items(client, [1], USERS[:1])
    run_command(*arguments, "--expire-column=payload.rights.expires_at")
    assert_items(client, [1], USERS[:1], [2**42])


def test_quotes_that_would_merge_rows_are_refused(empty_cluster, client, tmp_path):
    titles = {3: '"Night train', 12: 'Single 7"'}
    lines = [f"{row}\t{titles.get(row, 'plain')}\t{vector}\n" for row, vector in enumerate(USERS.tolist())]
    (path := tmp_path / "i.tsv").write_text("id\ttitle\tvector\n" + "".join(lines))
    arguments = [empty_cluster, "import", "--items", path, "--wait"]
    assert "line 5: a quoted value continues to line 14" in get_error_output(*arguments)
    run_command(*arguments, "--quoting=none")
    assert_items(client, range(20), USERS)


def test_csv_without_a_header(empty_cluster, client, tmp_path):
    (path := tmp_path / "i.csv").write_text(
        "".join(f'{row},"{vector}",{2**42 + row}\n' for row, vector in enumerate(USERS.tolist()))
    )
    arguments = [empty_cluster, "import", "--items", path, "--wait"]
    assert "has no header; pass --no-header" in get_error_output(*arguments)
    assert "a position from 1 to 3" in get_error_output(*arguments, "--no-header", "--id-column=0")
    run_command(*arguments, "--no-header", "--expire-column=3")
    assert_items(client, range(20), USERS, [2**42 + row for row in range(20)])
    path.write_text("id,vector\n")
    assert "omit --no-header" in get_error_output(*arguments, "--no-header")
    path.write_text("1,0.5,0.25\n")
    assert "one column per component" in get_error_output(*arguments, "--no-header")


def test_users_and_items_with_other_columns_in_json_arrays(empty_cluster, tmp_path):
    items = generate_vectors(30)
    user_rows = [{"user_id": row, "vector": vector} for row, vector in enumerate(USERS.tolist())]
    item_rows = [
        {"id": row, "user_id": 7, "vector": {"image": vector}} for row, vector in enumerate(items.tolist())
    ]
    (users_file := tmp_path / "u.json").write_text(json.dumps(user_rows, indent=2))
    (items_file := tmp_path / "i.json.gz").write_bytes(gzip.compress(json.dumps(item_rows).encode()))
    arguments = [empty_cluster, "import", "--users", users_file, "--items", items_file, "--batch-size=100"]
    assert 'pass --item-vector-column with one of "vector.image"' in get_error_output(*arguments)
    arguments.append("--item-vector-column=vector.image")
    assert 'pass --user-id-column with one of "user_id"' in get_error_output(*arguments)
    run_command(*arguments, "--user-id-column=user_id", "--cache-size=400", "--wait")
    assert_contents(empty_cluster, range(20), USERS, range(30), items)


def test_description_files_are_skipped_unless_they_have_rows(empty_cluster, client, tmp_path):
    (tmp_path / "README.md").write_text("# Clips\n")
    assert "cannot read a .md file" in get_error_output(empty_cluster, "import", "--items", tmp_path)
    (tmp_path / "manifest.json").write_text(json.dumps({"entries": [{"url": "part-0.json"}]}, indent=2))
    (tmp_path / "part-0.json").write_bytes(format_json_lines([0], USERS[:1]))
    (tmp_path / "metadata.json").write_bytes(format_json_lines([1], USERS[1:2]))
    result = run_command(empty_cluster, "import", "--items", tmp_path, "--wait")
    assert "README.md is skipped" in result.stderr and "manifest.json is skipped" in result.stderr
    assert_items(client, range(2), USERS[:2])


def test_pyarrow_that_needs_a_newer_numpy_gets_its_own_remedy(module_cluster, tmp_path, monkeypatch):
    (path := tmp_path / "a.parquet").write_bytes(b"PAR1....PAR1")
    (tmp_path / "pyarrow.py").write_text(
        "raise ImportError('pyarrow requires NumPy 2.0 or newer, found 1.24.2')"
    )
    monkeypatch.setenv("PYTHONPATH", str(tmp_path))
    assert "pip install 'pyarrow<26'" in get_error_output(module_cluster, "import", "--items", path)
