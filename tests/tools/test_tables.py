"""Parquet and CSV files in `snapknn import` and `export`. `make test-clients` installs pyarrow for them."""

import csv
import datetime
import gzip
import io
import os
import subprocess
import sys
import uuid
from decimal import Decimal
from pathlib import Path

import numpy as np
import pytest

from tests.support.cluster import BINARY, REPOSITORY_DIRECTORY
from tests.tools.rows import (
    assert_contents,
    assert_exact_lists,
    assert_items,
    generate_vectors,
    get_error_output,
    run_command,
)
from tests.tools.test_installation import run_page

pa = pytest.importorskip("pyarrow")
parquet = pytest.importorskip("pyarrow.parquet")

IDS = [7, 0, 100]
VECTORS = generate_vectors(3) * (np.arange(8) % 3 > 0) + np.float32(0)
LISTS = VECTORS.tolist()
TIMES = [4_000_000_000_000, None, 4_000_000_001_000]
EXPECTED_TIMES = [time or -1 for time in TIMES]
TIMESTAMPS = pa.array(TIMES, pa.timestamp("ms", "UTC"))
SPARK_VECTORS = [
    {"type": 1, "size": None, "indices": None, "values": LISTS[0]},
    *(
        {"type": 0, "size": 8, "indices": np.flatnonzero(row).tolist(), "values": row[row != 0].tolist()}
        for row in VECTORS[1:]
    ),
]


@pytest.fixture(autouse=True)
def use_this_python(monkeypatch):
    monkeypatch.setenv("PATH", str(Path(sys.executable).parent), prepend=os.pathsep)


def write_table(path, options=None, **changed_columns):
    """A column whose value is None is left out."""
    columns = {"id": IDS, "vector": LISTS, "expire_time_ms": TIMES} | changed_columns
    table = pa.table({name: values for name, values in columns.items() if values is not None})
    parquet.write_table(table, path, **{"row_group_size": 2} | (options or {}))
    return path


def format_csv(delimiter=",", lineterminator="\n", quoting=csv.QUOTE_MINIMAL, **changed_columns) -> bytes:
    columns = {"id": IDS, "vector": LISTS, "expire_time_ms": TIMES} | changed_columns
    writer = csv.writer(
        text := io.StringIO(), delimiter=delimiter, lineterminator=lineterminator, quoting=quoting
    )
    writer.writerows([columns, *zip(*columns.values(), strict=True)])
    return text.getvalue().encode()


@pytest.mark.parametrize(
    "columns",
    [
        {},
        {
            "id": pa.array(IDS, pa.int8()),
            "vector": pa.array(LISTS, pa.list_(pa.float32(), 8)),
            "expire_time_ms": TIMESTAMPS,
        },
        {
            "id": pa.array(IDS, pa.decimal128(38, 10)),
            "vector": pa.array(LISTS, pa.large_list(pa.float32())),
            "expire_time_ms": TIMESTAMPS.cast(pa.timestamp("ns", "Asia/Tokyo")),
        },
        {
            "id": ["007", "0", "100"],
            "vector": SPARK_VECTORS,
            "expire_time_ms": TIMESTAMPS.cast(pa.timestamp("s", "UTC")),
        },
        {
            "id": pa.array(map(str, IDS)).dictionary_encode(),
            "vector": list(map(str, LISTS)),
            "expire_time_ms": np.array(TIMES, float),
        },
        {
            "vector": list(VECTORS.astype("f2")),
            "expire_time_ms": [time and time.isoformat() for time in TIMESTAMPS.to_pylist()],
        },
        {"vector": pa.array(map(str, LISTS), pa.json_())},
        {"vector": [{"list": [{"element": value} for value in row]} for row in LISTS]},
        {
            "expire_time_ms": pa.array(
                [1000 * time if time else 2**63 - 1 for time in TIMES], pa.timestamp("us", "UTC")
            )
        },
        {"vector": pa.FixedShapeTensorArray.from_numpy_ndarray(VECTORS)},
        {"vector": [[Decimal(value) for value in row] for row in LISTS]},
        {"vector": [SPARK_VECTORS[0] | {"values": row} for row in LISTS]},
    ],
)
def test_parquet_layouts_give_the_same_rows(empty_cluster, client, tmp_path, columns):
    run_command(empty_cluster, "import", "--items", write_table(tmp_path / "a.parquet", **columns), "--wait")
    assert_items(client, IDS, VECTORS, EXPECTED_TIMES)


