"""The units of expire times and cutoff times, the clock of a replay, and changes of the snapshot interval."""

import time

import pytest

from tests.integration.errors import expect_error
from tests.support.client import call_with_retries, parse_record, wait_until
from tests.support.cluster import run_snapknn
from tests.support.windows import UNKNOWN_TIME, check_window_starts_now
from tests.support.write import NEVER, Write

MIN_UNIX_TIME_MS = 10**12
MAX_EXPIRE_TIME_MS = 253_402_300_799_999
YEAR_MS = 365 * 86_400_000
NOW_MS = time.time_ns() // 1_000_000


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(node_count=1, dimension=1)


@pytest.fixture(scope="module")
def scheduled_client(start_module_cluster):
    return start_module_cluster(node_count=1, dimension=1, snapshot_interval_ms=3_600_000).connect()


def create_write(item_id, expire_time_ms):
    return Write(item_ids=[item_id], item_vectors=[1], expire_times=[expire_time_ms])


def take_snapshot_keeping_time(client):
    return parse_record(client.execute("KNN.SNAPSHOT", "KEEPTIME"))


def restart_cluster(cluster):
    cluster.close()
    cluster.start()


@pytest.mark.parametrize(
    ("expire_time", "unit"),
    [
        (0, "seconds"),
        (7 * 86_400_000, "duration"),
        (1_800_000_000, "seconds"),
        (MIN_UNIX_TIME_MS - 1, "seconds"),
        (MAX_EXPIRE_TIME_MS + 1, "microseconds"),
        (1_800_000_000 * 10**6, "microseconds"),
        (1_800_000_000 * 10**9, "nanoseconds"),
    ],
)
def test_expire_time_in_another_unit_refuses_only_its_own_request(scheduled_client, expire_time, unit):
    writes = [create_write(77, NEVER), create_write(77, expire_time), create_write(78, NEVER)]
    before, refusal, after = scheduled_client.execute_pipeline([write.build_command() for write in writes])
    assert str(refusal).startswith(f"INVALID EXPIREAT row 0 (ID 77): the time is {expire_time},")
    assert unit in str(refusal)
    assert before < after <= scheduled_client.take_snapshot()["cutoff_position"]
    assert parse_record(scheduled_client.execute("KNN.ITEM", 77))["expire_time_ms"] == NEVER


def test_expire_times_at_the_limits_are_valid(scheduled_client):
    scheduled_client.send_write(create_write(3, NEVER))
    for item_id, expire_time_ms in {1: MAX_EXPIRE_TIME_MS, 2: 2**63 - 1, 3: MIN_UNIX_TIME_MS}.items():
        scheduled_client.send_write(create_write(item_id, expire_time_ms))
    scheduled_client.take_snapshot()
    assert parse_record(scheduled_client.execute("KNN.ITEM", 1))["expire_time_ms"] == MAX_EXPIRE_TIME_MS
    assert parse_record(scheduled_client.execute("KNN.ITEM", 2))["expire_time_ms"] == NEVER
    assert scheduled_client.execute("KNN.ITEM", 3) is None


def test_items_of_a_replay_are_protected_from_unix_time(cluster):
    client = cluster.connect()
    position = client.send_write(create_write(1, 5000), "replayed")
    assert take_snapshot_keeping_time(client)["cutoff_time_ms"] == 0
    client.take_snapshot(1000)
    restart_cluster(cluster)
    with expect_error("INVALID", MIN_UNIX_TIME_MS):
        client.take_snapshot()
    with expect_error("INVALID", MIN_UNIX_TIME_MS):
        client.execute("KNN.ADMIN", "SET", "SNAPSHOT-INTERVAL", 1000)
    record = take_snapshot_keeping_time(client)
    assert (record["snapshot"], record["cutoff_time_ms"], record["item_count"]) == (3, 1000, 1)

    assert client.take_snapshot(MIN_UNIX_TIME_MS)["item_count"] == 0
    with expect_error("INVALID", 5000):
        client.send_write(create_write(1, 5000))
    assert client.send_write(create_write(1, 5000), "replayed") == position
    assert client.take_snapshot()["cutoff_time_ms"] >= NOW_MS


