"""KNN.WRITE: positions, request tokens, atomicity and limits."""

import uuid
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from tests.integration.errors import expect_error
from tests.support.client import call_with_retries, parse_record, wait_until
from tests.support.write import Write, pack_ids, pack_times, pack_vectors

ONE_ID, TWO_IDS = pack_ids([901]), pack_ids([901, 902])
ONE_VECTOR, TWO_VECTORS = pack_vectors([1, 2]), pack_vectors([1, 2, 3, 4])
VALID_USERS = ["USERS", pack_ids([903]), ONE_VECTOR]
MAX_REQUEST_BYTES = 64 << 20


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster(dimension=2, metric="cosine")


@pytest.fixture
def client(cluster):
    """A client of a cluster whose earlier writes are all in the newest snapshot."""
    connection = cluster.connect()
    connection.take_snapshot()
    return connection


def create_item_write(item_id):
    return Write(item_ids=[item_id], item_vectors=[1, 1])


def assert_nothing_was_applied(client):
    previous, current = client.get_record(), client.take_snapshot()
    assert (current["inserted_item_count"], current["removed_item_count"]) == (0, 0)
    assert current["user_count"] == previous["user_count"]


def test_positions_increase_across_nodes(cluster):
    clients = [cluster.connect(index) for index in range(3)]
    positions = [clients[index % 3].send_write(create_item_write(index)) for index in range(30)]
    assert positions == sorted(set(positions))
    assert 0 < positions[0] < positions[-1] < 2**53


def test_concurrent_writes_take_effect_in_position_order(cluster, client):
    def replace_user(index):
        write = Write(user_ids=[50], user_vectors=[1, index])
        return cluster.connect(index).send_write(write), index

    with ThreadPoolExecutor(12) as pool:
        indices_by_position = dict(pool.map(replace_user, range(48)))
    assert len(indices_by_position) == 48
    client.take_snapshot()
    stored_vector = parse_record(client.execute("KNN.USER", 50))["vector"]
    assert stored_vector == pack_vectors([1, indices_by_position[max(indices_by_position)]])


@pytest.mark.parametrize("token", [b"a", b"\x00\xff\r\n", b"x" * 128, b"ITEMS"], ids=len)
def test_retry_with_a_token_is_applied_once_on_any_node(cluster, client, token):
    write = create_item_write(100)
    position = client.send_write(write, token)
    assert cluster.connect(1).send_write(write, token) == position
    client.send_write(Write(expired_item_ids=[100]))
    client.take_snapshot()
    assert [cluster.connect(index).send_write(write, token) for index in range(3)] == [position] * 3
    assert_nothing_was_applied(client)


def test_concurrent_retries_return_one_position(cluster):
    clients = [cluster.connect(index) for index in range(9)]
    with ThreadPoolExecutor(len(clients)) as pool:
        for item_id in range(200, 220):
            command = create_item_write(item_id).build_command(uuid.uuid4().hex)
            futures = [
                pool.submit(
                    call_with_retries, lambda client=client, command=command: client.execute(*command)
                )
                for client in clients
            ]
            assert len({future.result() for future in futures}) == 1


def test_token_with_other_contents_is_invalid(cluster, client):
    position = client.send_write(create_item_write(300), "reused")
    client.take_snapshot()
    for index, write in enumerate(
        [
            create_item_write(301),
            Write(item_ids=[300], item_vectors=[1, 2]),
            Write(item_ids=[300], item_vectors=[1, 1], expire_times=[2**45]),
            Write(user_ids=[300], user_vectors=[1, 1]),
        ]
    ):
        with expect_error("INVALID"):
            cluster.connect(index).send_write(write, "reused")
    assert client.send_write(create_item_write(300), "reused") == position
    assert_nothing_was_applied(client)


def test_many_tokens_leave_no_log_segment_and_survive_a_crash(start_cluster):
    token_count, pipeline_length = 280_000, 4000  # The first 262,144 or more move into one segment.
    cluster = start_cluster(node_count=1, dimension=2)
    client = cluster.connect()
    write = Write(expired_item_ids=[1])
    positions = {}
    for first in range(0, token_count, pipeline_length):
        commands = [write.build_command(str(number)) for number in range(first, first + pipeline_length)]
        positions[str(first)] = client.execute_pipeline(commands)[0]
    client.take_snapshot()
    directory = cluster.list_processes("node")[0].data_directory
    wait_until(lambda: len(list(directory.glob("*.segment"))) == 1, "only the tokens' segment is left")

    cluster.close()
    cluster.start()
    with expect_error("INVALID"):
        call_with_retries(lambda: client.send_write(create_item_write(1), "0"))
    assert {token: client.send_write(write, token) for token in positions} == positions


def test_invalid_request_does_not_use_up_its_token(client):
    with expect_error("INVALID"):
        client.send_write(Write(item_ids=[310], item_vectors=[0, 0]), "corrected")
    client.send_write(create_item_write(310), "corrected")
    assert client.take_snapshot()["inserted_item_count"] == 1


def test_resent_request_without_a_token_is_a_new_write(client):
    position = client.send_write(create_item_write(400))
    client.take_snapshot()
    assert client.send_write(create_item_write(400)) > position
    record = client.take_snapshot()
    assert (record["inserted_item_count"], record["removed_item_count"]) == (1, 1)