def test_int96_in_the_year_9999(empty_cluster, client, tmp_path):
    times = [datetime.datetime(9999, 12, 31, 23, 59, 59, 999999), None, datetime.datetime(2200, 1, 1)]
    path = write_table(
        tmp_path / "000000_0", {"flavor": "spark", "store_schema": False}, expire_time_ms=times
    )
    run_command(empty_cluster, "import", "--items", path, "--wait")
    assert_items(client, IDS, VECTORS, [253_402_300_799_999, -1, 7_258_118_400_000])


@pytest.mark.parametrize(
    ("name", "contents"),
    [
        ("plain.csv", format_csv()),
        ("excel.CSV", b"\xef\xbb\xbf" + format_csv(";", "\r\n") + b";;\r\n\r\n  \r\n"),
        ("compressed.csv", gzip.compress(format_csv())),
        ("upper.csv", format_csv().upper()),
        (
            "quoted.tsv.gz",
            gzip.compress(format_csv("\t", quoting=csv.QUOTE_ALL, title=['a "b"', "c\nd", "é"])),
        ),
        (
            "pgvector.csv",
            format_csv(
                "|", expire_time_ms=["2096-10-02 07:06:40+00", "infinity", "2096-10-02 09:06:41+02"]
            ).rstrip(),
        ),
    ],
    ids=lambda value: value if isinstance(value, str) else "",
)
def test_csv_layouts_give_the_same_rows(empty_cluster, client, tmp_path, name, contents):
    (tmp_path / name).write_bytes(contents)
    run_command(empty_cluster, "import", "--items", tmp_path / name, "--wait")
    assert_items(client, IDS, VECTORS, EXPECTED_TIMES)


@pytest.mark.parametrize("file_format", ["parquet", "csv"])
@pytest.mark.parametrize(
    ("ids", "index_name"),
    [(IDS, "id"), ([2**40, 0, 7], None), (range(3), "id"), (range(5, 11, 2), "id")],
)
def test_pandas_index_holds_the_ids(empty_cluster, client, tmp_path, file_format, ids, index_name):
    frame = pytest.importorskip("pandas").DataFrame({"vector": LISTS}, index=ids).rename_axis(index_name)
    getattr(frame, f"to_{file_format}")(path := tmp_path / f"a.{file_format}")
    run_command(empty_cluster, "import", "--items", path, "--wait")
    assert_items(client, ids, VECTORS)
    for ambiguous_frame in (frame.reset_index(drop=True), frame.rename_axis(None).assign(item_id=1)):
        getattr(ambiguous_frame, f"to_{file_format}")(path)
        assert "--id-column" in get_error_output(empty_cluster, "import", "--items", path)


def test_polars_file_with_other_column_names(empty_cluster, client, tmp_path):
    polars = pytest.importorskip("polars")
    columns = {"clip": IDS, "embedding": VECTORS, "ends": TIMESTAMPS.to_pylist(), "title": ["a", "b", "c"]}
    polars.DataFrame(columns).write_parquet(path := tmp_path / "a.parquet")
    flags = ["--id-column=clip", "--vector-column=embedding", "--expire-column=ends"]
    assert (
        "ignored: title\n" in run_command(empty_cluster, "import", "--items", path, *flags, "--wait").stderr
    )
    assert_items(client, IDS, VECTORS, EXPECTED_TIMES)


def test_every_format_rounds_like_numpy(empty_cluster, client, tmp_path):
    """Each value is the float64 just above the midpoint of two float32 values."""
    lower = np.abs(generate_vectors(3))
    values = np.nextafter((lower.astype("f8") + np.nextafter(lower, np.float32("inf"))) / 2, np.inf)
    (tmp_path / "a.csv").write_bytes(format_csv(vector=values.tolist()))
    write_table(tmp_path / "b.parquet", id=[1, 2, 3], vector=values.tolist())
    run_command(empty_cluster, "import", "--items", tmp_path, "--wait")
    assert_items(client, [*IDS, 1, 2, 3], np.vstack([values, values]), EXPECTED_TIMES * 2)