def test_schedule_from_a_restart_waits_until_a_replay_reaches_unix_time(cluster):
    cluster.connect().send_write(create_write(1, 5000))
    cluster.close()
    run_snapknn("cluster", "up", "--directory", cluster.directory, "--snapshot-interval", "50ms")
    client = cluster.connect()
    assert any("--snapshot-interval is suspended" in problem for problem in client.get_status()["problems"])
    assert client.take_snapshot(1000)["item_count"] == 1
    assert client.take_snapshot(NOW_MS)["snapshot"] == 2
    wait_until(lambda: client.get_record()["snapshot"] > 2, "the schedule runs")


def test_keeptime_repeats_only_a_time_that_was_set_explicitly(cluster):
    client = cluster.connect()
    client.execute("KNN.ADMIN", "ADVANCE", "TIME", NOW_MS - 2 * YEAR_MS)
    assert take_snapshot_keeping_time(client)["cutoff_time_ms"] == NOW_MS - 2 * YEAR_MS
    client.take_snapshot(NOW_MS - YEAR_MS)
    assert [take_snapshot_keeping_time(client)["cutoff_time_ms"] for _ in range(2)] == [NOW_MS - YEAR_MS] * 2
    unix_time_ms = client.take_snapshot()["cutoff_time_ms"]
    time.sleep(0.002)
    assert take_snapshot_keeping_time(client)["cutoff_time_ms"] > unix_time_ms >= NOW_MS


def test_time_from_advance_is_kept_but_starts_no_window(start_cluster):
    cluster = start_cluster(node_count=1, window_ms=3_600_000)
    cluster.connect().execute("KNN.ADMIN", "ADVANCE", "TIME", NOW_MS - YEAR_MS)
    for _ in range(2):
        record = check_window_starts_now(cluster)
        assert (record["time_source"], record["cutoff_time_ms"]) == (UNKNOWN_TIME, NOW_MS - YEAR_MS)
    assert cluster.connect().take_snapshot()["item_count"] == 1


def test_windows_start_on_unix_time_after_the_current_time_has_ended_a_replay(start_cluster):
    cluster = start_cluster(node_count=1, dimension=1, window_ms=3_600_000)
    cluster.connect().send_write(create_write(1, 5000))
    cluster.connect().take_snapshot(time.time_ns() // 1_000_000 - 10_000)
    assert check_window_starts_now(cluster)["time_source"] == UNKNOWN_TIME


def test_cutoff_time_is_at_most_ten_years_ahead(cluster):
    client = cluster.connect()
    client.send_write(create_write(1, NOW_MS + 10 * YEAR_MS))
    for command in (["KNN.SNAPSHOT"], ["KNN.ADMIN", "ADVANCE"]):
        for cutoff_time in (NOW_MS + 11 * YEAR_MS, NOW_MS * 1000):
            with expect_error("INVALID", cutoff_time):
                client.execute(*command, "TIME", cutoff_time)
    assert client.take_snapshot(NOW_MS + 9 * YEAR_MS)["item_count"] == 1


def test_snapshot_interval_changes_durably(cluster):
    client = cluster.connect()
    with expect_error("INVALID"):
        client.execute("KNN.ADMIN", "SET", "SNAPSHOT-INTERVAL", 200 * YEAR_MS)
    client.execute("KNN.ADMIN", "SET", "SNAPSHOT-INTERVAL", 50)
    wait_until(lambda: client.get_record()["snapshot"] >= 2, "the schedule runs")
    restart_cluster(cluster)
    assert client.get_status()["snapshot_interval_ms"] == 50
    position = call_with_retries(lambda: client.send_write(create_write(1, NEVER)))
    assert client.get_record(position=position)["item_count"] == 1

    client.execute("KNN.ADMIN", "SET", "SNAPSHOT-INTERVAL", 0)
    with expect_error("TRYAGAIN"):
        client.get_record(position=client.send_write(create_write(2, NEVER)), timeout_ms=500)
