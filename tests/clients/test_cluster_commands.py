"""Checks the replies to GET, MGET, CLUSTER and COMMAND. redis-py's own parsers and hash are the reference."""

import json
import re
import subprocess

import pytest
import redis
from redis.crc import key_slot

import snapknn
from snapknn.routing import parse_routing_table
from tests.clients.values import ABSENT_USER_ID, USER_IDS, compute_value, decode_value, load_rows
from tests.metadata.members import create_hosts
from tests.support.client import parse_record, wait_until
from tests.support.cluster import run_snapknn

K = 5


def start_loaded_cluster(start, *flags):
    cluster = start(dimension=1, k=K, thread_count=1, flags=flags)
    with snapknn.Client(cluster.endpoints) as client:
        load_rows(client)
    return cluster


@pytest.fixture(scope="module")
def crc16_cluster(start_module_cluster):
    return start_loaded_cluster(start_module_cluster)


@pytest.fixture(scope="module")
def splitmix64_cluster(start_module_cluster):
    return start_loaded_cluster(start_module_cluster, "--shard-hash=splitmix64")


def connect_redis(endpoint):
    return redis.Redis.from_url(f"redis://{endpoint}")


def read_slot_owners(client):
    ranges = client.execute("CLUSTER", "SLOTS")
    assert [first for first, *_ in ranges] == [0, *(last + 1 for _, last, _ in ranges[:-1])]
    owners = [
        f"{host.decode()}:{port}" for first, last, (host, port, _) in ranges for _ in range(first, last + 1)
    ]
    assert len(owners) == 16384
    return owners


def test_a_primary_that_is_cut_off_names_its_backups(start_cluster):
    cluster = start_loaded_cluster(start_cluster, "--failure-timeout=1s")
    client, (endpoint, *_) = cluster.connect(), cluster.endpoints
    table = parse_routing_table(client.execute("KNN.NODES", "WITHHASH"), cluster.endpoints)
    cluster.kill(process for process in cluster.list_processes() if process.endpoint != endpoint)
    wait_until(lambda: endpoint not in read_slot_owners(client), "the node names only other nodes")
    slot_owners = read_slot_owners(client)
    replies = client.execute_pipeline([["GET", user_id] for user_id in USER_IDS])
    for user_id, reply in zip(USER_IDS, replies, strict=True):
        slot, (primary, backup) = key_slot(b"%d" % user_id), table.get_owners(user_id)
        assert slot_owners[slot] == (backup if primary == endpoint else primary)
        if backup == endpoint:
            assert str(reply).startswith("TRYAGAIN")
        else:
            assert str(reply).removeprefix("MOVED ") == f"{slot} {slot_owners[slot]}"
    # The node still answers from the snapshot that it has.
    user_id = next(user_id for user_id in USER_IDS if table.get_owners(user_id)[0] == endpoint)
    value, redirection = client.execute_pipeline([["GET", f"{{{user_id}}}:min={bound}"] for bound in (1, 2)])
    assert decode_value(value) == compute_value(1, user_id, K)
    assert str(redirection).endswith(f" {table.get_owners(user_id)[1]}")


def test_get_answers_on_both_copies_and_redirects_elsewhere(crc16_cluster):
    client = crc16_cluster.connect()
    table = parse_routing_table(client.execute("KNN.NODES", "WITHHASH"), crc16_cluster.endpoints)
    slot_owners = read_slot_owners(client)
    user_ids = [*USER_IDS, ABSENT_USER_ID]
    for index, endpoint in enumerate(crc16_cluster.endpoints):
        replies = crc16_cluster.connect(index).execute_pipeline([["GET", user_id] for user_id in user_ids])
        for user_id, reply in zip(user_ids, replies, strict=True):
            slot, copies = key_slot(b"%d" % user_id), table.get_owners(user_id)
            assert slot_owners[slot] == copies[0]
            if endpoint in copies:
                assert decode_value(reply) == compute_value(1, user_id, K)
            else:
                assert str(reply).removeprefix("MOVED ") == f"{slot} {copies[0]}"