@pytest.mark.parametrize(
    ("columns", "message"),
    [
        (
            {"expire_time_ms": TIMESTAMPS.cast(pa.timestamp("us"))},
            'row 0, column "expire_time_ms": the expire time "2096-10-02 07:06:40.000" has no time zone',
        ),
        ({"expire_time_ms": None, "expires_at": TIMESTAMPS}, 'pass --expire-column "expires_at"'),
        ({"expire_time_ms": pa.array([1, 2, 3], pa.duration("s"))}, "has type duration[s]"),
        ({"vector": [*LISTS[:2], None]}, 'row 2, column "vector": the vector of ID 100 is null'),
        ({"vector": [SPARK_VECTORS[0], None, None]}, 'row 1, column "vector": the vector of ID 0 is null'),
        ({"vector": [*LISTS[:2], [1.0] * 7 + [None]]}, 'row 2, column "vector": vector[7] is null'),
        ({"vector": [*LISTS[:2], [1e39] * 8]}, "overflows float32"),
        ({"vector": [[1.0] * 7, [1.0] * 9, LISTS[2]]}, "row 0 (ID 7): the vector has dimension 7"),
        (
            {"vector": None, "embedding": LISTS},
            'pass --vector-column with one of "id", "expire_time_ms", "embedding"',
        ),
        ({"vector": [{"image": row} for row in LISTS]}, 'pass --vector-column with one of "vector.image"'),
        (
            {"vector": None, **{f"v{index}": VECTORS[:, index] for index in range(8)}},
            '"v0" to "v7" look like one column per component',
        ),
        ({"id": [1, 2, None]}, 'row 2, column "id": the ID is null'),
        ({"id": [1, 2, -3]}, "pass --signed-ids"),
        ({"id": [1.0, 2.0, 3.0]}, "may be rounded"),
        ({"id": [Decimal("1.5")] * 3}, 'ID "1.5" is not an integer'),
        ({"id": [str(uuid.UUID(int=1))] * 3}, "map UUIDs"),
        ({"id": pa.array([bytes(16)] * 3, pa.binary(16))}, "map UUIDs"),
    ],
)
def test_invalid_parquet_gets_one_line(module_cluster, tmp_path, columns, message):
    path = write_table(tmp_path / "a.parquet", **columns)
    line = get_error_output(module_cluster, "import", "--items", path).removesuffix("\n")
    assert line.startswith(f"error: {path}: ") and message in line and "\n" not in line


def test_damaged_files_are_named(module_cluster, tmp_path):
    good = write_table(tmp_path / "good.parquet")
    for name, contents, message in [
        ("short.parquet", good.read_bytes()[:-9], "Parquet magic bytes not found"),
        ("short.csv", format_csv()[:-30], "line 4: a quote is not closed"),
        ("headless.csv", b"1,2\n3,4\n", 'the CSV header has no column "id"'),
        ("compressed.parquet", gzip.compress(good.read_bytes()), "compressed with gzip; decompress it"),
        ("twice.csv", b"id,vector,id\n", 'the column "id" twice'),
    ]:
        (tmp_path / name).write_bytes(contents)
        output = get_error_output(module_cluster, "import", "--items", good, tmp_path / name)
        assert f"{name}: " in output and message in output


def test_part_files_beyond_the_cache_and_parquet_export(empty_cluster, tmp_path):
    ids, vectors = np.arange(-150, 150), generate_vectors(300)
    (directory := tmp_path / "table").mkdir()
    (directory / "_SUCCESS").touch()
    for part, rows in enumerate([*np.split(np.arange(300), 12), np.arange(0)]):
        write_table(
            directory / f"part-{part}.snappy.parquet",
            {"row_group_size": 10},
            id=ids[rows],
            vector=list(vectors[rows]),
            expire_time_ms=None,
        )
    flags = ["--signed-ids", "--batch-size=200", "--cache-size=2KiB", "--wait"]
    run_command(empty_cluster, "import", "--users", directory, "--items", directory, *flags)
    assert_contents(empty_cluster, ids.view("u8"), vectors, ids.view("u8"), vectors)

    run_command(
        empty_cluster, "export", "--directory", tmp_path / "lists", "--format=parquet", "--signed-ids"
    )
    table = parquet.read_table(tmp_path / "lists/neighbors.parquet").sort_by("user")
    users, ranks, items, scores = (
        table[name].to_numpy().reshape(300, 5) for name in ("user", "rank", "item", "score")
    )
    assert (users == ids[:, None]).all() and (ranks == [1, 2, 3, 4, 5]).all()
    assert_exact_lists(empty_cluster, items.view("u8"), scores, vectors, ids.view("u8"), vectors)

    flags = [
        "--directory",
        tmp_path / "join",
        "--format=parquet",
        "--k=5",
        "--signed-ids",
        "--cache-size=2KiB",
    ]
    subprocess.check_call([BINARY, "join", "--users", directory, "--items", directory, *flags])
    assert parquet.read_table(tmp_path / "join/neighbors.parquet").sort_by("user") == table