def test_users_and_items_have_separate_id_spaces(client):
    command = ["knn.write", "request", "case", "Items", pack_ids([500]), pack_vectors([-1, -3])]
    client.execute(*command, "expireat", pack_times([-1]), "users", pack_ids([500]), pack_vectors([-1, -3]))
    client.take_snapshot()
    assert client.get_lists([500]).entries[0].ids[0] == 500


def test_unknown_ids_are_ignored(client):
    assert client.send_write(Write(expired_item_ids=[600], deleted_user_ids=[600])) > 0
    assert_nothing_was_applied(client)


@pytest.mark.parametrize("value", [np.nan, np.inf, -np.inf, 0])
@pytest.mark.parametrize("section", ["item", "user"])
def test_bad_vector_is_invalid_and_named_by_row_and_id(client, section, value):
    vectors = np.ones((9, 2))
    rows = {"item_ids": np.arange(700, 709), "item_vectors": vectors}
    rows |= {"user_ids": np.arange(700, 709), "user_vectors": vectors}
    rows[f"{section}_vectors"] = np.vstack([vectors[:7], [0, value], vectors[:1]])
    with expect_error("INVALID", 7, 707):
        client.send_write(Write(**rows))
    assert_nothing_was_applied(client)


@pytest.mark.parametrize(
    ("arguments", "numbers"),
    [
        pytest.param(["ITEMS", ONE_ID, pack_vectors([1, 2, 3]), *VALID_USERS], [2], id="long_vector"),
        pytest.param(["ITEMS", TWO_IDS, ONE_VECTOR, *VALID_USERS], [2], id="missing_vector"),
        pytest.param(["ITEMS", ONE_ID, ONE_VECTOR, "USERS", ONE_ID, bytes(4)], [2], id="short_user_vector"),
        pytest.param(["ITEMS", b"1234567", ONE_VECTOR, *VALID_USERS], [7], id="partial_id"),
        pytest.param(["EXPIRE", b"123456789", *VALID_USERS], [9], id="partial_expired_id"),
        pytest.param([*VALID_USERS, "DELUSERS", b"123"], [3], id="partial_deleted_id"),
        pytest.param(["ITEMS", TWO_IDS, TWO_VECTORS, "EXPIREAT", pack_times([-1])], [], id="missing_time"),
        pytest.param(["ITEMS", ONE_ID, ONE_VECTOR, "EXPIREAT", b""], [], id="empty_times"),
        pytest.param(["EXPIREAT", pack_times([-1]), *VALID_USERS], [], id="times_without_items"),
        pytest.param(["ITEMS", ONE_ID * 2, TWO_VECTORS], [901], id="item_twice"),
        pytest.param(["ITEMS", ONE_ID, ONE_VECTOR, "EXPIRE", ONE_ID], [901], id="item_inserted_and_expired"),
        pytest.param(["EXPIRE", ONE_ID * 2, *VALID_USERS], [901], id="item_expired_twice"),
        pytest.param(["USERS", ONE_ID * 2, TWO_VECTORS], [901], id="user_twice"),
        pytest.param(["USERS", ONE_ID, ONE_VECTOR, "DELUSERS", ONE_ID], [901], id="user_written_and_deleted"),
        pytest.param(["UPDATEITEMS", ONE_ID, ONE_VECTOR, "EXPIRE", ONE_ID], [901], id="updated_and_expired"),
        pytest.param(["UPDATEITEMS", TWO_IDS, ONE_VECTOR, *VALID_USERS], [2], id="missing_updated_vector"),
        pytest.param(["UPDATEITEMS", ONE_ID, bytes(8), *VALID_USERS], [901], id="zero_updated_vector"),
        pytest.param(["EXCLUDE", TWO_IDS, ONE_ID, *VALID_USERS], [2, 1], id="unpaired_exclusion"),
        pytest.param(["EXCLUDE", bytes(9), bytes(9), *VALID_USERS], [9], id="partial_excluded_id"),
        pytest.param(["REQUEST", b"", *VALID_USERS], [128], id="empty_token"),
        pytest.param(["REQUEST", b"x" * 129, *VALID_USERS], [128, 129], id="long_token"),
        pytest.param([*VALID_USERS, "USERS", ONE_ID, ONE_VECTOR], [], id="section_twice"),
        pytest.param([*VALID_USERS, "ITEMS", ONE_ID], [], id="missing_argument"),
        pytest.param([*VALID_USERS, "CLIPS", ONE_ID], [], id="unknown_keyword"),
    ],
)
def test_malformed_request_is_invalid_and_applies_nothing(client, arguments, numbers):
    with expect_error("INVALID", *numbers):
        client.execute("KNN.WRITE", *arguments)
    assert_nothing_was_applied(client)


def test_request_size_limit(start_cluster):
    client = start_cluster(node_count=1, dimension=1022).connect()
    row_count = MAX_REQUEST_BYTES // 4096  # A row is an 8-byte ID and 4,088 bytes of vector.
    vectors = np.random.default_rng(5).random((row_count + 1, 1022), np.float32)
    with expect_error("INVALID"):
        client.send_write(Write(user_ids=np.arange(row_count + 1), user_vectors=vectors))
    client.close()
    client.send_write(Write(user_ids=np.arange(row_count - 1), user_vectors=vectors[:-2]))
    assert client.take_snapshot()["user_count"] == row_count - 1