@pytest.mark.parametrize(
    ("options", "count"),
    [("", K), (":count=2", 2), (":scores", K), (":min=1", K), (":SCORES:min=0:count=03", 3)],
)
def test_key_options(crc16_cluster, splitmix64_cluster, options, count):
    user_ids = [ABSENT_USER_ID, *USER_IDS, 0]
    keys = [f"{{{user_id}}}{options}" for user_id in user_ids]
    expected = [
        compute_value(1, user_id, count, with_scores="scores" in options.lower()) for user_id in user_ids
    ]
    assert list(map(decode_value, crc16_cluster.connect().execute("MGET", *keys))) == expected
    # With this hash, GET forwards.
    replies = splitmix64_cluster.connect().execute_pipeline([["GET", key] for key in keys])
    assert list(map(decode_value, replies)) == expected


def test_mget_takes_up_to_10000_keys(crc16_cluster):
    client = crc16_cluster.connect()
    keys = [f"{{{index % 100}}}:scores" for index in range(10_000)]
    expected = [compute_value(1, user_id, K, with_scores=True) for user_id in range(100)] * 100
    assert list(map(decode_value, client.execute("MGET", *keys))) == expected
    assert len(client.execute("MGET", "1", "{2}", f"{{3}}:count={K}")) == 3
    with pytest.raises(redis.ResponseError, match=r"^INVALID MGET has 10001 keys, but the limit is 10000"):
        client.execute("MGET", *keys, keys[0])


def test_invalid_requests_name_their_cause(crc16_cluster):
    malformed_keys = [
        "",
        "007",
        "-1",
        "+1",
        "1 ",
        "1.0",
        "user:1",
        str(2**64),
        "1:scores",
        "{}",
        "{01}",
        "{1",
    ]
    malformed_keys += [f"{{1}}{suffix}" for suffix in ("x", ":", "scores", ":scores:", ":scores=1", ":count")]
    malformed_keys += ["{1}:scores:scores", "{1}:count=1:count=1", "{1}:min=1:min=1", "x{1}"]
    cases = [(["GET", key], f"INVALID the key is '{key}', but must be") for key in malformed_keys] + [
        (["GET", "{1}:count=0"], "INVALID count is '0'"),
        (["GET", "{1}:count=6"], "INVALID count is '6'"),
        (["GET", "{1}:min="], "INVALID min is ''"),
        (["GET"], "INVALID GET has 0 arguments"),
        (["GET", 1, 2], "INVALID GET has 2 arguments"),
        (["MGET"], "INVALID MGET needs"),
        (["MGET", 1, "{2}:scores"], "INVALID the keys '1' and '{2}:scores' of MGET must have equal options"),
        (["MGET", "{1}:min=0", 2], "INVALID the keys"),
        (["MGET", "{1}:min=2"], "TRYAGAIN snapshot 2 is not known to be published"),
        (["CLUSTER"], "INVALID CLUSTER needs SLOTS"),
        (["CLUSTER", "SLOTS", 1], "INVALID CLUSTER SLOTS has 1 arguments"),
        (["CLUSTER", "KEYSLOT"], "INVALID CLUSTER KEYSLOT has 0 arguments"),
        (["CLUSTER", "KEYSLOT", "x" * 5000], "INVALID the key has 5000 bytes"),
        (["CLUSTER", "MEET"], "unknown command 'CLUSTER MEET'"),
        (["COMMAND", "DOCS"], "unknown command 'COMMAND DOCS'"),
    ]
    replies = crc16_cluster.connect().execute_pipeline([command for command, _ in cases])
    assert [str(reply)[: len(text)] for reply, (_, text) in zip(replies, cases, strict=True)] == [
        text for _, text in cases
    ]