def test_quick_start_goes_from_parquet_to_a_feed(tmp_path):
    (bin_directory := tmp_path / "bin").mkdir()
    (bin_directory / "snapknn").symlink_to(BINARY)
    source_directory = REPOSITORY_DIRECTORY / "clients/python/src"
    (python := bin_directory / "python3").touch(0o700)
    python.write_text(f'#!/bin/sh\nPYTHONPATH="{source_directory}" exec "{sys.executable}" "$@"\n')
    run_page("docs/manual/quick-start.md", tmp_path, bin_directory)
    assert parquet.read_metadata(tmp_path / "lists/neighbors.parquet").num_rows == 10_000


def test_part_without_the_expire_column_is_refused(module_cluster, tmp_path):
    first = write_table(tmp_path / "0.parquet")
    second = write_table(tmp_path / "1.parquet", expire_time_ms=None)
    assert f'{second}: no row has the column "expire_time_ms", but {first} has it' in get_error_output(
        module_cluster, "import", "--items", tmp_path, "--expire-column=expire_time_ms"
    )
    output = run_command(
        module_cluster, "import", "--items", tmp_path, "--last-file-wins", "--dry-run"
    ).stderr
    assert "3 of 3 items have no expire time" in output


def test_expire_time_in_a_struct_is_not_dropped(empty_cluster, client, tmp_path):
    meta = [time and {"title": "a", "rights": {"expires_at": time}} for time in TIMESTAMPS.to_pylist()]
    path = write_table(tmp_path / "a.parquet", {"flavor": "spark"}, expire_time_ms=None, meta=meta)
    arguments = [empty_cluster, "import", "--items", path, "--wait"]
    assert 'pass --expire-column "meta.rights.expires_at"' in get_error_output(*arguments)
    assert "ignored: meta.title\n" in run_command(*arguments, "--expire-column=meta.rights.expires_at").stderr
    assert_items(client, IDS, VECTORS, EXPECTED_TIMES)


def test_expire_time_in_a_map_is_not_dropped(empty_cluster, client, tmp_path):
    entries = [{"genre": "a"} | ({"expires_at": str(time)} if time else {}) for time in TIMES]
    tags = pa.array(entries, pa.map_(pa.string(), pa.string()))
    path = write_table(tmp_path / "a.parquet", expire_time_ms=None, tags=tags)
    arguments = [empty_cluster, "import", "--items", path, "--wait"]
    assert 'pass --expire-column "tags.expires_at"' in get_error_output(*arguments)
    run_command(*arguments, "--expire-column=tags.expires_at")
    assert_items(client, IDS, VECTORS, EXPECTED_TIMES)


def test_flag_selects_a_named_vector(empty_cluster, client, tmp_path):
    path = write_table(tmp_path / "a.parquet", vector=[{"text": [1.0], "image": row} for row in LISTS])
    run_command(empty_cluster, "import", "--items", path, "--vector-column=vector.image", "--wait")
    assert_items(client, IDS, VECTORS, EXPECTED_TIMES)


@pytest.mark.parametrize("file_format", ["parquet", "csv"])
@pytest.mark.parametrize("index_name", [None, "__null_dask_index__", "index"])
@pytest.mark.parametrize("ids", [IDS, range(5, 11, 2)])
def test_row_numbers_become_ids_only_on_request(
    empty_cluster, client, tmp_path, file_format, index_name, ids
):
    frame = pytest.importorskip("pandas").DataFrame({"vector": LISTS}, index=ids).rename_axis(index_name)
    getattr(frame, f"to_{file_format}")(path := tmp_path / f"a.{file_format}")
    arguments = [empty_cluster, "import", "--items", path, "--wait"]
    assert "--id-column" in get_error_output(*arguments)
    run_command(
        *arguments, "--id-column", index_name or {"parquet": "__index_level_0__", "csv": ""}[file_format]
    )
    assert_items(client, ids, VECTORS)


