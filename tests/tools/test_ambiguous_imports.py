"""`snapknn import` stores each row as its writer meant it, or refuses the input."""

import csv
import gzip
import json
import subprocess
import time

import pytest

from tests.tools.durations import CONTAINERS_WITH_DEADLINES, TEXTS_WITH_DURATIONS, TEXTS_WITHOUT_DURATIONS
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
        ("meta.expires_at", {"meta": ["a", json.dumps({"a": "b: c", "expires_at": TIME_MS})]}),
        ("meta.ttl", {"meta": [None, {"ttl": 60}]}),
        ("meta.ttl", {"meta": [[], [{"ttl": None}, {"ttl": 60}]]}),
        ("meta.ttl", {"meta": [[], [("a", 1), ("ttl", 60)]]}),
        ("meta.ttl", {"meta": [[], [{"key": "ttl", "value": 60}]]}),
        ("meta.ttl", {"meta": [[], [{"Value": "60", "Name": "ttl"}]]}),
        ("meta.ttl", {"meta": ["", '\n{"ttl": 60}']}),
        ("meta.ttl", {"meta": ["", r"{\u0022ttl\u0022: 60}"]}),
        ("meta.ttl", {"meta": ["", "{a=b, ttl=60}"]}),
        *(("meta.ttl", {"meta": ["", text]}) for text in TEXTS_WITH_DURATIONS),
        *(("meta.deadline", {"meta": ["", text]}) for text in CONTAINERS_WITH_DEADLINES),
        ("meta.ttl", {"meta": ["", '"ttl"=>"60", "a"=>"b"']}),
        ("meta.ttl", {"meta": ["", "<ttl>60</ttl>"]}),
        ("meta.ns:Expiry", {"meta": ["", '<a><ns:Expiry zone="UTC">\n 2096-10-02</ns:Expiry></a>']}),
        ("meta.expires", {"meta": ["", f'<clip id="1" expires="{TIME_MS}"/>']}),
        ("meta.expires", {"meta": ["", "title: a\nexpires: 2096-10-02T07:06:40Z\n"]}),
        ("meta.validUntil", {"meta": ["", f"{{a: 1, validUntil: {TIME_MS}}}"]}),
        ("meta.ttl", {"meta": ["", "lang=en&ttl=7d"]}),
        ("meta.expires", {"meta": ["", f'<clip title="a b" expires="{TIME_MS}"/>']}),
        ("meta.ttl", {"meta": ["", f"<clip title='{'a b' * 200}' media:ttl='60'/>"]}),
        ("meta.ttl", {"meta": ["", 'title="a b" ttl=60']}),
        ("meta.ttl", {"meta": ["", "- ttl: 5"]}),
        ("meta.ttl", {"meta": ["", "rules:\n  - ttl: 5 # days\n"]}),
        ("meta.cache.ttl", {"meta": ["", "cache.ttl=60"]}),
        ("meta.cache.ttl", {"meta": ["", "a: b\ncache.ttl: 60"]}),
        ("meta.ttl", {"meta": ["", "url=https://example.com/a,ttl=60"]}),
        ("meta.expires", {"meta": ["", f"url=https://example.com/a?b=c;expires={TIME_MS}"]}),
        ("meta.__meta.expires_at", {"meta": ["", f"k=v;__meta.expires_at={TIME_MS}"]}),
        ("meta.TTL", {"meta": ["", "TTL=60"]}),
        ("meta.ExpiresIn", {"meta": ["", "Lang=en;ExpiresIn=60"]}),
        ("meta.expires_at", {"meta": ["", f"Row(lang='en', expires_at={TIME_MS})"]}),
        ("meta.ttl", {"meta": ["", "Map(a -> b, ttl -> 60)"]}),
        ("meta.expires_at", {"meta": ["", json.dumps({"expires_at": "Sun, 17 Mar 2030 17:46:40 GMT"})]}),
        ("meta.expires_at", {"meta": ["", "{expires_at=Sun Mar 17 17:46:40 UTC 2030}"]}),
        ("meta.expires_at", {"meta": ["", f"[('expires_at', np.int64({TIME_MS}))]"]}),
        ("expires_at", {"expire_time_ms": [TIME_MS, None], "expires_at": [None, "Sun, 17 Mar 2030"]}),
        ("plan.end_ts", {"expire_time_ms": [TIME_MS, None], "plan.end_ts": [None, TIME_MS * 1000]}),
        ("end_ts", {"end_ts": [1_500_000_000_000, TIME_MS]}),
        ("meta.removeAt", {"meta.removeAt": [None, TIME_MS * 1000]}),
        ("end_micros", {"end_micros": [1_500_000_000_000_000, TIME_MS * 1000]}),
        ("end_usec", {"end_usec": [1_500_000_000_000_000, TIME_MS * 1000]}),
        ("EndUnixNano", {"EndUnixNano": [1_500_000_000 * 10**9, TIME_MS * 10**6]}),
        ("end_micros", {"end_micros": [int(time.time()) + 7 * 86400] * 2}),
        ("delete_at_ns", {"delete_at_ns": [(int(time.time()) + 7 * 86400) * 1000] * 2}),
        ("EndUnixNano", {"EndUnixNano": [(int(time.time()) + 7 * 86400) * 10**6] * 2}),
        ("end_seconds", {"end_seconds": [1_500_000_000, TIME_MS // 1000]}),
        ("end_ts", {"id": [0, 1, 2], "vector": [TEXTS[0]] * 3, "end_ts": [TIME_MS, TIME_MS, 1]}),
        ("scheduled_removal", {"scheduled_removal": ["2096-10-02"] * 2}),
        ("ablauf", {"ablauf": ["2096-10-02 07:06:40+02", "2096-10-03"]}),
        ("c3", {"c3": [int(time.time()) + 7 * 86400] * 2}),
        ("meta.expiry", {"meta": ["", json.dumps({"expiry": {"kind": "absolute", "ms": TIME_MS}})]}),
        ("expires_at", {"expire_time_ms": [TIME_MS, ""], "expires_at": [TIME_MS] * 2}),
        ("end_ts", {"expire_time_ms": [TIME_MS, None], "end_ts": [None, TIME_MS]}),
        ("ends", {"expire_time_ms": [None, TIME_MS], "ends": ["2096-10-02T07:06:40Z", None]}),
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


@pytest.mark.parametrize("text", TEXTS_WITHOUT_DURATIONS)
def test_text_that_only_resembles_a_duration_is_accepted(module_cluster, write_table, text):
    run_command(module_cluster, "import", "--items", write_table(meta=["", text]), "--dry-run")


def test_table_without_expire_times_is_accepted(empty_cluster, client, write_table):
    path = write_table(
        timestamp=[int(time.time() * 1000)] * 2,
        release_date=["2096-10-02"] * 2,
        end_date=["2020-01-01", "9999-12-31"],
        tweet=[(int(time.time()) + 86400 * 100) * 10**9] * 2,
        author_id=[int(time.time()) + 86400 * 100] * 2,
        position_end=[1000, 3_000_000_000],
        clip_end_ns=[3_000_000_000] * 2,
        caption=["me vs my deadline -> 2 hours left", "Ping shows TTL=64, what does it mean?"],
        comment=["Deadline = 5 PM", "@the_deadline_guy: 3 tips"],
        link=["https://example.com/token=a&expires=1900000000&b/c"] * 2,
        clip_end_micros=[3_000_000_000] * 2,
        end_micros=[9_000_000_000] * 2,
        end_us=[1_500_000_000, int(time.time()) + 7 * 86400],
        episode_end_us=[int(time.time()) + 7 * 86400] * 2,
        clip_end_nanos=[3_000_000_000] * 2,
        signed=[f"https://example.com/a?b=c,d{text}Expires=1900000000" for text in ("&amp;", r"\u0026")],
        quote=['He said "too low" ttl=60', "my router - ttl: 5"],
        notes=["- Deadline: 2096-10-02", "I changed cache.ttl=60"],
        barcode=[4006381333931] * 2,
        deleted_by=[3_000_000_000] * 2,
        description=["Application deadline: 2096-10-02", "Offer expires: 2096-10-02"],
        url=["https://example.com/a?Expires=1900000000", "/a?b=c&expires_at=1900000000"],
    )
    run_command(empty_cluster, "import", "--items", path, "--wait")
    assert_items(client, range(2), VECTORS)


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
    run_command(empty_cluster, "import", "--items", tmp_path, "--wait")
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


@pytest.mark.parametrize(
    ("name", "copy_name"),
    [
        *(("a.jsonl", f"a.jsonl{suffix}") for suffix in (".bak", ".orig", "~", ".~1~", ".20270108", ".gz")),
        *(("a.csv", name) for name in ("a.csv.bak", "a.bak.csv", "a_OLD.csv", "a - Copy (2).csv")),
        *(("a.jsonl", name) for name in ("a_old.jsonl.gz", "a.old", "a.old.1.jsonl")),
        ("a.jsonl.gz", "a.jsonl.orig"),
        ("a.jsonl", "#a.jsonl#"),
        ("a.jsonl", "Copy of a.jsonl"),
        ("part-0", "part-0~"),
        *(("dt=2027-01-08/a.jsonl", f"dt=2027-01-08{marker}/a.jsonl") for marker in ("_old", " - Copy")),
        ("brand=a/a.jsonl", "brand=a_bak/a.jsonl"),
        ("day1/a.jsonl", "day1.bak/b.jsonl"),
    ],
)
def test_backup_copy_beside_its_original_is_refused(module_cluster, tmp_path, name, copy_name):
    for path in (tmp_path / name, tmp_path / copy_name):
        path.parent.mkdir(exist_ok=True)
        data = (
            f"id,vector\n0,{TEXTS[0]}\n".encode() if ".csv" in name else format_json_lines([0], VECTORS[:1])
        )
        path.write_bytes(gzip.compress(data) if path.suffix == ".gz" else data)
    original, copy = (tmp_path / path.split("/")[0] for path in (name, copy_name))
    for paths in ([tmp_path], [f"{tmp_path}/"], [original, copy]):
        error = get_error_output(module_cluster, "import", "--dry-run", "--items", *paths)
        assert f"{copy} looks like a backup copy of {original};" in error


def test_backup_names_that_override_no_original_are_accepted(empty_cluster, client, tmp_path):
    (directory := tmp_path / "items_old").mkdir()
    (directory / "a.jsonl.md").write_text("A description")
    for row, name in enumerate(["a.jsonl", "a_oldest.jsonl", "b.jsonl.bak"]):
        (directory / name).write_bytes(format_json_lines([row], VECTORS[:1]))
    (tmp_path / "items").write_bytes(format_json_lines([0], VECTORS[1:]))
    run_command(empty_cluster, "import", "--items", directory, tmp_path / "items", "--wait")
    assert_items(client, range(3), VECTORS[[1, 0, 0]])


def test_partition_value_is_no_backup_marker(module_cluster, tmp_path):
    for row, name in enumerate(["brand=a", "brand=a_original"]):
        (tmp_path / name).mkdir()
        (tmp_path / name / "a.jsonl").write_bytes(format_json_lines([row], VECTORS[:1]))
    run_command(module_cluster, "import", "--dry-run", "--items", tmp_path)
    (tmp_path / "brand=a_original").rename(tmp_path / "brand=a.bak")
    assert "backup copy" in get_error_output(module_cluster, "import", "--dry-run", "--items", tmp_path)


def write_partitions(directory, column, values, **fields):
    for row, value in enumerate(values):
        (partition := directory / f"{column}={value}").mkdir()
        (partition / "a.jsonl").write_text(json.dumps({"id": row, "vector": TEXTS[0]} | fields))


@pytest.mark.parametrize(
    ("column", "values", "fields"),
    [
        ("end_date", ["2020-01-01", "2020-01-02", "2096-10-02", "__HIVE_DEFAULT_PARTITION__"], {}),
        ("ablauf", ["2096-10-02%2007%3A06%3A40"], {}),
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
        ("release_date", ["2096-10-02"], {}),
        ("expire_date", ["2096-10-02"], {"expire_time_ms": TIME_MS}),
        ("expire_date", ["__HIVE_DEFAULT_PARTITION__"], {"expire_time_ms": None}),
    ],
)
def test_other_partition_columns_get_a_warning(module_cluster, tmp_path, column, values, fields):
    write_partitions(tmp_path, column, values, **fields)
    result = run_command(module_cluster, "import", "--items", tmp_path, "--dry-run")
    assert f"these fields are ignored: {column}" in result.stderr


@pytest.mark.parametrize("name", ["old_a.jsonl", "a_old_v1.jsonl", "a_backup_2027-01-08T10.jsonl"])
def test_possible_backup_copy_is_refused_only_if_ids_repeat(empty_cluster, client, tmp_path, name):
    (original := tmp_path / "a.jsonl").write_bytes(format_json_lines([0], VECTORS[:1]))
    (copy := tmp_path / name).write_bytes(format_json_lines([0], VECTORS[1:]))
    error = get_error_output(empty_cluster, "import", "--items", tmp_path)
    assert f"{copy} looks like a backup copy of {original};" in error
    run_command(empty_cluster, "import", "--items", copy, original, "--wait")
    assert_items(client, [0], VECTORS[:1])
    copy.write_bytes(format_json_lines([1], VECTORS[1:]))
    run_command(empty_cluster, "import", "--items", tmp_path, "--wait")
    assert_items(client, range(2), VECTORS)


@pytest.mark.parametrize(
    "names", [("2027-01-08.jsonl", "old_2027-01-08.jsonl"), ("a_original.jsonl", "a_original_old_v1.jsonl")]
)
def test_marker_before_digits_or_after_a_marker_denotes_a_backup_copy(module_cluster, tmp_path, names):
    for row, name in enumerate(names):
        (tmp_path / name).write_bytes(format_json_lines([0], VECTORS[row : row + 1]))
    assert "looks like a backup copy" in get_error_output(
        module_cluster, "import", "--dry-run", "--items", tmp_path
    )


def test_past_date_partition_of_rows_without_expire_times_is_accepted(module_cluster, tmp_path):
    (tmp_path / "a.jsonl").write_text(json.dumps({"id": 9, "vector": TEXTS[0], "expire_time_ms": TIME_MS}))
    write_partitions(tmp_path, "dt", ["2020-01-01"], expire_time_ms=None)
    arguments = [module_cluster, "import", "--items", tmp_path, "--dry-run"]
    run_command(*arguments)
    write_partitions(tmp_path, "dt", ["2096-10-02"], expire_time_ms=None)
    assert '"dt" looks like an expire time' in get_error_output(*arguments)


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