def check_cluster_views(client, endpoints):
    """Asserts that CLUSTER SLOTS, SHARDS, NODES and INFO agree, and returns the owner of each slot."""
    slot_owners = read_slot_owners(client)
    node_ids = {
        f"{host.decode()}:{port}": node_id for *_, (host, port, node_id) in client.execute("CLUSTER", "SLOTS")
    }
    assert set(node_ids) == set(endpoints) and len(set(node_ids.values())) == len(endpoints)
    assert all(re.fullmatch(b"[0-9a-f]{40}", node_id) for node_id in node_ids.values())

    shard_owners, node_owners = {}, {}
    for shard in map(parse_record, client.execute("CLUSTER", "SHARDS")):
        (node,) = map(parse_record, shard["nodes"])
        endpoint = f"{node['endpoint'].decode()}:{node['port']}"
        assert (node["id"], node["role"], node["health"]) == (node_ids[endpoint], b"master", b"online")
        for first, last in zip(shard["slots"][::2], shard["slots"][1::2], strict=True):
            shard_owners |= dict.fromkeys(range(first, last + 1), endpoint)
    with connect_redis(client.endpoint) as stock_client:
        nodes = stock_client.execute_command("CLUSTER NODES")
        assert set(nodes) == {*endpoints, client.endpoint}
        for endpoint, node in nodes.items():
            assert (
                node["node_id"].encode() == node_ids[endpoint] if endpoint in endpoints else not node["slots"]
            )
            assert node["flags"] == ("myself,master" if endpoint == client.endpoint else "master")
            for bounds in node["slots"]:
                node_owners |= dict.fromkeys(range(int(bounds[0]), int(bounds[-1]) + 1), endpoint)
        info = stock_client.execute_command("CLUSTER INFO")
    assert shard_owners == node_owners == dict(enumerate(slot_owners))
    assert (info["cluster_state"], info["cluster_known_nodes"]) == ("ok", str(len(endpoints)))
    return slot_owners


def test_cluster_views_agree(crc16_cluster):
    check_cluster_views(crc16_cluster.connect(1), crc16_cluster.endpoints)


def test_only_a_cluster_that_never_redirects_is_standalone(crc16_cluster, splitmix64_cluster):
    for cluster, mode in ((crc16_cluster, b"cluster"), (splitmix64_cluster, b"standalone")):
        client = cluster.connect()
        assert b"redis_mode:" + mode in client.execute("INFO", "replication").split()
        assert parse_record(client.execute("HELLO", 2))["mode"] == mode


def test_moved_cluster_names_its_destinations(start_cluster):
    cluster = start_cluster(thread_count=1)
    clients = [cluster.connect(index) for index in range(3)]
    clients[0].execute("KNN.ADMIN", "SET", "READS", "OFF")
    commands = [["GET", user_id] for user_id in USER_IDS]
    # A default lookup makes the node learn the setting.
    clients[1].execute_pipeline([["KNN.GET", "USERS", 1]])
    assert all(str(reply).startswith("TRYAGAIN") for reply in clients[1].execute_pipeline(commands))

    # Nothing connects to these addresses.
    clients[0].execute("KNN.ADMIN", "SET", "READS", "MOVED", "127.0.0.1:1,localhost:2,[::1]:3,127.0.0.1:1")
    for client in clients:
        client.execute_pipeline([["KNN.GET", "USERS", 1]])
        slot_owners = check_cluster_views(client, ["127.0.0.1:1", "localhost:2", "::1:3"])
        slots = [key_slot(b"%d" % user_id) for user_id in USER_IDS]
        replies = [str(reply).removeprefix("MOVED ") for reply in client.execute_pipeline(commands)]
        assert replies == [f"{slot} {slot_owners[slot]}" for slot in slots]


def test_keyslot_command_and_readonly(crc16_cluster):
    client = crc16_cluster.connect()
    for key in (b"", b"7", b"{7}:count=2", b"a{}{b}", b"\xff\x00"):
        assert client.execute("CLUSTER", "KEYSLOT", key) == key_slot(key)
    assert client.execute("READONLY") == b"OK"
    with connect_redis(client.endpoint) as stock_client:
        commands = stock_client.command()
        assert stock_client.info()["cluster_enabled"] == 1
    fields = ("arity", "first_key_pos", "last_key_pos", "step_count")
    assert [[commands[name][field] for field in fields] for name in ("get", "mget", "knn.write")] == [
        [2, 1, 1, 1],
        [-2, 1, -1, 1],
        [-1, 0, 0, 0],
    ]
    assert client.execute("COMMAND", "COUNT") == len(commands)
    assert [entry and entry[0] for entry in client.execute("COMMAND", "INFO", "Get", "set")] == [b"get", None]


def test_redis_cli_follows_redirects(crc16_cluster):
    command = ["redis-cli", "-c", "--no-raw", "-u", f"redis://{crc16_cluster.endpoints[0]}"]
    lines = "".join(f"GET {{{user_id}}}:count=1\n" for user_id in range(32, 64))
    output = subprocess.run(command, input=lines, capture_output=True, text=True, check=True).stdout
    assert "Redirected to slot" in output and output.count('"\\x01\\x00') == 32


