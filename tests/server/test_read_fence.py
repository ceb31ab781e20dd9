"""KNN.ADMIN SET READS and the model guard, through every interface."""

import binascii
import pickle
import socket

import pytest
import redis

import snapknn
from tests.server.http_client import connect_http
from tests.support.client import wait_until
from tests.support.cluster import run_snapknn

MODEL = "two-tower v2"


@pytest.fixture(scope="module")
def model_cluster(start_module_cluster):
    cluster = start_module_cluster(node_count=2, dimension=1, flags=["--model", MODEL])
    with snapknn.Client(cluster.endpoints, model=MODEL) as client:
        client.upsert_items([1], [[1]])
        client.wait_until_visible(client.upsert_users([7], [[0]]))
    return cluster


@pytest.fixture(scope="module")
def plain_cluster(start_module_cluster):
    return start_module_cluster(node_count=1, dimension=1)


def get_error(cluster, command):
    with pytest.raises(redis.ResponseError) as error:
        cluster.connect(1).execute(*(word.replace("_", " ") for word in command.split(" ")))
    return str(error.value)


def find_free_port():
    with socket.create_server(("127.0.0.1", 0)) as listener:
        return listener.getsockname()[1]


def set_reads(cluster, value):
    run_snapknn("set", "--endpoint", cluster.directory, "--reads", value)


def test_fence_refuses_reads_and_survives_a_restart(model_cluster):
    cluster, slot = model_cluster, binascii.crc_hqx(b"7", 0) % 16384
    assert cluster.connect().execute("KNN.ADMIN", "set", "reads", "moved", "first:1,[::1]:2") == b"OK"
    for _ in range(2):
        for command in ("KNN.GET USERS 7 8", "KNN.GET MINSNAPSHOT 99 USERS 007", "KNN.SEARCH USER 7"):
            assert get_error(cluster, command).endswith(f"{slot} {'first:1' if slot < 8192 else '::1:2'}")
        assert get_error(cluster, "KNN.GET USERS 1").endswith("9842 ::1:2")
        with connect_http(cluster, 1) as http:
            search = {"vector": [0], "model": MODEL}
            assert http.send_request("POST", "/v1/search", search).get_error() == "421 MOVED 0 first:1"
            assert http.send_request("POST", "/v1/lookup", {"users": [7]}).status == 421
            assert http.send_request("GET", "/readyz").body == b"not ready: the cluster's reads are not ON\n"
            assert http.get_metrics()["snapknn_reads_on"] == 0
            status = http.get_json("/v1/status")
            assert (status["reads"], status["read_destinations"]) == ("MOVED", ["first:1", "[::1]:2"])
            snapshot = http.post_json("/v1/snapshots")["snapshot"]
            assert http.post_json("/v1/lookup", users=[7], snapshot=snapshot)["lists"][0]["items"] == ["1"]
            wait_until(lambda: http.send_request("GET", "/readyz?standby=1").status == 200, "it is a standby")
        cluster.kill(cluster.list_processes("node"))
        cluster.start()
    assert "MOVED first:1,[::1]:2" in run_snapknn("status", "--endpoint", cluster.directory).stdout
    run_snapknn("verify", "--endpoint", cluster.directory)

    with connect_http(cluster) as http:
        assert http.post_json("/v1/settings", reads="off") == {"reads": "OFF"}
        assert (
            http.send_request("POST", "/v1/lookup", {"users": [7]}).get_error()
            == "503 TRYAGAIN the cluster's reads are OFF"
        )
    cluster.kill(cluster.list_processes("node"))
    cluster.start()
    with connect_http(cluster) as http:
        assert get_error(cluster, "KNN.GET USERS 7").endswith("the cluster's reads are OFF")
        set_reads(cluster, "on")
        assert http.post_json("/v1/lookup", users=[7])["lists"][0]["items"] == ["1"]
        wait_until(lambda: http.send_request("GET", "/readyz").status == 200, "it is ready")


@pytest.mark.parametrize(
    "value",
    ["", "_", "MAYBE", "ON x", "MOVED", "MOVED a", "MOVED a:0", "MOVED a:65536", "MOVED a:1,", "MOVED a_b:1",
     "MOVED a:1\r\n+OK", "MOVED \xff:1", "MOVED " + "a" * 300 + ":1", "MOVED " + ",".join(["a:1"] * 65),
     "OFF OWNER \xff"],
)  # fmt: skip
def test_bad_settings_change_nothing(plain_cluster, value):
    assert get_error(plain_cluster, f"KNN.ADMIN SET READS {value}").startswith("INVALID")
    assert plain_cluster.connect().get_status()["reads"] == "ON"


