"""What unmodified Redis clients need: the connection commands, RESP3 and pipelining."""

import socket
import subprocess

import pytest
import redis

from tests.support.client import get_error_code, parse_lookup, parse_record
from tests.support.write import Write, pack_ids


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    cluster = start_module_cluster(dimension=1, k=2)
    client = cluster.connect()
    client.send_write(Write([65, 66, 67], [1, 2, 3], user_ids=[1], user_vectors=[0]))
    client.take_snapshot()
    return cluster


def exchange_bytes(cluster, request):
    """Sends `request`, and returns everything that the node sends until it closes the connection."""
    host, port = cluster.endpoints[1].split(":")
    with socket.create_connection((host, int(port)), timeout=60) as connection:
        connection.sendall(request)
        return connection.makefile("rb").read()


def encode_commands(*commands):
    return b"".join(redis.Connection().pack_commands([command.split() for command in commands]))


def run_redis_cli(cluster, *arguments, standard_input=b""):
    command = ["redis-cli", "-u", f"redis://{cluster.endpoints[2]}", *arguments]
    return subprocess.run(command, input=standard_input, capture_output=True, check=True, timeout=60).stdout


def test_redis_py_with_default_settings(cluster):
    with redis.Redis.from_url(f"redis://{cluster.endpoints[0]}/0", client_name="feed") as client:
        assert client.ping()
        assert client.echo(b"\x00\r\n\xff") == b"\x00\r\n\xff"
        assert client.execute_command("SELECT", 0)
        assert client.execute_command("CLIENT", "SETINFO", "LIB-NAME", "redis-py") == b"OK"
        assert "redis_version" in client.info()
        assert client.execute_command("KNN.GET", "USERS", 1, 2)[1] == [pack_ids([65, 66]), None]
        with pytest.raises(redis.ResponseError, match=r"^unknown command"):
            client.set("key", "value")
        with pytest.raises(redis.ResponseError):
            client.execute_command("SELECT", 1)


@pytest.mark.parametrize("protocol_flag", ["-2", "-3"])
def test_redis_cli(cluster, protocol_flag):
    assert run_redis_cli(cluster, protocol_flag, "PING") == b"PONG\n"
    position = run_redis_cli(
        cluster, protocol_flag, "-x", "KNN.WRITE", "EXPIRE", standard_input=pack_ids([9])
    )
    words = run_redis_cli(cluster, protocol_flag, "KNN.SNAPSHOT").split()
    assert int(words[words.index(b"cutoff_position") + 1]) >= int(position)
    output = run_redis_cli(cluster, protocol_flag, "--no-raw", "KNN.GET", "COUNT", "1", "USERS", "1", "2")
    assert output.endswith(b'1) "A' + b"\\x00" * 7 + b'"\n   2) (nil)\n')


def test_hello_selects_the_encoding_of_nil(cluster):
    lookup = "KNN.GET USERS 2"
    assert exchange_bytes(cluster, encode_commands(lookup, "QUIT")).endswith(b"*1\r\n$-1\r\n+OK\r\n")
    reply = exchange_bytes(cluster, encode_commands("HELLO 3", lookup, "QUIT"))
    assert reply.startswith(b"%") and b"proto\r\n:3\r\n" in reply
    assert reply.endswith(b"*1\r\n_\r\n+OK\r\n")
    reply = exchange_bytes(cluster, encode_commands("HELLO 3", "HELLO 2", lookup, "QUIT"))
    assert reply.endswith(b"*1\r\n$-1\r\n+OK\r\n")
    assert exchange_bytes(cluster, encode_commands("HELLO 4", "QUIT")).startswith(b"-NOPROTO")


def test_inline_commands_and_quit(cluster):
    assert exchange_bytes(cluster, b"PING\r\necho a\r\nQUIT\r\n") == b"+PONG\r\n$1\r\na\r\n+OK\r\n"


def test_malformed_frame_closes_only_its_connection(cluster):
    assert exchange_bytes(cluster, b"*1\r\n$x\r\n").startswith(b"-")
    assert cluster.connect(1).execute("PING") == b"PONG"


@pytest.mark.parametrize("terminator", ["EXEC", "DISCARD"])
def test_nothing_inside_multi_runs(cluster, terminator):
    client = cluster.connect()
    removal = Write(expired_item_ids=[65]).build_command()
    replies = client.execute_pipeline([["MULTI"], removal, [terminator], ["KNN.SNAPSHOT"]])
    assert all(isinstance(reply, redis.ResponseError) for reply in replies[:2])
    assert parse_record(replies[3])["removed_item_count"] == 0


def test_redis_py_pipeline_needs_transaction_false(cluster):
    with redis.Redis.from_url(f"redis://{cluster.endpoints[0]}") as client:
        with pytest.raises(redis.ResponseError, match="MULTI"):
            client.pipeline().execute_command("KNN.GET", "USERS", 1).execute()
        replies = client.pipeline(transaction=False).execute_command("KNN.GET", "USERS", 1).ping().execute()
        assert replies[0][1] == [pack_ids([65, 66])] and replies[1] is True


def test_pipelined_commands_take_effect_and_reply_in_order(cluster):
    commands = []
    for index in range(20):
        commands += [Write(user_ids=[5], user_vectors=[value]).build_command() for value in (99, -index)]
        commands += [
            ["KNN.GET", "USERS"],
            ["KNN.SNAPSHOT"],
            ["KNN.GET", "WITHSCORES", "USERS", 5],
            ["ECHO", index],
        ]
    replies = cluster.connect(1).execute_pipeline(commands)
    for index in range(20):
        first_position, second_position, error, record, lookup, echo = replies[6 * index : 6 * index + 6]
        assert first_position < second_position <= parse_record(record)["cutoff_position"]
        assert get_error_code(error) == "INVALID"
        assert parse_lookup(lookup).snapshot == parse_record(record)["snapshot"]
        assert parse_lookup(lookup).entries[0].scores[0] == (1 + index) ** 2
        assert int(echo) == index


def test_pipelined_write_after_a_snapshot_is_not_in_it(cluster):
    removal = Write(expired_item_ids=[9]).build_command()
    replies = cluster.connect(2).execute_pipeline([["KNN.SNAPSHOT"], removal] * 10)
    for record, position in zip(replies[::2], replies[1::2], strict=True):
        assert parse_record(record)["cutoff_position"] < position


def test_long_pipeline_of_writes_gets_increasing_positions(cluster):
    commands = [Write(expired_item_ids=[1000 + index]).build_command() for index in range(3000)]
    positions = cluster.connect(2).execute_pipeline(commands)
    assert positions == sorted(set(positions))