def test_redis_py_pipelines_and_keyless_commands(crc16_cluster):
    with redis.RedisCluster.from_url(f"redis://{crc16_cluster.endpoints[0]}") as client:
        pipeline = client.pipeline()
        for user_id in USER_IDS:
            pipeline.get(user_id)
        expected = [compute_value(1, user_id, K) for user_id in USER_IDS]
        assert list(map(decode_value, pipeline.execute())) == expected
        assert list(map(decode_value, client.mget_nonatomic(USER_IDS))) == expected
        record = client.execute_command("KNN.INFO", target_nodes=client.get_random_node())
        assert parse_record(record)["snapshot"] == 1


def test_splitmix64_cluster_refuses_cluster_clients(splitmix64_cluster):
    client = splitmix64_cluster.connect()
    assert client.get_status()["shard_hash"] == "splitmix64"
    assert b"cluster_enabled:0" in client.execute("INFO")
    with pytest.raises(
        redis.ResponseError, match="needs --shard-hash crc16, but this cluster has splitmix64"
    ):
        client.execute("CLUSTER", "SLOTS")


def test_restore_converts_the_hash(splitmix64_cluster, start_cluster, tmp_path):
    target = start_cluster(dimension=1, k=K, thread_count=1)
    run_snapknn("backup", "--endpoint", splitmix64_cluster.endpoints[0], "--directory", tmp_path / "backup")
    run_snapknn("restore", "--endpoint", target.endpoints[0], "--directory", tmp_path / "backup")
    assert target.connect().get_status()["shard_hash"] == "crc16"
    with redis.RedisCluster.from_url(f"redis://{target.endpoints[0]}") as client:
        values = [decode_value(client.get(user_id)) for user_id in USER_IDS]
    assert values == [compute_value(values[0].snapshot, user_id, K) for user_id in USER_IDS]


@pytest.mark.parametrize("shard_hash", ["crc16", "splitmix64"])
def test_python_client_routes_by_the_hash(request, shard_hash):
    cluster = request.getfixturevalue(f"{shard_hash}_cluster")
    connection = cluster.connect()
    assert len(connection.execute("KNN.NODES")) == 3
    table = parse_routing_table(connection.execute("KNN.NODES", "WITHHASH"), cluster.endpoints)
    assert table.shard_hash == shard_hash
    for user_id in USER_IDS:
        shard = parse_record(connection.execute("KNN.USER", user_id))["shard"]
        assert table.get_owners(user_id) is table.shard_owners[shard]


def test_hash_is_fixed_at_creation(start_cluster, tmp_path):
    cluster = start_cluster(node_count=1, thread_count=1, flags=["--shard-hash=splitmix64"])
    command = ["cluster", "up", "--directory", cluster.directory, "--shard-hash"]
    assert "fixed when a cluster is created" in run_snapknn(*command, "crc16", check=False).stderr
    assert "is not one of crc16, splitmix64" in run_snapknn(*command, "crc32", check=False).stderr

    # A node without the flag keeps the cluster's hash, and one with the other hash exits.
    cluster.stop()
    description_file = cluster.directory / "cluster.json"
    description = json.loads(description_file.read_text())
    del description["settings"]["--shard-hash"]
    description_file.write_text(json.dumps(description))
    assert "has splitmix64: it is fixed" in run_snapknn(*command, "crc16", check=False).stderr
    run_snapknn(*command, "splitmix64")
    assert "--shard-hash" not in description_file.read_text()
    assert cluster.connect().get_status()["shard_hash"] == "splitmix64"

    members = ",".join(member.endpoint for member in cluster.list_processes("metadata"))
    host = create_hosts(1)[0]
    result = run_snapknn(
        *("node", "--shard-hash=crc16", "--dimension=8", "--k=5", "--nodes=1", "--threads=1"),
        f"--metadata={members}",
        *(f"--listen={host}:7001", f"--http-listen={host}:8001", f"--peer-listen={host}:9001"),
        f"--data-directory={tmp_path / 'node'}",
        check=False,
        timeout_s=60,
    )
    assert "--shard-hash is crc16, but the cluster has splitmix64" in result.stderr


def test_crc16_limits_the_shard_count(tmp_path):
    flags = ["--directory", tmp_path, "--shard-hash=crc16", "--shard-count=16385"]
    assert "must be from 0 to 16384" in run_snapknn("cluster", "up", *flags, check=False).stderr
