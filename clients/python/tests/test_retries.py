"""Retries, routing and snapshot tracking, against scripted nodes on loopback."""

import contextlib
import json
import pickle
import socketserver
import threading

import numpy as np
import pytest

import snapknn
from snapknn.routing import get_shard_index, parse_routing_table

DISCONNECT = object()


def encode_reply(value):
    if isinstance(value, Exception):
        return f"-{value}\r\n".encode()
    if isinstance(value, list):
        return b"*%d\r\n" % len(value) + b"".join(map(encode_reply, value))
    if isinstance(value, str):
        return f"${len(value)}\r\n{value}\r\n".encode()
    return b":%d\r\n" % value


@contextlib.contextmanager
def suppress_reset():
    """The client closes its connections with a reset."""
    with contextlib.suppress(ConnectionError):
        yield


class ScriptedNodes:
    """Nodes that answer writes and lookups from one queue of replies. Node i owns shard i."""

    def __init__(self, node_count=2):
        self.replies = []
        self.cluster_ids = ["aaaa"] * node_count
        self.passwords = set()
        self.requests = []  # Pairs of a node index and a command.
        self.servers = [self._start_server(index) for index in range(node_count)]
        self.endpoints = [f"127.0.0.1:{server.server_address[1]}" for server in self.servers]

    def _start_server(self, node_index):
        answer_command = self._answer_command

        class Handler(socketserver.StreamRequestHandler):
            @suppress_reset()
            def handle(self):
                while line := self.rfile.readline():
                    command = [
                        self.rfile.read(int(self.rfile.readline()[1:]) + 2)[:-2] for _ in range(int(line[1:]))
                    ]
                    if (reply := answer_command(node_index, command)) is DISCONNECT:
                        return
                    self.wfile.write(encode_reply(reply))

        server = socketserver.ThreadingTCPServer(("127.0.0.1", 0), Handler)
        server.daemon_threads = True
        threading.Thread(target=server.serve_forever, args=(0.01,)).start()
        return server

    def _answer_command(self, node_index, command):
        if command[0] == b"KNN.NODES":
            return [1, self.endpoints, [[index] for index in range(len(self.endpoints))]]
        if command[0] == b"KNN.STATUS":
            return json.dumps(
                {"dimension": 1, "metric": "l2", "paced_item_count": 0, "paced_user_count": 200}
            )
        if command[0] == b"INFO":
            return f"server_name:snapknn\r\ncluster_id:{self.cluster_ids[node_index]}\r\n"
        if command[0] == b"AUTH":
            self.passwords.add(command[-1])
        if command[0] in (b"KNN.WRITE", b"KNN.GET", b"KNN.ADMIN", b"KNN.SNAPSHOT"):
            self.requests.append((node_index, command))
            return self.replies.pop(0) if len(self.replies) > 1 else self.replies[0]
        return "OK"

    def stop_servers(self):
        for server in self.servers:
            server.shutdown()
            server.server_close()


@pytest.fixture
def nodes():
    nodes = ScriptedNodes()
    yield nodes
    nodes.stop_servers()


def test_write_is_retried_on_discovered_nodes_with_one_token(nodes):
    nodes.replies = [
        Exception("BUSY full"),
        Exception("UNKNOWN timeout"),
        Exception("TRYAGAIN x"),
        DISCONNECT,
        42,
    ]
    assert snapknn.Client(nodes.endpoints[0]).upsert_items([1], [[1]]) == 42
    indices, commands = zip(*nodes.requests, strict=True)
    assert set(indices) == {0, 1}
    assert commands == (commands[0],) * 5
    assert commands[0][1] == b"REQUEST"


@pytest.mark.parametrize(
    ("replies", "error_type"),
    [
        ([Exception("BUSY full")], snapknn.UnavailableError),
        ([Exception("UNKNOWN timeout"), Exception("BUSY full")], snapknn.UnknownOutcomeError),
        ([DISCONNECT, Exception("BUSY full")], snapknn.UnknownOutcomeError),
        ([Exception("INVALID bad"), 1], snapknn.InvalidError),
        ([Exception("GONE old"), 1], snapknn.GoneError),
        ([Exception("NOAUTH password"), 1], snapknn.AccessDeniedError),
        ([Exception("WRONGPASS password"), 1], snapknn.AccessDeniedError),
        ([Exception("NOPERM role"), 1], snapknn.AccessDeniedError),
    ],
)
def test_error_type_tells_whether_the_write_may_be_applied(nodes, replies, error_type):
    nodes.replies = list(replies)
    with pytest.raises(error_type):
        snapknn.Client(nodes.endpoints, retry_timeout=0.05).expire_items([1])


