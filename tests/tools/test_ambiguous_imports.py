"""`snapknn import` stores each row as its writer meant it, or refuses the input."""

import csv
import gzip
import json
import subprocess

import pytest

from tests.tools.expire_names import CAPTIONS, EXPIRE_TIME_NAMES, ORDINARY_NAMES
from tests.tools.rows import (
    assert_items,
    format_json_lines,
    generate_vectors,
    get_error_output,
    run_command,
    save_array,
)

VECTORS = generate_vectors(2)
TEXTS = [" ".join(map(str, vector)) for vector in VECTORS.tolist()]
TIME_MS = 4_000_000_000_000


@pytest.fixture(params=["csv", "jsonl"])
def write_table(request, tmp_path):
    """Writes two rows. JSON omits a field whose value is None."""

    def write_columns(**columns):
        columns = {"id": [0, 1], "vector": TEXTS} | columns
        rows = list(zip(*columns.values(), strict=True))
        with (path := tmp_path / f"rows.{request.param}").open("w", newline="") as file:
            if request.param == "csv":
                csv.writer(file).writerows([columns, *rows])
                return path
            for row in rows:
                fields = {name: value for name, value in zip(columns, row, strict=True) if value is not None}
                print(json.dumps(fields), file=file)
        return path

    return write_columns


def test_ignoring_the_users_expire_times_keeps_those_of_the_items(empty_cluster, client, write_table):
    path = write_table(expire_time_ms=[TIME_MS] * 2)
    arguments = [empty_cluster, "import", "--items", path, "--users", path, "--wait"]
    for flags in (["--ignore-column=expire_time_ms"], []):
        assert '--user-ignore-column "expire_time_ms"' in get_error_output(*arguments, *flags)
    run_command(*arguments, "--user-ignore-column=expire_time_ms")
    assert_items(client, range(2), VECTORS, [TIME_MS] * 2)
    run_command(*arguments, "--user-ignore-column=expire_time_ms", "--item-ignore-column=expire_time_ms")
    assert_items(client, range(2), VECTORS)
    write_table(expires_at=[TIME_MS] * 2)
    assert "--user-ignore-column" in get_error_output(*arguments, "--ignore-column=expires_at")


@pytest.mark.parametrize(
    ("name", "columns"),
    [
        *((name, {name: [None, TIME_MS]}) for name in EXPIRE_TIME_NAMES),
        ("expires_at", {"expire_time_ms": [TIME_MS, None], "expires_at": [None, "Sun, 17 Mar 2030"]}),
        ("expires_at", {"expire_time_ms": [TIME_MS, ""], "expires_at": [TIME_MS] * 2}),
    ],
)
def test_expire_time_in_an_unread_column_is_not_dropped(module_cluster, write_table, name, columns):
    arguments = [module_cluster, "import", "--items", write_table(**columns), "--batch-size=1", "--dry-run"]
    assert f'"{name}" looks like an expire time' in get_error_output(*arguments)
    run_command(*arguments, "--ignore-column", name)


def test_other_times_and_text_are_accepted(empty_cluster, client, write_table):
    path = write_table(
        expire_time_ms=[TIME_MS, None],
        ttl=[60, None],
        created_at=[TIME_MS] * 2,
        title=["a", "[Live] Deadline: 1999"],
        subtitle=["a", '[4K] "Expired film": 35mm test'],
        tags=[[], ["deadline", "1999"]],
        labels=[[], [("expired film", 0.9), ("expired film", "35mm")]],
        links=[[], ["a", "https://example.com/a?b=c&Expires=1900000000"]],
        meta=["{}", json.dumps({"expires_at": None, "year": 1999})],
    )
    run_command(empty_cluster, "import", "--items", path, "--wait")
    assert_items(client, range(2), VECTORS, [TIME_MS, -1])


@pytest.mark.parametrize(
    ("name", "value"),
    [
        ("meta.ttl", {"ttl": 60}),
        ("meta.ttl", [1, [{"ttl": None}, {"ttl": 60}]]),
        ("meta.expiry.ms", {"expiry": {"ms": 1}}),
    ],
)
def test_nested_json_field_with_an_expire_time_name_is_refused(module_cluster, tmp_path, name, value):
    arguments = [
        module_cluster,
        "import",
        "--items",
        write_part(tmp_path / "a.jsonl", [0], meta=value),
        "--dry-run",
    ]
    assert f'"{name}" looks like an expire time' in get_error_output(*arguments)
    run_command(*arguments, "--ignore-column=meta")


