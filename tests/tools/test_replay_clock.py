"""No tool expires the items of a replay, and no sequence of restores lowers a number."""

import time

import pytest

import snapknn
from tests.support.windows import UNIX_TIME
from tests.tools.rows import generate_vectors, get_error_output, run_command

REPLAY_TIME_MS = 1_600_000_000_000
ITEM_COUNT = 10


def write_items(cluster, expire_time_ms):
    with snapknn.Client(cluster.endpoints) as client:
        return client.upsert_items(
            range(ITEM_COUNT), generate_vectors(ITEM_COUNT), [expire_time_ms] * ITEM_COUNT
        )


@pytest.mark.parametrize("has_started", [False, True])
def test_backup_and_restore_keep_the_items_of_a_replay(start_cluster, tmp_path, has_started):
    source = start_cluster(node_count=1)
    write_items(source, REPLAY_TIME_MS + 5000)
    if has_started:
        source.connect().take_snapshot(REPLAY_TIME_MS)
    run_command(source, "backup", "--directory", tmp_path)
    assert source.connect().take_snapshot(REPLAY_TIME_MS)["item_count"] == ITEM_COUNT

    for interval_ms, cause in ((0, "the cutoff time"), (1000, "a schedule")):
        target = start_cluster(node_count=1, snapshot_interval_ms=interval_ms)
        target.connect().take_snapshot()
        assert cause in get_error_output(target, "restore", "--directory", tmp_path)
        assert target.connect().get_status()["last_position"] == 0
    run_command(target, "restore", "--directory", tmp_path, "--allow-other-settings")

    target = start_cluster(node_count=1)
    run_command(target, "restore", "--directory", tmp_path)
    assert target.connect().take_snapshot(REPLAY_TIME_MS)["item_count"] == ITEM_COUNT


@pytest.mark.parametrize("interval_ms", [0, 1000])
def test_restore_may_expire_a_replay_with_small_times(start_cluster, tmp_path, interval_ms):
    source = start_cluster(node_count=1)
    with snapknn.Client(source.endpoints) as client:
        client.upsert_users([7], generate_vectors(1))
        client.upsert_items([1, 2], generate_vectors(2), [6000, snapknn.NEVER])
        client.take_snapshot(1000)
    run_command(source, "backup", "--directory", tmp_path)

    target = start_cluster(node_count=1, snapshot_interval_ms=interval_ms)
    target.connect().take_snapshot()
    error_output = get_error_output(target, "restore", "--directory", tmp_path)
    assert "1 of its items have expired. Create the cluster with --snapshot-interval 0" in error_output
    assert target.connect().get_status()["last_position"] == 0
    run_command(target, "restore", "--directory", tmp_path, "--allow-other-settings")
    with snapknn.Client(target.endpoints) as client:
        assert list(client.get_neighbors(7).item_ids) == [2]
    assert target.connect().get_record()["item_count"] == 1


def test_numbers_rise_through_a_sequence_of_restores(start_cluster, tmp_path):
    cluster = start_cluster(node_count=1)
    for name in ("older", "newer"):
        write_items(cluster, snapknn.NEVER)
        run_command(cluster, "backup", "--directory", tmp_path / name)

    for index, name in enumerate(("older", "newer", "restored-1", "older")):
        previous = cluster.connect().take_snapshot()
        cluster.kill()
        cluster = start_cluster(node_count=1)
        run_command(cluster, "restore", "--directory", tmp_path / name)
        record = cluster.connect().get_record()
        assert record["snapshot"] > previous["snapshot"]
        assert record["cutoff_position"] > previous["cutoff_position"]
        run_command(cluster, "backup", "--directory", tmp_path / f"restored-{index}")


def test_restore_of_unix_time_does_not_lower_the_cutoff_time(start_cluster, tmp_path):
    source, target = (start_cluster(node_count=1) for _ in range(2))
    # NOREPLAY dates the backup in the past, so that the items expire without a wait.
    backup_time_ms = int(time.time() * 1000) - 3_600_000
    write_items(source, backup_time_ms + 1)
    source.connect().execute("KNN.SNAPSHOT", "TIME", backup_time_ms, "NOREPLAY")
    run_command(source, "backup", "--directory", tmp_path)
    previous = source.connect().take_snapshot()

    run_command(target, "restore", "--directory", tmp_path)
    newest = target.connect().get_record()
    assert newest["cutoff_time_ms"] >= previous["cutoff_time_ms"]
    assert (newest["time_source"], newest["item_count"]) == (UNIX_TIME, 0)
    restored = target.connect().get_record(newest["snapshot"] - 1)
    assert (restored["cutoff_time_ms"], restored["item_count"]) == (backup_time_ms, ITEM_COUNT)


@pytest.mark.parametrize("is_restored", [False, True])
def test_a_replay_may_load_its_users_first(start_cluster, tmp_path, is_restored):
    cluster = start_cluster(node_count=1)
    with snapknn.Client(cluster.endpoints) as client:
        client.wait_until_visible(client.upsert_users([1], generate_vectors(1)))
    if is_restored:
        run_command(cluster, "backup", "--directory", tmp_path)
        cluster = start_cluster(node_count=1)
        run_command(cluster, "restore", "--directory", tmp_path)
    with snapknn.Client(cluster.endpoints) as client:
        client.wait_until_visible(write_items(cluster, REPLAY_TIME_MS + 5000))
        assert client.take_snapshot(REPLAY_TIME_MS).item_count == ITEM_COUNT