@pytest.mark.parametrize("reply", [DISCONNECT, Exception("TRYAGAIN timeout")])
def test_unanswered_change_of_the_interval_or_the_time_may_be_applied(nodes, reply):
    nodes.replies = [reply]
    client = snapknn.Client(nodes.endpoints, retry_timeout=0.05)
    with pytest.raises(snapknn.UnknownOutcomeError):
        client.set_snapshot_interval(0)
    with pytest.raises(snapknn.UnknownOutcomeError):
        client.take_snapshot(cutoff_time_ms=5000, timeout=0.05)


def test_endpoints_of_two_clusters_are_refused(nodes):
    nodes.cluster_ids[1] = "bbbb"
    with pytest.raises(snapknn.WrongClusterError) as error:
        snapknn.Client(nodes.endpoints)
    assert all(text in str(error.value) for text in [*nodes.endpoints, "aaaa", "bbbb"])


def test_reconnection_to_another_cluster_sends_no_request(nodes):
    client = snapknn.Client(nodes.endpoints)
    pickled_client = pickle.dumps(client)
    client.close()
    nodes.cluster_ids = ["bbbb", "bbbb"]
    with pytest.raises(snapknn.WrongClusterError):
        client.get_neighbors(1)
    with pytest.raises(snapknn.WrongClusterError):
        pickle.loads(pickled_client)
    assert not nodes.requests


def test_discovered_endpoint_of_another_cluster_is_avoided(nodes):
    nodes.cluster_ids[1] = "bbbb"
    nodes.replies = [[1, ["\1", ""], 0]]
    client = snapknn.Client(nodes.endpoints[0])
    for user_id in range(10):
        client.get_neighbors(user_id)
    assert {index for index, _ in nodes.requests} == {0}


def test_id_of_ascii_digits_is_sent_as_a_blob(nodes):
    nodes.replies = [1]
    snapknn.Client(nodes.endpoints).expire_items([int.from_bytes(b"12345678", "little")])
    assert nodes.requests[0][1][3:] == [b"FORMAT", b"BLOB", b"EXPIRE", b"12345678"]