def test_unread_values_are_not_searched(empty_cluster, client, write_table):
    columns = {name: [None, TIME_MS] for name in ORDINARY_NAMES}
    columns |= {f"caption_{index}": ["", caption] for index, caption in enumerate(CAPTIONS)}
    for times in ([None, None], [TIME_MS, None]):
        path = write_table(expire_time_ms=times, **columns)
        output = run_command(empty_cluster, "import", "--items", path, "--wait").stderr
        assert f"these fields are ignored: {', '.join(sorted(columns))}\n" in output
        assert f"{times.count(None)} of 2 items have no expire time" in output
        assert_items(client, range(2), VECTORS, [time_ms or -1 for time_ms in times])


def test_expire_time_in_a_vector_object_is_not_dropped(empty_cluster, client, tmp_path):
    row = {"id": 0, "vector": {"expire_time_ms": TIME_MS, "values": VECTORS[0].tolist()}}
    (path := tmp_path / "a.jsonl").write_text(json.dumps(row))
    arguments = [empty_cluster, "import", "--items", path, "--wait"]
    assert '--expire-column "vector.expire_time_ms"' in get_error_output(*arguments)
    run_command(*arguments, "--expire-column=vector.expire_time_ms")
    assert_items(client, [0], VECTORS[:1], [TIME_MS])


def test_rounded_expire_times_are_refused(empty_cluster, client, write_table):
    for number_format in ("g", "e", ".10g"):
        path = write_table(expire_time_ms=[TIME_MS, format(TIME_MS + 1_234_567.0, number_format)])
        assert "of ID 1 may be rounded" in get_error_output(empty_cluster, "import", "--items", path)
    path = write_table(expire_time_ms=["4e+12", "4.000000000001e+12"])
    run_command(empty_cluster, "import", "--items", path, "--wait")
    assert_items(client, range(2), VECTORS, [TIME_MS, TIME_MS + 1])


def test_row_names_of_r_become_ids_only_on_request(empty_cluster, client, tmp_path):
    (path := tmp_path / "a.csv").write_text(f'"","vector"\n"1",{TEXTS[0]}\n"2",{TEXTS[1]}\n')
    arguments = [empty_cluster, "import", "--items", path, "--wait"]
    assert "pass --id-column ''" in get_error_output(*arguments)
    assert 'has no column "clip"' in get_error_output(*arguments, "--id-column=clip")
    for flag in ("--id-column", "--item-id-column"):
        run_command(*arguments, flag, "")
        assert_items(client, [1, 2], VECTORS)


@pytest.mark.parametrize(
    ("inner_break", "row_end"), [("\r", "\n"), ("\r", "\r\n"), ("\n", "\r"), ("\r\n", "\r")]
)
def test_quoted_line_break_in_the_first_row(empty_cluster, client, tmp_path, inner_break, row_end):
    text = f'0,{TEXTS[0]},"a{inner_break}b",en{row_end}1,{TEXTS[1]},c,en{row_end}'
    (path := tmp_path / "a.csv").write_bytes(text.encode())
    run_command(empty_cluster, "import", "--items", path, "--no-header", "--wait")
    assert_items(client, range(2), VECTORS)


def test_quotes_do_not_merge_a_whole_file_without_a_header(module_cluster, tmp_path):
    (path := tmp_path / "a.tsv").write_text(f'0\t{TEXTS[0]}\t"a\tb\n1\t{TEXTS[1]}\tc\t7"\n')
    assert "--quoting none" in get_error_output(
        module_cluster, "import", "--items", path, "--no-header", "--dry-run"
    )


def test_row_without_an_id_and_a_vector_is_refused(module_cluster, write_table):
    path = write_table(id=[0, None], vector=[TEXTS[0], None], title=["a", "b"])
    assert '"id"' in get_error_output(module_cluster, "import", "--items", path, "--dry-run")


@pytest.mark.parametrize(
    "text",
    [
        f'id,vector,title\n0,{TEXTS[0]},"a\\"\n1,{TEXTS[1]},b"\n',
        f'vector,title,id,author\n{TEXTS[0]},"a\\",1,",0,c"\n',
    ],
)
def test_text_with_backslash_escapes_does_not_become_a_row(empty_cluster, client, tmp_path, text):
    (path := tmp_path / "a.csv").write_text(text)
    arguments = [empty_cluster, "import", "--items", path, "--batch-size=1", "--wait"]
    assert "--quoting backslash" in get_error_output(*arguments)
    run_command(*arguments, "--quoting=backslash")
    assert_items(client, [0], VECTORS[:1])