def test_index_does_not_replace_a_requested_or_partition_column(module_cluster, tmp_path):
    frame = pytest.importorskip("pandas").DataFrame({"vector": LISTS}, index=IDS).rename_axis("author")
    (tmp_path / "id=5").mkdir()
    for name, flags in (("a.parquet", ["--id-column=clip"]), ("id=5/a.parquet", [])):
        frame.to_parquet(tmp_path / name)
        assert "has no column" in get_error_output(
            module_cluster, "import", "--items", tmp_path / name, *flags
        )


@pytest.mark.parametrize(
    ("name", "columns"),
    [
        *((name, {name: [None, 60, None]}) for name in ("Expiration Date", "TTLSeconds", "meta.ttl")),
        ("ttl", {"ttl": pa.array(["", "7d", None]).dictionary_encode()}),
        ("meta.ttl", {"expire_time_ms": None, "meta": [[], [{"ttl": None}], [{"ttl": 60}]]}),
        ("meta.ttl", {"meta": pa.array([{}, {"ttl": 60}, None], pa.map_(pa.string(), pa.int64()))}),
        ("expires_at", {"expires_at": TIMESTAMPS.take([0, 0, 0])}),
    ],
)
def test_expire_time_in_an_unread_column_is_not_dropped(module_cluster, tmp_path, name, columns):
    arguments = [
        module_cluster,
        "import",
        "--items",
        write_table(tmp_path / "a.parquet", **columns),
        "--dry-run",
    ]
    assert f'"{name}" looks like an expire time' in get_error_output(*arguments)
    run_command(*arguments, "--ignore-column", name)


def test_other_times_beside_the_expire_column_are_accepted(empty_cluster, client, tmp_path):
    columns = {
        "ttl": [60, None, 60],
        "created_at": TIMESTAMPS.take([0, 0, 0]),
        "tags": pa.array([["a"], ["[b]"], None], pa.list_(pa.string_view())),
    }
    run_command(empty_cluster, "import", "--items", write_table(tmp_path / "a.parquet", **columns), "--wait")
    assert_items(client, IDS, VECTORS, EXPECTED_TIMES)


@pytest.mark.parametrize(
    "values",
    [
        pa.array([["a", "b"], None, ["c", "d"]], pa.list_(pa.string(), 2)),
        pa.array([{"a": ["a"]}, None, {"a": None}], pa.struct({"a": pa.list_(pa.string(), 1)})),
        [912345678, 2012345678, 3012345678],
        ["912345678", "2012345678", "3012345678"],
        [Decimal(912345678), Decimal(2012345678), Decimal(3012345678)],
        pa.array([2**64 - 1, 2012345678, 3012345678], pa.uint64()),
        ["a", '[4K] "Expired film": 35mm test', "b"],
        ["a", '{"ttl": 60}', "b"],
        TIMESTAMPS.take([1, 0, 1]),
        pa.array([{"created_at": "2026-01-01"}] * 3, pa.map_(pa.string(), pa.string())),
        pa.array([{1: "a"}] * 3, pa.map_(pa.int64(), pa.string())),
        [["2026-01-01", "1234567890"]] * 3,
        [[["a"]], [], None],
        [b"\xff1", b'{"\xff": 1}', None],
    ],
)
def test_unread_column_without_expire_times_is_accepted(empty_cluster, client, tmp_path, values):
    path = write_table(tmp_path / "a.parquet", {"row_group_size": 3}, other=values)
    run_command(empty_cluster, "import", "--items", path, "--wait")
    assert_items(client, IDS, VECTORS, EXPECTED_TIMES)


def test_corrupt_unread_column_can_be_ignored(empty_cluster, client, tmp_path):
    path = write_table(tmp_path / "a.parquet", title=["a", "b", "c"], ttl=[1, None, 3])
    group = parquet.read_metadata(path).row_group(0)
    with path.open("r+b") as file:
        for index in (3, 4):
            file.seek(group.column(index).data_page_offset)
            file.write(b"\xff" * 8)
    arguments = [empty_cluster, "import", "--items", path, "--wait"]
    assert 'column "ttl": ' in get_error_output(*arguments)
    run_command(*arguments, "--ignore-column=ttl")
    assert_items(client, IDS, VECTORS, EXPECTED_TIMES)


