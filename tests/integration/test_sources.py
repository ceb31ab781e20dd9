"""SOURCE offsets, KNN.OFFSET, and the offsets as of a cutoff."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from tests.integration.errors import expect_error
from tests.support.client import call_with_retries, parse_record
from tests.support.write import Write

MAX_SOURCE_COUNT = 100_000


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster(dimension=1)


def create_write(item_id, *source):
    return Write(item_ids=[item_id], item_vectors=[1], source=source)


def export_offsets(client, snapshot):
    return parse_record(client.execute("KNN.EXPORT", "SNAPSHOT", snapshot, "OFFSETS"))


def test_redelivered_batch_does_not_restore_an_item(cluster):
    client = cluster.connect()
    assert client.get_offset("redelivered") == 0
    position = client.send_write(create_write(1, "redelivered", 0, 7), "first delivery")
    client.send_write(Write(expired_item_ids=[1], source=("redelivered", 7, 9)))
    [refusal] = client.execute_pipeline([create_write(1, "redelivered", 0, 7).build_command("refused")])
    assert str(refusal).startswith("CONFLICT 9 ")
    assert client.send_write(create_write(1, "redelivered", 0, 7), "first delivery") == position
    # The refused request has not used up its token.
    client.send_write(create_write(2, "redelivered", 9, 2**53 - 1), "refused")
    client.take_snapshot()
    assert client.execute("KNN.ITEM", 1) is None
    assert cluster.connect(1).get_offset("redelivered") == 2**53 - 1


def test_pipelined_offsets_are_checked_in_order(cluster):
    client = cluster.connect()
    offsets = {10: (0, 1), 11: (1, 2), 12: (1, 3), 13: (2, 4)}
    client.execute_pipeline(
        [create_write(item_id, "pipelined", *pair).build_command() for item_id, pair in offsets.items()]
    )
    client.take_snapshot()
    assert [item_id for item_id in offsets if client.execute("KNN.ITEM", item_id)] == [10, 11, 13]
    assert client.get_offset("pipelined") == 4


def test_one_of_several_concurrent_consumers_wins_each_offset(cluster):
    commands = [create_write(20, "contended", offset, offset + 1).build_command() for offset in range(30)]

    def consume(index):
        client = cluster.connect(index)
        return [isinstance(client.execute_pipeline([command])[0], int) for command in commands]

    with ThreadPoolExecutor(6) as pool:
        assert [sum(wins) for wins in zip(*pool.map(consume, range(6)), strict=True)] == [1] * len(commands)


@pytest.mark.parametrize(
    "source", [("", 0, 1), ("x" * 129, 0, 1), ("name", 0, 0), ("name", 2, 1), ("name", 0, 2**53)]
)
def test_malformed_source_is_invalid(cluster, source):
    with expect_error("INVALID"):
        cluster.connect().send_write(create_write(30, *source))


def test_offsets_of_the_two_newest_snapshots_survive_a_crash(start_cluster):
    cluster = start_cluster(dimension=1)
    client = cluster.connect()
    client.send_write(Write(source=("idle", 0, 5)))
    for snapshot in (1, 2, 3):
        client.send_write(Write(source=("busy", snapshot - 1, snapshot)))
        client.take_snapshot()
    client.send_write(Write(source=("busy", 3, 4)))
    client.send_write(Write(source=("late", 0, 6)))
    for _ in range(2):
        assert [client.get_offset(name) for name in ("idle", "busy", "late")] == [5, 4, 6]
        assert export_offsets(client, 2) == {"idle": 5, "busy": 2}
        assert export_offsets(client, 3) == {"idle": 5, "busy": 3}
        with expect_error("GONE"):
            export_offsets(client, 1)
        with expect_error("TRYAGAIN"):
            export_offsets(client, 4)
        cluster.close()
        cluster.start()


def test_source_count_limit(start_cluster):
    cluster = start_cluster(node_count=1, dimension=1)
    client = cluster.connect()
    offsets = {f"{index:0128}": index + 1 for index in range(MAX_SOURCE_COUNT)}
    commands = [Write(source=(name, 0, offset)).build_command() for name, offset in offsets.items()]
    for first in range(0, len(commands), 5000):
        client.execute_pipeline(commands[first : first + 5000])
    with expect_error("INVALID", MAX_SOURCE_COUNT):
        client.send_write(Write(source=("one more", 0, 1)))
    snapshot = client.take_snapshot()["snapshot"]
    cluster.close()
    cluster.start()
    assert call_with_retries(lambda: export_offsets(client, snapshot)) == offsets