@pytest.mark.parametrize("compress", [bytes, gzip.compress])
def test_long_text_with_backslash_escapes_does_not_become_rows(empty_cluster, client, tmp_path, compress):
    lines = f"1,{TEXTS[1]},{'b' * 1000}\n" * 3000
    text = f'id,vector,title\n0,{TEXTS[0]},"a\\"\n{lines}'
    (path := tmp_path / "a.csv").write_bytes(compress(f'{text}1,{TEXTS[1]},c"\n'.encode()))
    arguments = [empty_cluster, "import", "--items", path, "--batch-size=16KiB", "--wait"]
    assert "--quoting backslash" in get_error_output(*arguments)
    run_command(*arguments, "--quoting=backslash")
    assert_items(client, [0], VECTORS[:1])
    path.write_bytes(compress(text.encode()))
    run_command(*arguments)
    assert_items(client, range(2), VECTORS)


def save_pairs(directory, vector_names, id_names):
    for kind in ("vectors", "ids"):
        (directory / kind).mkdir()
    for row, (vector_name, id_name) in enumerate(zip(vector_names, id_names, strict=True)):
        save_array(directory / f"vectors/{vector_name}.npy", VECTORS[row : row + 1])
        save_array(directory / f"ids/{id_name}.npy", [row])
    return ["--items", *sorted(directory.glob("vectors/*")), "--item-ids", *sorted(directory.glob("ids/*"))]


@pytest.mark.parametrize("separator", [" ", ""])
def test_files_are_paired_without_punctuation(empty_cluster, client, tmp_path, separator):
    names = [
        [separator.join([*words, kind]) for words in (["news"], ["news", "local"])]
        for kind in ("vectors", "ids")
    ]
    run_command(empty_cluster, "import", *save_pairs(tmp_path, *names), "--wait")
    assert_items(client, range(2), VECTORS)


@pytest.mark.parametrize(
    "names",
    [
        (["big_us", "small_eu"], ["us_keys", "eu_ids"]),
        (["day1_part2", "day2_part1"], ["part2_day1", "part1_day2"]),
        (["eu_1", "us_2"], ["eu_2", "us_1"]),
    ],
)
def test_pairs_that_contradict_the_names_are_refused(module_cluster, tmp_path, names):
    assert "the names do not show" in get_error_output(
        module_cluster, "import", *save_pairs(tmp_path, *names), "--dry-run"
    )


@pytest.mark.parametrize("id_names", [["a", "b"], ["a", "B"], ["B", "a"], ["é", "z"]])
def test_globs_with_unrelated_names_are_not_paired(module_cluster, tmp_path, id_names):
    arguments = save_pairs(tmp_path, ["old", "new"], id_names)[:4]
    id_paths = [tmp_path / f"ids/{name}.npy" for name in id_names]
    assert "a glob" in get_error_output(module_cluster, "import", *arguments, *id_paths, "--dry-run")
    arguments[1:3] = reversed(arguments[1:3])
    run_command(module_cluster, "import", *arguments, *id_paths, "--dry-run")


def test_several_globs_with_unrelated_names_are_not_paired(module_cluster, tmp_path):
    # A shell expands `o*.npy n*.npy` and `?.npy` to these lists.
    vector_paths = [save_array(tmp_path / f"{name}.npy", VECTORS[:1]) for name in ("old", "other", "new")]
    id_paths = [save_array(tmp_path / f"{name}.npy", [index]) for index, name in enumerate("abc")]
    arguments = [module_cluster, "import", "--dry-run", "--item-ids", *id_paths, "--items"]
    assert "descending alphabetical order" in get_error_output(*arguments, *vector_paths)
    run_command(*arguments, *sorted(vector_paths, reverse=True))


def test_directories_with_unrelated_names_are_not_paired(module_cluster, tmp_path):
    save_pairs(tmp_path, ["old", "new"], ["a", "b"])
    arguments = ["--items", tmp_path / "vectors", "--item-ids", tmp_path / "ids", "--dry-run"]
    assert "list the files in matching order" in get_error_output(module_cluster, "import", *arguments)