def test_python_client_follows_only_to_its_standby(model_cluster, plain_cluster):
    home, standby = plain_cluster, model_cluster
    with snapknn.Client(home.endpoints, standby_endpoints=standby.endpoints[0], use_routing=False) as client:
        changes = client.follow_changes(client.take_snapshot().snapshot - 1)
        next(changes)
        set_reads(home, "moved 127.0.0.1:1")
        with pytest.raises(snapknn.MovedError, match=r"127\.0\.0\.1:1,"):
            client.get_neighbors(7)
        set_reads(home, f"moved {standby.endpoints[1]}")
        with snapknn.Client(home.endpoints) as other_client, pytest.raises(snapknn.MovedError):
            other_client.search_items(user_id=7)

        # The numbers of a fenced cluster, as during a rollback, must not hold up the reads.
        home.connect().execute("KNN.ADMIN", "ADVANCE", "SNAPSHOT", 10**6)
        for _ in range(2):
            assert client.wait_until_visible(client.upsert_users([8], [[0]])).snapshot >= 10**6
            assert client.get_neighbor_batch(range(5000)).user_ids.tolist() == [7]
            assert client.search_items(user_id=7).item_ids.tolist() == [1]
        with pytest.raises(snapknn.GoneError, match="moved"):
            next(changes)
        with pickle.loads(pickle.dumps(client)) as copy:
            assert copy.get_neighbors(7).is_present

        set_reads(home, "on")
        set_reads(standby, f"moved {home.endpoints[0]}")
        assert client.get_neighbor_batch([7, 8]).user_ids.tolist() == [8]
    set_reads(standby, "on")


@pytest.mark.parametrize(
    "command",
    ["KNN.WRITE ITEMS 5 1", "KNN.WRITE USERS 5 1", "KNN.WRITE UPDATEITEMS 5 1", "KNN.SEARCH VECTOR 1"],
)
def test_vectors_need_the_clusters_model(model_cluster, plain_cluster, command):
    position, suffix = (
        model_cluster.connect().get_status()["last_position"],
        f"but the cluster has the model '{MODEL}'",
    )
    command += " FORMAT TEXT"
    assert get_error(model_cluster, command) == f"INVALID MODEL is missing, {suffix}"
    assert get_error(model_cluster, f"{command} MODEL v1") == f"INVALID MODEL is 'v1', {suffix}"
    assert model_cluster.connect().get_status()["last_position"] == position
    for name in ("v1", ""):
        assert get_error(plain_cluster, f"{command} MODEL {name}").endswith("but the cluster has no model")
    assert model_cluster.connect().execute(*command.split(), "MODEL", MODEL)
    assert model_cluster.connect().execute("KNN.WRITE", "EXPIRE", 5, "DELUSERS", 5, "FORMAT", "TEXT")


def test_every_interface_names_the_model(model_cluster, plain_cluster, tmp_path):
    cluster = model_cluster
    assert f"model:{MODEL}\r\n" in cluster.connect().execute("INFO").decode()
    with connect_http(cluster) as http:
        assert http.get_json("/v1/status")["model"] == MODEL
        for path, body in (
            ("/v1/write", {"users": [{"id": 7, "vector": [0]}]}),
            ("/v1/search", {"vector": [0]}),
        ):
            assert (
                http.send_request("POST", path, body).get_error().startswith("400 INVALID MODEL is missing")
            )
            http.post_json(path, **body, model=MODEL)
    with snapknn.Client(cluster.endpoints, model=MODEL) as client, pickle.loads(pickle.dumps(client)) as copy:
        assert copy.search_items(vector=[0]).item_ids.tolist() == [1]
    with (
        snapknn.Client(cluster.endpoints, model="v1") as client,
        pytest.raises(snapknn.InvalidError, match="v1"),
    ):
        client.expire_items([1])

    (tmp_path / "users.jsonl").write_text('{"id": 7, "vector": [0]}')
    for command in (
        ["import", "--wait", "--users", tmp_path / "users.jsonl"],
        ["search", "--vector", "0"],
        ["verify"],
    ):
        run_snapknn(*command, "--endpoint", cluster.directory, "--model", MODEL)
        for target in (cluster, plain_cluster):
            result = run_snapknn(*command, "--endpoint", target.directory, "--model", "v1", check=False)
            assert "--model is 'v1', but the cluster has" in result.stderr
    result = run_snapknn(
        "import", "--users", tmp_path / "users.jsonl", "--endpoint", cluster.directory, check=False
    )
    assert "--model is missing" in result.stderr
    for target in (cluster, plain_cluster):
        result = run_snapknn("cluster", "up", "--directory", target.directory, "--model", "v1", check=False)
        assert "fixed when a cluster is created" in result.stderr


def test_a_node_with_another_model_cannot_join(model_cluster, plain_cluster, tmp_path):
    for index, (cluster, flags) in enumerate([(model_cluster, []), (plain_cluster, ["--model", "v1"])]):
        metadata = ",".join(process.endpoint for process in cluster.list_processes("metadata"))
        listeners = [f"--{name}listen=127.0.0.1:{find_free_port()}" for name in ("", "peer-", "http-")]
        settings = [
            "--nodes",
            1,
            "--dimension",
            1,
            "--k",
            cluster.k,
            "--data-directory",
            tmp_path / str(index),
            *flags,
        ]
        result = run_snapknn("node", "--metadata", metadata, *listeners, *settings, check=False, timeout_s=60)
        assert result.returncode == 1
        assert "--model is" in result.stderr


def test_bench_names_the_model():
    sizes = ["--users", 50, "--items", 500, "--inserts", 20, "--user-updates", 5, "--snapshots", 1]
    run_snapknn("bench", "--nodes", 1, "--model", "v1", "--lookup-rate", 0, *sizes)
