"""KNN.GET: the three forms, the options and the limits."""

import signal

import numpy as np
import pytest

from tests.integration.errors import expect_error
from tests.integration.random_writes import RandomWriter
from tests.support.checked_cluster import CheckedCluster
from tests.support.client import call_with_retries, parse_lookup
from tests.support.write import MAX_ID, Write

K = 256
USER_ID, ABSENT_USER_ID = 7, 8


@pytest.fixture(scope="module")
def writer(start_module_cluster):
    writer = RandomWriter(CheckedCluster(start_module_cluster(node_count=4, k=K)))
    writer.insert_rows(user_count=50, item_count=600)
    writer.checked.send_write(Write(user_ids=[USER_ID], user_vectors=writer.source.draw_vectors(1)))
    writer.check_next_snapshot()
    return writer


@pytest.fixture
def checked(writer):
    return writer.checked


@pytest.fixture
def client(checked):
    return checked.get_client()


def compute_expected_entry(checked):
    key = (checked.oracle.snapshot, USER_ID)
    return checked.oracle.compute_lists([key])[key]


@pytest.mark.parametrize("with_scores", [False, True])
@pytest.mark.parametrize("count", [None, 1, 10, K])
def test_count_and_scores_options(checked, client, count, with_scores):
    expected = compute_expected_entry(checked).select(count, with_scores)
    lookup = client.get_lists([USER_ID, ABSENT_USER_ID, USER_ID], count=count, with_scores=with_scores)
    assert len(expected.ids) == (count or K)
    assert lookup.entries == [expected, None, expected]


def test_keywords_are_case_insensitive_and_ids_may_have_leading_zeros(checked, client):
    ids = ["007", "0" * 30 + "7", str(MAX_ID), "0"]
    lookup = parse_lookup(
        client.execute("knn.get", "MinSnapshot", 1, "count", K, "withscores", "users", *ids)
    )
    assert lookup.entries == [compute_expected_entry(checked)] * 2 + [None] * 2


@pytest.mark.parametrize(
    ("command", "numbers"),
    [
        ("", []),
        ("USERS", []),
        ("7", []),
        ("USERS -1", []),
        ("USERS +7", []),
        ("USERS 7.0", []),
        ("USERS 0x7", []),
        (f"USERS {MAX_ID + 1}", [MAX_ID + 1]),
        ("COUNT 0 USERS 7", [0]),
        (f"COUNT {K + 1} USERS 7", [K + 1, K]),
        (f"COUNT {2**32 + 1} USERS 7", [2**32 + 1]),
        ("COUNT USERS 7", []),
        ("SNAPSHOT -1 USERS 7", []),
        ("SNAPSHOT 1 MINSNAPSHOT 1 USERS 7", []),
        ("SCORES USERS 7", []),
    ],
)
def test_malformed_lookup_is_invalid(client, command, numbers):
    with expect_error("INVALID", *numbers):
        client.execute("KNN.GET", *command.split())


def test_pipelined_lookups_of_mixed_sizes_and_options_equal_single_ones(checked, client):
    """The node batches them across commands, and forwards the users that it does not hold."""
    generator = np.random.default_rng(1)
    user_ids = np.array([*checked.oracle.list_user_ids(), ABSENT_USER_ID], np.uint64)
    commands = [
        [
            *("KNN.GET", "COUNT", 1 + index % K, *["WITHSCORES"] * (index % 2), "USERS"),
            *generator.choice(user_ids, generator.choice([1, 1, 1, 2, 17, 40])).tolist(),
        ]
        for index in range(300)
    ]
    expected = [client.execute(*command) for command in commands]
    assert any(entry is not None for _, entries in expected for entry in entries)
    assert client.execute_pipeline(commands) == expected


def test_user_count_limit(client):
    """COUNT 1 keeps the largest possible reply below its own limit."""
    assert len(client.get_lists(range(10_000), count=1).entries) == 10_000
    with expect_error("INVALID", 10_001, 10_000):
        client.get_lists(range(10_001), count=1)


def test_reply_size_limit(checked, client):
    """An entry with scores is 4 KiB, so 4,096 entries are 16 MiB."""
    assert client.get_lists([USER_ID] * 4000).entries[-1] == compute_expected_entry(checked)
    with expect_error("INVALID"):
        client.get_lists([USER_ID] * 4200)


def test_reply_size_limit_applies_to_the_actual_reply(client):
    assert len(client.get_lists([ABSENT_USER_ID] * 10_000).entries) == 10_000


def test_every_node_serves_a_snapshot_as_soon_as_one_has_reported_it(writer, checked):
    for _ in range(10):
        writer.time_ms += 1
        snapshot = checked.get_client().take_snapshot(writer.time_ms)["snapshot"]
        checked.oracle.take_snapshot(writer.time_ms)
        assert [checked.get_client().get_lists([USER_ID]).snapshot for _ in range(5)] == [snapshot] * 5


def test_two_newest_snapshots_are_readable_and_older_ones_are_exact_or_gone(writer, checked, client):
    for _ in range(5):
        writer.run_snapshots(1, size=40)
        checked.check_lists(snapshot=checked.oracle.snapshot)
        checked.check_lists(snapshot=checked.oracle.snapshot - 1)
    for snapshot in range(checked.oracle.snapshot - 1):
        (reply,) = client.execute_pipeline([["KNN.GET", "SNAPSHOT", snapshot, "USERS", USER_ID]])
        if not str(reply).startswith("GONE "):
            checked.check_lists(snapshot=snapshot)


@pytest.mark.parametrize("option", ["snapshot", "min_snapshot"])
def test_unpublished_snapshot_gives_tryagain(checked, client, option):
    for snapshot in (checked.oracle.snapshot + 1, 2**53 - 1):
        with expect_error("TRYAGAIN"):
            client.get_lists([USER_ID], **{option: snapshot})
    assert client.get_lists([USER_ID], min_snapshot=0).snapshot <= checked.oracle.snapshot


def test_minsnapshot_never_goes_below_an_earlier_answer_on_the_connection(writer, checked, client):
    for _ in range(3):
        writer.run_snapshots(1, size=5)
        newest = client.get_lists([USER_ID]).snapshot
        assert client.get_lists([USER_ID], snapshot=newest - 1).snapshot == newest - 1
        for user_id in checked.oracle.list_user_ids():
            assert client.get_lists([user_id], min_snapshot=0).snapshot == newest


def test_minsnapshot_needs_no_metadata(cluster):
    checked = CheckedCluster(cluster)
    RandomWriter(checked).insert_rows(user_count=100, item_count=100)
    checked.check_snapshot()
    user_ids = checked.oracle.list_user_ids()
    expected = cluster.connect().get_lists(user_ids)
    cluster.kill(cluster.list_processes("metadata"))
    with expect_error("TRYAGAIN"):  # Outlasts the failure timeout, and with it any lease.
        cluster.connect().take_snapshot(timeout_ms=5000)
    for index in range(3):
        assert cluster.connect(index).get_lists(user_ids, min_snapshot=1) == expected


def test_lookups_continue_without_a_paused_node(cluster):
    checked = CheckedCluster(cluster)
    vectors = np.random.default_rng(6).normal(size=(100, cluster.dimension))
    checked.send_write(Write(range(100), vectors, user_ids=range(100), user_vectors=vectors))
    checked.check_snapshot()
    client = cluster.connect(1)
    expected = client.get_lists(range(100))
    cluster.list_processes("node")[0].send_signal(signal.SIGSTOP)
    assert call_with_retries(lambda: client.get_lists(range(100))) == expected
