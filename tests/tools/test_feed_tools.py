"""The feed commands of the command line, and exclusions and offsets in export, verify, backup and restore."""

import json
import subprocess

import numpy as np
import pytest

from tests.support.client import call_with_retries, wait_until
from tests.support.cluster import BINARY, run_snapknn
from tests.support.oracle import compute_scores
from tests.support.write import Write
from tests.tools.rows import (
    count_acknowledged_requests,
    generate_vectors,
    get_error_output,
    run_command,
    save_array,
)

USERS, ITEMS = generate_vectors(3, 1), generate_vectors(8)
USER_IDS, ITEM_IDS = [-1, 0, 1], np.arange(-4, 4)
SETTINGS = {"node_count": 1, "flags": ["--exclusion-limit", 5]}
OFFSETS = {b"clips/0": 7, b" \xff\n\\": 2**53 - 1}


def rank_items(vector) -> list[int]:
    return ITEM_IDS[np.argsort(compute_scores("l2", vector, ITEMS))].tolist()


def run_json_command(cluster, *arguments):
    return json.loads(run_command(cluster, *arguments, "--json", "--signed-ids").stdout)


def get_list(cluster, user_id) -> list[int]:
    return [int(item_id) for item_id in run_json_command(cluster, "lookup", user_id)["users"][0]["item_ids"]]


@pytest.fixture(scope="module")
def source(start_module_cluster, tmp_path_factory):
    """In snapshot 2, user -1 has excluded its five best items, so its list has three."""
    cluster, directory = start_module_cluster(**SETTINGS), tmp_path_factory.mktemp("input")
    arrays = {"users": USERS, "user-ids": USER_IDS, "items": ITEMS, "item-ids": ITEM_IDS}
    flags = [f"--{name}={save_array(directory / f'{name}.npy', values)}" for name, values in arrays.items()]
    run_command(cluster, "import", *flags, "--signed-ids", "--wait")
    run_command(cluster, "exclude", -1, *rank_items(USERS[0])[:5], "--signed-ids")
    client = cluster.connect()
    client.execute_pipeline([["KNN.WRITE", "SOURCE", name, 0, offset] for name, offset in OFFSETS.items()])
    client.take_snapshot()
    return cluster


def test_lookup_prints_a_table(source):
    lines = run_command(source, "lookup", -1, 9, "--signed-ids").stdout.splitlines()
    scores = np.sort(compute_scores("l2", USERS[0], ITEMS))[5:]
    assert lines[:2] + lines[6:] == ["snapshot 2", "user -1:", "user 9: not in this snapshot"]
    assert [tuple(map(float, line.split())) for line in lines[3:6]] == list(
        zip([1, 2, 3], rank_items(USERS[0])[5:], scores, strict=True)
    )
    assert len({len(line) for line in lines[2:6]}) == 1
    assert "--signed-ids" in get_error_output(source, "lookup", -1)


def test_large_lookup_keeps_the_order_of_its_users(source):
    users = run_json_command(source, "lookup", *range(-256, 256))["users"]
    assert [int(user["user_id"]) for user in users] == list(range(-256, 256))
    assert [int(user["user_id"]) for user in users if user["scores"]] == USER_IDS


def test_lookup_above_the_limits_of_one_request(start_cluster, tmp_path):
    cluster = start_cluster(node_count=1, k=256)
    arrays = {"users": generate_vectors(4200, 1), "items": generate_vectors(256)}
    flags = [f"--{name}={save_array(tmp_path / f'{name}.npy', values)}" for name, values in arrays.items()]
    run_command(cluster, "import", *flags, "--wait")
    for user_count, count in ((6000, 256), (10_001, 1)):
        flags = [] if count == cluster.k else ["--count", count]
        users = run_json_command(cluster, "lookup", *range(user_count), *flags)["users"]
        assert [int(user["user_id"]) for user in users] == list(range(user_count))
        assert [len(user["item_ids"] or []) for user in users] == [count] * 4200 + [0] * (user_count - 4200)
        assert list(map(int, users[4199]["item_ids"])) == get_list(cluster, 4199)[:count]


def test_search_by_each_subject_and_page(source):
    def search_items(*arguments):
        return [int(item_id) for item_id in run_json_command(source, "search", *arguments)["item_ids"]]

    ranking = rank_items(USERS[0])
    vector = f"--vector={USERS[0].tolist()}"
    assert search_items("--user", -1) == ranking[5:]
    assert search_items("--item", -4) == rank_items(ITEMS[0])[1:6]
    assert search_items(vector, "--exclude", f"{ranking[0]},{ranking[1]}") == ranking[2:7]
    page = run_json_command(source, "search", vector, "--count", 2)
    assert search_items(vector, "--after", page["scores"][-1], page["item_ids"][-1]) == ranking[2:7]
    assert "not in this snapshot" in run_command(source, "search", "--user", 9).stdout