@pytest.mark.parametrize(
    "names",
    [
        ("items.jsonl", "items_2.jsonl"),
        ("items.jsonl.gz", "items2.jsonl.gz"),
        ("items.jsonl", "items.2.jsonl"),
        ("2027-01-08/part-0.json", "2027-01-08_fix/part-0.json"),
    ],
)
def test_name_precedes_the_names_that_extend_it(empty_cluster, client, tmp_path, names):
    for row, name in enumerate(names):
        (tmp_path / name).parent.mkdir(exist_ok=True)
        (tmp_path / name).write_bytes(format_json_lines([0], VECTORS[row : row + 1]))
    run_command(empty_cluster, "import", "--items", tmp_path, "--last-file-wins", "--wait")
    assert_items(client, [0], VECTORS[1:])


@pytest.mark.parametrize("marker", ["_temporary/0", ".spark-staging-1/0", "_committed_7"])
def test_unfinished_append_is_refused(module_cluster, tmp_path, marker):
    (tmp_path / "part-0-tid-7-a.json").write_bytes(format_json_lines(range(2), VECTORS))
    for name in ("_SUCCESS", marker):
        (tmp_path / name).parent.mkdir(exist_ok=True)
        (tmp_path / name).touch()
    assert marker.split("/")[0] in get_error_output(
        module_cluster, "import", "--items", tmp_path, "--dry-run"
    )


@pytest.mark.parametrize("path", ["../latest", "../latest.json", ".", "part-0.json"])
def test_partition_by_expire_times_is_refused_under_any_path(module_cluster, tmp_path, monkeypatch, path):
    (partition := tmp_path / f"expire_time_ms={TIME_MS}").mkdir()
    (partition / "part-0.json").write_bytes(format_json_lines(range(2), VECTORS))
    (tmp_path / "latest").symlink_to(partition)
    (tmp_path / "latest.json").symlink_to(partition / "part-0.json")
    monkeypatch.chdir(partition)
    assert "directory names" in get_error_output(module_cluster, "import", "--items", path, "--dry-run")


@pytest.mark.parametrize("name", ["part-00000.gz", "000000_0"])
def test_compressed_csv_without_an_extension(empty_cluster, client, tmp_path, name):
    (tmp_path / name).write_bytes(gzip.compress(f"id,vector\n0,{TEXTS[0]}\n".encode()))
    run_command(empty_cluster, "import", "--items", tmp_path, "--wait")
    assert_items(client, [0], VECTORS[:1])


def test_csv_parts_of_dask_are_refused(empty_cluster, tmp_path):
    """A run with fewer partitions leaves the files of the earlier one, which have longer names."""
    for name, text in (("0.part", TEXTS[0]), ("00.part", TEXTS[1])):
        (tmp_path / name).write_text(f",id,vector\n0,0,{text}\n")
    assert "cannot read a .part file" in get_error_output(empty_cluster, "import", "--items", tmp_path)


def test_zstd_with_the_largest_window(empty_cluster, client, tmp_path):
    data = subprocess.check_output(["zstd", "--long=31"], input=format_json_lines(range(2), VECTORS))
    (tmp_path / "a.jsonl.zst").write_bytes(data)
    run_command(empty_cluster, "import", "--items", tmp_path, "--wait")
    assert_items(client, range(2), VECTORS)


@pytest.mark.parametrize("name", ["music_original.jsonl", "music.jsonl.bak", "sports/1.jsonl"])
def test_files_are_refused_only_if_their_rows_conflict(empty_cluster, client, tmp_path, name):
    first = write_part(tmp_path / "music.jsonl", [0, 1])
    second = write_part(tmp_path / name, [1, 2])
    run_command(empty_cluster, "import", "--items", tmp_path, "--wait")
    assert_items(client, range(3), VECTORS[[0, 0, 0]])
    for changes in ({"expire_time_ms": TIME_MS}, {"vector": VECTORS[1]}):
        write_part(second, [1, 2], **changes)
        for paths in ([tmp_path], [first, second]):
            error = get_error_output(empty_cluster, "import", "--items", *paths)
            assert f"{first} and {second} have different rows for ID 1" in error
    run_command(empty_cluster, "import", "--items", tmp_path, "--last-file-wins", "--wait")
    assert_items(client, range(3), VECTORS[[0, 1, 1]])


def test_only_the_last_row_of_each_file_can_conflict(module_cluster, tmp_path):
    for name in ("a.jsonl", "b.jsonl"):
        (tmp_path / name).write_bytes(format_json_lines([0, 0], VECTORS))
    result = run_command(module_cluster, "import", "--items", tmp_path, "--batch-size=1", "--dry-run")
    assert "1 of 1 items have no expire time" in result.stderr


