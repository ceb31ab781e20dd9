"""What the clusters refuse around a switch: a second serving cluster, lost writes and misdirected ones."""

import hashlib
import socket
import struct

import pytest
import redis

import snapknn
from tests.support.client import wait_until
from tests.support.cluster import run_snapknn

USER_IDS = range(20)


@pytest.fixture
def start_loaded_cluster(start_cluster):
    def start(node_count=1, source=("log", 0, 1)):
        cluster = start_cluster(node_count=node_count, dimension=1, k=2, thread_count=1)
        with snapknn.Client(cluster.endpoints) as client:
            client.upsert_items([1, 2, 3], [[1], [2], [3]])
            position = client.upsert_users(USER_IDS, [[0]] * len(USER_IDS))
            client.wait_until_visible(client.write_atomically(source=source) if source else position)
        return cluster

    return start


def run_switch(source, target, *flags, check=True):
    return run_snapknn("switch", "--from", source.directory, "--to", target.directory, *flags, check=check)


def assert_refusal(result, text):
    assert result.returncode == 1
    assert text in result.stderr


def list_reads(*clusters):
    return [cluster.connect().get_status()["reads"] for cluster in clusters]


def get_read_only_address(endpoint):
    host, port = endpoint.split(":")
    return host, int(port) + (10_000 if int(port) < 20_000 else -10_000)


def is_listening(address):
    with socket.socket() as connection:
        return connection.connect_ex(address) == 0


def imitate_switch_of_release_0_7(source, target):
    """That tool leaves a lock that has been renewed, and a MOVED to the main ports."""
    source.connect().execute("KNN.ADMIN", "LOCK-SWITCH", "", "")
    source.connect().execute("KNN.ADMIN", "SET", "READS", "MOVED", ",".join(target.endpoints))


def test_only_the_cluster_with_the_readers_passes_them_on(start_loaded_cluster):
    first, second, third = (start_loaded_cluster() for _ in range(3))
    run_switch(first, second)
    assert_refusal(run_switch(first, third, check=False), "which is not the target")
    # The readers of the first cluster are with the second, and may still send lookups to the first.
    assert_refusal(run_switch(third, first, check=False), "they have not reached the source")
    assert list_reads(first, second, third) == ["MOVED", "ON", "ON"]

    run_switch(second, third)
    assert_refusal(run_switch(first, second, check=False), "no longer has the readers")
    assert "already MOVED" in run_switch(first, third).stdout
    assert list_reads(first, second, third) == ["MOVED", "MOVED", "ON"]
    run_switch(third, first)
    assert list_reads(first, second, third) == ["ON", "MOVED", "MOVED"]


@pytest.mark.parametrize("move_readers", [run_switch, imitate_switch_of_release_0_7])
def test_a_former_source_serves_again_only_by_force(start_loaded_cluster, move_readers):
    source, target = start_loaded_cluster(), start_loaded_cluster()
    move_readers(source, target)
    command = ["set", "--endpoint", source.directory, "--reads"]
    assert_refusal(run_snapknn(*command, "on", check=False), "would see snapshot numbers fall")
    run_snapknn(*command, "off")
    assert_refusal(run_snapknn(*command, "on", check=False), "would see snapshot numbers fall")
    run_snapknn(*command, "on", "--force")
    assert list_reads(source, target) == ["ON", "ON"]


def test_the_lock_of_the_previous_tool_is_refused(start_loaded_cluster):
    with pytest.raises(redis.ResponseError, match=r"release 0\.8 or later"):
        start_loaded_cluster().connect().execute("KNN.ADMIN", "LOCK-SWITCH", "", "owner")


@pytest.mark.parametrize(
    "write", [{"expired_item_ids": [1]}, {"excluded_user_ids": [0], "excluded_item_ids": [1]}]
)
def test_writes_without_a_source_need_the_operators_statement(start_loaded_cluster, write):
    source, target = start_loaded_cluster(), start_loaded_cluster()
    with snapknn.Client(source.endpoints) as old, snapknn.Client(target.endpoints) as new:
        position = old.write_atomically(**write)
        assert_refusal(run_switch(source, target, check=False), f"without SOURCE up to position {position}")
        new.write_atomically(**write)
        run_switch(source, target, "--unsourced-writes-copied")
        assert new.get_neighbors(0).item_ids.tolist() == [2, 3]


@pytest.mark.parametrize(
    "arguments",
    [
        ["EXCLUDE", struct.pack("<Q", 0), struct.pack("<Q", 1)],
        ["RELABEL", struct.pack("<Q", 1), '[["blocked"]]'],
        ["FILTERS", struct.pack("<Q", 0), '[{"none_of":["blocked"]}]'],
        ["UPDATEITEMS", struct.pack("<Q", 1), struct.pack("<f", 9)],
    ],
    ids=lambda arguments: arguments[0],
)
def test_changes_before_the_first_offset_are_no_initial_load(start_loaded_cluster, arguments):
    source, target = start_loaded_cluster(source=None), start_loaded_cluster()
    position = source.connect().execute("KNN.WRITE", "FORMAT", "BLOB", *arguments)
    with snapknn.Client(source.endpoints) as client:
        client.wait_until_visible(client.write_atomically(source=("log", 0, 1)))
    assert_refusal(run_switch(source, target, check=False), f"without SOURCE up to position {position}")