@pytest.mark.parametrize(
    "values",
    [
        [None, [[{"a": 1, "ttl": 60}]], []],
        pa.array([None, [{}, {"a": 1, "ttl": 60}], []], pa.list_(pa.map_(pa.string(), pa.int64()))),
        pa.array([None, {1: {"ttl": 60}}, {}], pa.map_(pa.int64(), pa.struct({"ttl": pa.int64()}))),
        pa.array([None, [{"ttl": 60}], [None]], pa.list_(pa.struct({"ttl": pa.int64()}), 1)),
    ],
)
def test_nested_expire_time_is_not_dropped(module_cluster, tmp_path, values):
    arguments = [module_cluster, "import", "--items", write_table(tmp_path / "a.parquet", meta=values)]
    assert '"meta.ttl" looks like an expire time' in get_error_output(*arguments, "--dry-run")
    run_command(*arguments, "--dry-run", "--ignore-column=meta.ttl")


@pytest.mark.parametrize("name", ["EXPIRE_TIME_MS", "EXPIRES_AT"])
def test_ignored_column_matches_in_any_case(empty_cluster, client, tmp_path, name):
    path = write_table(tmp_path / "a.parquet", expire_time_ms=None, **{name: TIMES})
    for spelling in (name, name.lower()):
        for flag in ("--users", "--items"):
            run_command(empty_cluster, "import", flag, path, "--ignore-column", spelling, "--wait")
        assert_items(client, IDS, VECTORS)


def test_expire_times_in_a_range_index(empty_cluster, client, tmp_path):
    pandas = pytest.importorskip("pandas")
    index = pandas.RangeIndex(TIMES[0], TIMES[0] + 3, name="expire_time_ms")
    pandas.DataFrame({"id": IDS, "vector": LISTS}, index).to_parquet(tmp_path / "a.parquet")
    run_command(empty_cluster, "import", "--items", tmp_path / "a.parquet", "--wait")
    assert_items(client, IDS, VECTORS, list(index))


def test_int96_in_a_map_of_another_case(empty_cluster, client, tmp_path):
    tags = pa.array([{"expires_at": time} for time in TIMES], pa.map_(pa.string(), TIMESTAMPS.type))
    options = {"use_deprecated_int96_timestamps": True, "store_schema": False}
    path = write_table(tmp_path / "a.parquet", options, expire_time_ms=None, TAGS=tags)
    run_command(empty_cluster, "import", "--items", path, "--expire-column=tags.expires_at", "--wait")
    assert_items(client, IDS, VECTORS, EXPECTED_TIMES)


def measure_peak_bytes(cluster, path):
    # A child's peak memory starts at that of its parent, so a new process starts the import.
    script = (
        "import resource, subprocess, sys; subprocess.check_call(sys.argv[1:]); "
        "print(resource.getrusage(resource.RUSAGE_CHILDREN).ru_maxrss)"
    )
    command = [BINARY, "import", "--endpoint", cluster.endpoints[0], "--items", path, "--dry-run"]
    peak_kib = int(subprocess.check_output([sys.executable, "-c", script, *command]).split()[-1])
    return peak_kib * 1024


def test_long_text_is_decoded_in_small_frames(module_cluster, tmp_path):
    row_count = 80_000
    vectors = pa.DictionaryArray.from_arrays([0] * row_count, [str(LISTS[0]).ljust(10_000)])
    path = tmp_path / "a.parquet"
    parquet.write_table(pa.table({"id": range(row_count), "vector": vectors}), path, store_schema=False)
    assert measure_peak_bytes(module_cluster, path) < 1e9


def write_long_table(path, columns, **options):
    row_count = len(next(iter(columns.values())))
    vectors = pa.FixedSizeListArray.from_arrays(np.ones(8 * row_count, np.float32), 8)
    parquet.write_table(pa.table({"id": np.arange(row_count), "vector": vectors} | columns), path, **options)
    return path