def test_changes_and_offset(source):
    assert run_command(source, "changes", "--signed-ids").stdout == "-1\n"
    assert sorted(run_command(source, "changes", "--snapshot", 1).stdout.split()) == [
        "0",
        "1",
        str(2**64 - 1),
    ]
    assert run_command(source, "offset", "clips/0").stdout == "7\n"


def test_set_changes_the_snapshot_interval(start_cluster):
    cluster = start_cluster(node_count=1)
    run_command(cluster, "set", "--snapshot-interval", "2m")
    assert cluster.connect().get_status()["snapshot_interval_ms"] == 120_000


def test_export_and_verify_handle_a_short_list(source, tmp_path):
    assert "3 of 3 users equal brute force" in run_command(source, "verify").stdout
    run_command(source, "export", "--directory", tmp_path, "--signed-ids")
    order = np.load(tmp_path / "user_ids.npy").argsort()
    assert np.load(tmp_path / "list_lengths.npy")[order].tolist() == [3, 5, 5]
    assert np.load(tmp_path / "neighbor_ids.npy")[order].tolist() == [
        [*rank_items(USERS[0])[5:], -1, -1],
        *(rank_items(vector)[:5] for vector in USERS[1:]),
    ]
    assert np.isnan(np.load(tmp_path / "neighbor_scores.npy")[order]).sum(axis=1).tolist() == [2, 0, 0]


def test_restore_keeps_offsets_and_the_order_of_exclusions(source, start_cluster, tmp_path):
    run_command(source, "backup", "--directory", tmp_path)
    assert "--exclusion-limit 5" in get_error_output(
        start_cluster(node_count=1), "restore", "--directory", tmp_path
    )
    target = start_cluster(**SETTINGS)
    run_command(target, "restore", "--directory", tmp_path, "--batch-size=16")
    assert target.connect().execute_pipeline([["KNN.OFFSET", name] for name in OFFSETS]) == list(
        OFFSETS.values()
    )
    ranking = rank_items(USERS[0])
    assert get_list(target, -1) == ranking[5:]
    run_command(target, "exclude", -1, 100, "--signed-ids")  # The oldest exclusion falls out.
    target.connect().take_snapshot()
    assert get_list(target, -1) == [ranking[0], *ranking[5:]]


def test_password_may_have_a_byte_order_mark_and_a_newline(start_cluster, tmp_path, monkeypatch):
    cluster = start_cluster(node_count=1, flags=["--secure"])
    description = json.loads((cluster.directory / "cluster.json").read_text())
    password = f"\ufeff{(cluster.directory / description['password_file']).read_text().strip()}\r\n"
    arguments = ["lookup", 1, "--endpoint", cluster.endpoints[0], "--tls-ca-file", description["tls_ca_file"]]
    (path := tmp_path / "password").touch(0o600)
    path.write_text(password, "utf-8")
    assert "snapshot 0" in run_snapknn(*arguments, "--password-file", path).stdout
    monkeypatch.setenv("SNAPKNN_PASSWORD", password)
    assert "snapshot 0" in run_snapknn(*arguments).stdout


def test_restore_does_not_resume_with_other_exclusions(start_cluster, tmp_path):
    source, target = start_cluster(**SETTINGS), start_cluster(**SETTINGS)
    client, user_ids = source.connect(), np.arange(500)
    client.send_write(Write(user_ids=user_ids, user_vectors=generate_vectors(len(user_ids))))
    for index in range(2):
        item_ids = np.tile(5 * index + np.arange(5), len(user_ids))
        client.send_write(Write(excluded_user_ids=user_ids.repeat(5), excluded_item_ids=item_ids))
        run_command(source, "backup", "--directory", tmp_path / str(index))
    progress_file = tmp_path / "progress"
    flags = ["--progress-file", progress_file, "--batch-size=48", "--connections=1", "--directory"]
    with subprocess.Popen(
        [BINARY, "restore", "--endpoint", target.endpoints[0], *flags, tmp_path / "0"]
    ) as process:
        wait_until(lambda: count_acknowledged_requests(progress_file) > len(user_ids), "exclusions are sent")
        process.kill()
    assert "no longer has the batches" in get_error_output(target, "restore", *flags, tmp_path / "1")


def test_restore_divides_the_exclusions_of_one_user_for_a_small_node(start_cluster, tmp_path):
    source = start_cluster(node_count=1, exclusion_limit=2**20)
    target = start_cluster(node_count=1, exclusion_limit=2**20, flags=["--memory-limit", "100MB"])
    item_ids = np.arange(800_000)[::-1]
    exclusions = {"excluded_user_ids": np.zeros(len(item_ids)), "excluded_item_ids": item_ids}
    call_with_retries(
        lambda: source.connect().send_write(Write(user_ids=[0], user_vectors=USERS[:1], **exclusions))
    )
    run_command(source, "backup", "--directory", tmp_path / "source")
    run_command(target, "restore", "--directory", tmp_path / "source")
    run_command(target, "backup", "--directory", tmp_path / "target")
    assert np.array_equal(np.load(tmp_path / "target/excluded_item_ids.npy"), item_ids)