def test_only_the_target_of_a_switch_opens_its_read_only_ports(start_loaded_cluster):
    source, target = start_loaded_cluster(), start_loaded_cluster(node_count=3)
    addresses = [get_read_only_address(endpoint) for endpoint in target.endpoints]
    assert not any(map(is_listening, addresses))
    with socket.create_server(addresses[-1]):
        assert_refusal(
            run_switch(source, target, check=False), f"cannot listen on 127.0.0.1:{addresses[-1][1]}"
        )
    assert list_reads(source, target) == ["ON", "ON"]
    wait_until(lambda: not any(map(is_listening, addresses)), "the refused target has closed its ports")

    run_switch(source, target)
    assert all(map(is_listening, addresses))
    assert not is_listening(get_read_only_address(source.endpoints[0]))
    # Clients that know only these ports need their redirection after a rollback.
    run_switch(target, source)
    target.kill()
    target.start()
    wait_until(lambda: all(map(is_listening, addresses)), "the former target has opened its ports again")


def test_a_local_cluster_has_no_port_in_the_range_of_the_read_only_ones(start_loaded_cluster):
    for node in start_loaded_cluster(node_count=3).list_processes("node"):
        for endpoint in (node.endpoint, node.http_endpoint):
            assert 20_000 <= int(endpoint.split(":")[1]) < 30_000


def test_repeating_a_switch_of_release_0_7_redirects_to_the_read_only_ports(start_loaded_cluster):
    source, target = start_loaded_cluster(), start_loaded_cluster()
    with snapknn.Client(source.endpoints) as client:  # The target need not catch up with a former source.
        client.expire_items([1])
        client.wait_until_visible(client.write_atomically(source=("log", 1, 2)))
    imitate_switch_of_release_0_7(source, target)
    run_switch(source, target)
    assert list_reads(source, target) == ["MOVED", "ON"]
    address = get_read_only_address(target.endpoints[0])
    with pytest.raises(redis.ResponseError, match="{}:{}$".format(*address)):
        source.connect().execute("GET", 0)
    assert is_listening(address)
    assert "already MOVED" in run_switch(source, target).stdout
    run_switch(target, source)
    assert list_reads(source, target) == ["ON", "MOVED"]


def test_the_fingerprints_of_the_kafka_consumer_are_no_offsets(start_loaded_cluster):
    source, target = start_loaded_cluster(), start_loaded_cluster()
    name = f"kafka-fingerprint/{hashlib.sha256(b'log').hexdigest()}"
    for cluster, fingerprint in ((source, 900), (target, 5)):
        with snapknn.Client(cluster.endpoints) as client:
            client.wait_until_visible(client.write_atomically(source=(name, 0, fingerprint)))
    run_switch(source, target, "--timeout", "20s")
    assert list_reads(source, target) == ["MOVED", "ON"]


@pytest.mark.parametrize("lookup", ["GET", "KNN.GET", "KNN.SEARCH"])
def test_a_redirected_cluster_client_cannot_write_to_the_target(start_loaded_cluster, lookup):
    source, target = start_loaded_cluster(), start_loaded_cluster(node_count=3)
    host, port = source.endpoints[0].split(":")
    client = redis.cluster.RedisCluster(host, int(port))
    run_switch(source, target)
    position = target.connect().get_status()["last_position"]
    for user_id in USER_IDS:
        if lookup == "GET":
            assert struct.unpack("<QqQQ", client.get(user_id))[2:] == (1, 2)
        else:
            keyword = "USERS" if lookup == "KNN.GET" else "USER"
            with pytest.raises(redis.ResponseError, match=r"\d+ 127\.0\.0\.1:\d+$") as error:
                client.get_redis_connection(client.get_node(host, int(port))).execute_command(
                    lookup, keyword, user_id
                )
            assert str(error.value).split()[-1] not in target.endpoints
    client.nodes_manager.initialize()
    assert len(client.get_primaries()) >= 3
    for node in client.get_primaries():
        if node.name not in source.endpoints:
            with pytest.raises(redis.ResponseError, match="read-only port"):
                client.execute_command("KNN.WRITE", "FORMAT", "TEXT", "EXPIRE", 1, target_nodes=node)
    assert target.connect().get_status()["last_position"] == position
    client.close()


def test_the_destinations_follow_the_live_nodes_of_the_target(start_loaded_cluster):
    source, target = start_loaded_cluster(), start_loaded_cluster(node_count=4)
    run_switch(source, target)
    lost_node = target.list_processes("node")[0]
    target.kill([lost_node])
    wait_until(
        lambda: set(source.connect().get_status()["read_destinations"]) == set(target.endpoints[1:]),
        "the lost node is no destination",
    )
    target.start()
    wait_until(
        lambda: lost_node.endpoint in source.connect().get_status()["read_destinations"],
        "the restarted node is a destination",
    )


def test_a_search_for_the_model_of_the_target_is_redirected(start_loaded_cluster):
    source, target = start_loaded_cluster(), start_loaded_cluster()
    run_switch(source, target)
    with pytest.raises(redis.ResponseError, match=r"0 127\.0\.0\.1:\d+$"):
        source.connect().execute("KNN.SEARCH", "FORMAT", "TEXT", "MODEL", "v2", "VECTOR", "1,2,3")