def test_requests_fit_the_paced_row_count(nodes):
    nodes.replies, row_counts = [3, 9, 4], []
    assert (
        snapknn.Client(nodes.endpoints).upsert_users(range(500), [[1]] * 500, on_progress=row_counts.append)
        == 9
    )
    assert row_counts == [200, 200, 100]
    assert sorted(len(command[-2]) // 8 for _, command in nodes.requests) == [100, 200, 200]


def test_password_is_read_as_an_editor_saves_it(nodes, monkeypatch):
    snapknn.Client(nodes.endpoints, password="\ufeffsecret\r\n")
    monkeypatch.setenv("SNAPKNN_PASSWORD", "\ufeffsecret\n")
    assert b"secret" not in pickle.dumps(snapknn.Client(nodes.endpoints))
    assert nodes.passwords == {b"secret"}


def test_pickled_client_keeps_its_options_and_snapshot(nodes):
    nodes.replies = [[5, ["\1", ""], 0]]
    client = snapknn.Client(nodes.endpoints, signed_ids=True)
    client.get_neighbors(1)
    nodes.replies = [[snapshot, ["\1", ""], 0] for snapshot in (4, 5)]
    assert pickle.loads(pickle.dumps(client)).get_neighbors(-1).snapshot == 5
    assert int(nodes.requests[1][1][-1]) == 2**64 - 1


def test_replies_of_one_lookup_may_differ_in_list_length(nodes):
    nodes.replies = [[5, ["\1" * 4000, "12345678" * 4000], 0], [5, ["\1", ""], 0]]
    batch = snapknn.Client(nodes.endpoints).get_neighbor_batch(range(4001))
    assert batch.lengths.tolist() == batch.item_ids.count(axis=1).tolist() == [1] * 4000 + [0]


def test_lookups_go_to_the_owner_and_track_the_newest_snapshot(nodes):
    nodes.replies = [[snapshot, ["\1", ""], 0] for snapshot in (5, 2, 7, 7)]
    client = snapknn.Client(nodes.endpoints[0])
    client.get_neighbors(1)
    client.get_neighbors(2, snapshot=2)
    client.get_neighbors(3)
    client.get_neighbors(4, require_newest=True)
    assert [(index, b" ".join(command[:-5]), int(command[-1])) for index, command in nodes.requests] == [
        (get_shard_index(1, 2), b"KNN.GET", 1),
        (get_shard_index(2, 2), b"KNN.GET SNAPSHOT 2", 2),
        (get_shard_index(3, 2), b"KNN.GET", 3),
        (get_shard_index(4, 2), b"KNN.GET", 4),
    ]
    assert client.min_snapshot == 7


def test_large_lookup_is_pinned_to_its_first_snapshot(nodes):
    nodes.replies = [[5, ["\1" * count, "12345678" * count], 0] for count in (4000, 1)]
    assert snapknn.Client(nodes.endpoints).get_neighbor_batch(range(4001)).item_ids.shape == (4001, 1)
    assert nodes.requests[1][1][1:3] == [b"SNAPSHOT", b"5"]


def test_client_without_routing_uses_only_its_endpoints(nodes):
    nodes.replies = [Exception("TRYAGAIN x"), [1, ["\1", ""], 0]]
    client = snapknn.Client(nodes.endpoints[1], use_routing=False)
    for user_id in range(10):
        client.get_neighbors(user_id)
    assert {index for index, _ in nodes.requests} == {1}


def test_loopback_endpoints_behind_a_tunnel_are_ignored():
    reply = [1, [b"127.0.0.1:7001"], [[0]]]
    assert parse_routing_table(reply, ["localhost:7001"]).endpoints == ["127.0.0.1:7001"]
    assert not parse_routing_table(reply, ["localhost:9000"]).endpoints


def test_unreachable_cluster_is_reported_without_retries(nodes):
    nodes.stop_servers()
    with pytest.raises(snapknn.UnavailableError, match=nodes.endpoints[1]):
        snapknn.Client(nodes.endpoints)


@pytest.mark.parametrize(
    ("endpoints", "options", "message"),
    [
        ("redis://127.0.0.1:7001", {}, "expected HOST:PORT"),
        (("127.0.0.1", 7001), {}, "expected HOST:PORT"),
        ("missing-cluster", {}, "or the directory of a local cluster"),
        (None, {"tls_ca_file": "missing.pem"}, "tls_ca_file is 'missing.pem', which is not a file"),
    ],
)
def test_invalid_connection_arguments_are_named(nodes, endpoints, options, message):
    with pytest.raises(snapknn.InvalidError, match=message):
        snapknn.Client(endpoints or nodes.endpoints[0], **options)


def test_argument_of_another_type_is_not_retried(nodes):
    with (
        snapknn.Client(nodes.endpoints, retry_timeout=1) as client,
        pytest.raises(snapknn.InvalidError, match="int32"),
    ):
        client.write_atomically(deleted_user_ids=[1], token=np.int32(7))


@pytest.mark.parametrize("value", [float("nan"), np.ma.masked, np.ma.array(7, mask=True)], ids=repr)
def test_missing_or_masked_scalar_is_not_sent(nodes, value):
    nodes.replies = [1]
    with snapknn.Client(nodes.endpoints) as client:
        for call in (
            lambda: client.delete_users(value),
            lambda: client.write_atomically(deleted_user_ids=[1], token=value),
            lambda: client.write_atomically(source=(value, 0, 1)),
            lambda: client.write_atomically(source=("events", 0, value)),
            lambda: client.get_offset(value),
            lambda: client.take_snapshot(value),
            lambda: client.set_snapshot_interval(value),
            lambda: client.get_item(value),
            lambda: client.get_neighbors(value),
            lambda: client.search_items(user_id=1, after=(value, 1)),
        ):
            with pytest.raises(snapknn.InvalidError, match=r"is missing|has masked values"):
                call()
    assert nodes.requests == []