@pytest.mark.parametrize("layout", ["wide", "leading_nulls", "dictionary"])
def test_unread_columns_need_little_memory(module_cluster, tmp_path, layout):
    if layout == "wide":
        text = pa.array([f"{row:0200}" for row in range(5000)])
        columns = {f"feature_{index}": text for index in range(500)}
    else:
        indices = pa.array(np.zeros(60_000, np.int32), mask=np.arange(60_000) < 1000)
        columns = {"license": pa.DictionaryArray.from_arrays(indices, ["text " * 3000])}
    path = write_long_table(
        tmp_path / "a.parquet", columns, compression="zstd", store_schema=layout == "dictionary"
    )
    assert measure_peak_bytes(module_cluster, path) < 700e6


@pytest.mark.parametrize("is_list", [False, True])
def test_large_repeated_unread_value_needs_little_memory(module_cluster, tmp_path, is_list):
    column = pa.DictionaryArray.from_arrays(np.repeat([0, 1], 700), [b"", b"a" * 900_000])
    column = pa.ListArray.from_arrays(range(len(column) + 1), column) if is_list else column
    path = write_long_table(tmp_path / "a.parquet", {"thumbnail": column}, store_schema=False)
    assert measure_peak_bytes(module_cluster, path) < 700e6


def test_large_unread_dictionary_needs_little_memory(module_cluster, tmp_path):
    column = pa.array([f"{row:01000}" for row in range(80_000)]).dictionary_encode()
    path = write_long_table(tmp_path / "a.parquet", {"category": column}, row_group_size=20_000)
    assert measure_peak_bytes(module_cluster, path) < 1e9


@pytest.mark.parametrize("is_dictionary", [False, True])
def test_unread_fields_are_aligned_with_the_expire_times(module_cluster, tmp_path, is_dictionary):
    rows = np.arange(30_000)
    has_time = rows % 7 > 0
    durations = pa.array(["7d" if flag else None for flag in has_time])
    arguments = [
        module_cluster,
        "import",
        "--items",
        tmp_path / "a.parquet",
        "--batch-size=50KiB",
        "--dry-run",
    ]

    def write_rows():
        columns = {
            "expire_time_ms": pa.array(rows + TIMES[0], mask=~has_time),
            "ttl": durations.dictionary_encode() if is_dictionary else durations,
            "expires_at": pa.array(rows, mask=rows % 7 != 1),
        }
        write_long_table(tmp_path / "a.parquet", columns, row_group_size=15_000)

    write_rows()
    run_command(*arguments)
    has_time[29_000] = False
    write_rows()
    assert 'row 29000 (ID 29000): "ttl" looks like an expire time' in get_error_output(*arguments)


@pytest.mark.parametrize("is_nested", [False, True])
def test_unread_parquet_column_of_any_type_may_be_null(module_cluster, tmp_path, is_nested):
    types = [pa.date32(), pa.date64(), pa.timestamp("ms", "UTC"), pa.duration("s"), pa.time32("s"), pa.null()]
    types += [pa.decimal128(20, 2), pa.uint64(), pa.float32(), pa.bool_(), pa.large_string(), pa.binary()]
    columns = {f"expiry.{index}": pa.nulls(2000, data_type) for index, data_type in enumerate(types)}
    if is_nested:
        columns = {name: pa.StructArray.from_arrays([array], ["a"]) for name, array in columns.items()}
    run_command(
        module_cluster, "import", "--dry-run", "--items", write_long_table(tmp_path / "a.parquet", columns)
    )


@pytest.mark.parametrize("extensions", ["parquet.snappy", "parquet.lz4", "lz4.parquet", "brotli.parquet"])
def test_codec_in_a_name_does_not_change_the_order(empty_cluster, client, tmp_path, extensions):
    write_table(tmp_path / f"items.{extensions}", vector=LISTS[::-1])
    write_table(tmp_path / f"items_2.{extensions}")
    assert "different rows for ID" in get_error_output(empty_cluster, "import", "--items", tmp_path)
    run_command(empty_cluster, "import", "--items", tmp_path, "--last-file-wins", "--wait")
    assert_items(client, IDS, VECTORS, EXPECTED_TIMES)


def test_partitions_of_expire_dates_are_refused(module_cluster, tmp_path):
    dates = [datetime.date(year, 10, 2) for year in (2020, 2021, 2096)]
    parquet.write_to_dataset(
        pa.table({"id": IDS, "vector": LISTS, "expire_date": dates}), tmp_path, ["expire_date"]
    )
    assert "directory names" in get_error_output(module_cluster, "import", "--items", tmp_path, "--dry-run")