def write_partitions(directory, column, values, **fields):
    for row, value in enumerate(values):
        (partition := directory / f"{column}={value}").mkdir()
        (partition / "a.jsonl").write_text(json.dumps({"id": row, "vector": TEXTS[0]} | fields))


@pytest.mark.parametrize(
    ("column", "values", "fields"),
    [
        ("ExpireDate", ["2096-10-02", "__HIVE_DEFAULT_PARTITION__"], {}),
        ("expires_at", ["2020-01-01"], {"expire_time_ms": None}),
    ],
)
def test_expire_time_in_a_partition_value_is_not_dropped(module_cluster, tmp_path, column, values, fields):
    write_partitions(tmp_path, column, values, **fields)
    arguments = [module_cluster, "import", "--items", tmp_path, "--dry-run"]
    error = get_error_output(*arguments)
    assert f'"{column}" looks like an expire time' in error and "directory names" in error
    run_command(*arguments, "--ignore-column", column)


@pytest.mark.parametrize(
    ("column", "values", "fields"),
    [
        ("dt", ["2020-01-01", "2020-01-02", "2096-10-02"], {}),
        ("end_date", ["2096-10-02"], {}),
        ("expire_date", ["2096-10-02"], {"expire_time_ms": TIME_MS}),
        ("expire_date", ["__HIVE_DEFAULT_PARTITION__"], {"expire_time_ms": None}),
    ],
)
def test_other_partition_columns_get_a_warning(module_cluster, tmp_path, column, values, fields):
    write_partitions(tmp_path, column, values, **fields)
    result = run_command(module_cluster, "import", "--items", tmp_path, "--dry-run")
    assert f"these fields are ignored: {column}" in result.stderr


def write_part(path, item_ids, vector=VECTORS[0], **fields):
    path.parent.mkdir(parents=True, exist_ok=True)
    rows = [{"id": item_id, "vector": vector.tolist(), **fields} for item_id in item_ids]
    path.write_text("".join(f"{json.dumps(row)}\n" for row in rows))
    return path


def test_only_known_marker_files_are_skipped(empty_cluster, tmp_path):
    names = ["_ben_.jsonl", ".net/part-0.jsonl", ".38.jsonl", "_unknown/0.jsonl", "_metadata/0.jsonl"]
    names += ["_started_young.jsonl", "_committed_1.jsonl", "._.jsonl", "_SUCCESS.jsonl", "_part"]
    for item_id, name in enumerate(names):
        write_part(tmp_path / name, [item_id])
    for name in ("_SUCCESS", ".DS_Store", ".38.jsonl.crc", "lost+found/#12", ".ipynb_checkpoints/a.jsonl"):
        write_part(tmp_path / name, [99])
    (tmp_path / "_DONE").touch()
    (tmp_path / "._a.jsonl").write_bytes(b"\0\5\x16\7\0\2")
    arguments = [empty_cluster, "import", "--dry-run", "--items"]
    for paths in ([tmp_path], sorted(tmp_path.iterdir())):
        result = run_command(*arguments, *paths)
        assert f"Checked {len(names)} items" in result.stdout
        assert "lost+found is skipped" in result.stderr
    for name in (".part-1.jsonl.inprogress", ".hive-staging_1/000000_0"):
        write_part(tmp_path / name, [98])
        assert name.partition("/")[0] in get_error_output(*arguments, tmp_path)


def test_backup_accepts_the_root_of_a_new_volume(empty_cluster, tmp_path):
    (tmp_path / "lost+found").mkdir()
    run_command(empty_cluster, "backup", "--directory", tmp_path)
    assert (tmp_path / "manifest.json").exists()
    assert "not an empty directory" in get_error_output(empty_cluster, "backup", "--directory", tmp_path)


def test_unread_column_without_a_name_is_listed(empty_cluster, tmp_path):
    """pandas writes its index as such a column."""
    path = tmp_path / "items.csv"
    path.write_text(f',id,vector,title\n0,7,"{VECTORS[0].tolist()}",a\n')
    arguments = [empty_cluster, "import", "--items", path, "--dry-run"]
    assert 'these fields are ignored: "", title\n' in run_command(*arguments).stderr
    assert 'the unread columns are "", title' in get_error_output(
        empty_cluster,
        "import",
        "--items",
        write_part(tmp_path / "a.jsonl", [0], **{"": 1, "title": "a"}),
        "--labels-column=tags",
    )
