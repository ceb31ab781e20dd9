"""Waits, failover, forks and the meaning of errors, against the scripted nodes of test_retries.py."""

import multiprocessing
import socket
import subprocess
import sys
import threading
import time
import types

import numpy as np
import pytest
from test_retries import DISCONNECT, ScriptedNodes, encode_reply

import snapknn
from snapknn.connections import ConnectionPool, TransientError

RECORD = ["snapshot", 3, *[word for name in snapknn.SnapshotRecord.__annotations__ for word in (name, 3)]]
LOOKUP = [5, ["\1", ""], 0]


class Nodes(ScriptedNodes):
    """`handlers` maps a command's name to a function of the node's index and the command."""

    def __init__(self):
        self.handlers = {}
        self.is_stopping = threading.Event()
        self.connection_count = 0
        super().__init__()

    def _answer_command(self, node_index, command):
        self.connection_count += command[0] == b"INFO"
        return self.handlers.get(command[0], super()._answer_command)(node_index, command)

    def block(self, *_):
        self.is_stopping.wait(30)
        return DISCONNECT


@pytest.fixture
def nodes():
    nodes = Nodes()
    yield nodes
    nodes.is_stopping.set()
    nodes.stop_servers()


@pytest.mark.parametrize("refusal", ["INVALID too large", "NOPERM role"])
def test_refused_retry_does_not_hide_an_attempt_in_doubt(nodes, refusal):
    nodes.replies = [DISCONNECT, Exception(refusal)]
    with pytest.raises(snapknn.UnknownOutcomeError):
        snapknn.Client(nodes.endpoints).expire_items([1])


def test_refused_batch_is_invalid_only_if_no_other_was_applied(nodes):
    client = snapknn.Client(nodes.endpoints)
    nodes.replies = [Exception("INVALID bad")]
    with pytest.raises(snapknn.InvalidError):
        client.upsert_users(range(500), [[1]] * 500)
    for nodes.replies in ([1, Exception("INVALID bad")], [Exception("INVALID bad"), 1]):
        with pytest.raises(snapknn.UnknownOutcomeError, match="bad"):
            client.upsert_users(range(500), [[1]] * 500)


@pytest.mark.parametrize("time_value", [1_900_000_000, 1_900_000_000_000_000])
def test_time_in_another_unit_is_refused_before_the_first_batch(nodes, time_value):
    status = '{"dimension": 1, "metric": "l2", "paced_item_count": 100, "snapshot_interval_ms": 1000}'
    nodes.handlers[b"KNN.STATUS"], nodes.replies = lambda *_: status, [1]
    times = np.full(500, 1_900_000_000_000)
    times[[0, 1, 450]] = snapknn.NEVER, 2**63 - 1, time_value
    with pytest.raises(snapknn.InvalidError, match=rf"expire_times\[450\] is {time_value}"):
        snapknn.Client(nodes.endpoints).upsert_items(range(500), [[1]] * 500, times)
    assert nodes.requests == []


def test_snapshot_request_leaves_a_silent_node(nodes):
    answers = [nodes.block, lambda: RECORD]
    nodes.handlers[b"KNN.SNAPSHOT"] = lambda *_: (answers.pop(0) if len(answers) > 1 else answers[0])()
    assert snapknn.Client(nodes.endpoints, request_timeout=1).take_snapshot(timeout=20).snapshot == 3


def test_slow_snapshot_takes_one_cutoff(nodes):
    unpublished = Exception("TRYAGAIN snapshot 3 is not published; the newest snapshot is 2")
    replies, commands = [unpublished, unpublished, DISCONNECT, RECORD], []
    for name in (b"KNN.SNAPSHOT", b"KNN.INFO"):
        nodes.handlers[name] = lambda _, command: commands.append(command) or replies.pop(0)
    assert snapknn.Client(nodes.endpoints).take_snapshot().snapshot == 3
    assert commands[1:] == [[b"KNN.INFO", b"SNAPSHOT", b"3"]] * 3


@pytest.mark.parametrize("is_silent", [False, True])
def test_wait_ends_at_its_timeout_in_an_outage(nodes, is_silent):
    nodes.handlers[b"KNN.INFO"] = (
        nodes.block if is_silent else lambda *_: Exception("TRYAGAIN no coordinator")
    )
    start_time = time.monotonic()
    with pytest.raises(snapknn.UnavailableError):
        snapknn.Client(nodes.endpoints, retry_timeout=30).wait_until_visible(1, timeout=0.1)
    assert time.monotonic() - start_time < 29  # Both other timeouts are 30 s.


def test_computed_timeouts_share_a_connection(nodes):
    nodes.handlers[b"KNN.SNAPSHOT"] = lambda *_: RECORD
    client = snapknn.Client(nodes.endpoints[0], use_routing=False, lookup_timeout=30)
    for index in range(10):
        client.take_snapshot(timeout=20 + index)
    assert nodes.connection_count == 1


def test_retry_behind_a_load_balancer_uses_a_new_connection(nodes):
    cut_off_threads = set()  # The server has one thread per connection.
    nodes.handlers[b"PING"] = lambda *_: cut_off_threads.add(threading.current_thread()) or "PONG"
    nodes.handlers[b"KNN.WRITE"] = lambda *_: (
        Exception("BUSY cut off") if threading.current_thread() in cut_off_threads else 7
    )
    options = {"use_routing": False, "lookup_timeout": 30, "retry_timeout": 10}
    assert snapknn.Client(nodes.endpoints[0], **options).expire_items([1]) == 7


def test_timeout_behind_a_load_balancer_keeps_the_other_connections(nodes):
    pool = ConnectionPool(None, use_tls=False, tls_ca_file=None, cluster_id=None)
    for _ in range(2):
        pool.send_command(nodes.endpoints[0], ["PING"], 30, reconnects=True)
    nodes.handlers[b"KNN.STATUS"] = nodes.block
    with pytest.raises(TransientError):
        pool.send_command(nodes.endpoints[0], ["KNN.STATUS"], 0.1)
    pool.send_command(nodes.endpoints[0], ["PING"], 30)
    assert nodes.connection_count == 2


def test_seed_is_used_if_the_discovered_nodes_are_silent(nodes):
    listeners = [socket.create_server(("127.0.0.1", 0)) for _ in range(200)]
    endpoints = [f"127.0.0.1:{listener.getsockname()[1]}" for listener in listeners]
    # The table is used only if it has the seed's port, here on an address without a listener.
    endpoints.append(nodes.endpoints[0].replace("127.0.0.1", "127.0.0.2"))
    nodes.handlers[b"KNN.NODES"], nodes.replies = lambda *_: [1, endpoints, []], [7]
    assert snapknn.Client(nodes.endpoints[0], request_timeout=1, retry_timeout=30).expire_items([1]) == 7
    for listener in listeners:
        listener.close()


@pytest.fixture
def fork_before_calls(monkeypatch):
    """Returns a function that makes each call of a socket method in this thread fork an idle worker."""
    context, workers, thread = multiprocessing.get_context("fork"), [], threading.current_thread()
    start_barrier = context.Barrier(2)

    def run_worker():
        start_barrier.wait()
        time.sleep(600)

    def patch_method(method_name):
        method = getattr(socket.socket, method_name)

        def fork_and_call(*arguments):
            if threading.current_thread() is thread:
                workers.append(context.Process(target=run_worker))
                workers[-1].start()
                start_barrier.wait(60)
            return method(*arguments)

        monkeypatch.setattr(socket.socket, method_name, fork_and_call)

    yield patch_method
    for worker in workers:
        worker.kill()
        worker.join()


@pytest.mark.filterwarnings("ignore:This process .* is multi-threaded")
@pytest.mark.parametrize("forking_method_name", [None, "connect", "sendall"])
def test_abandoned_request_is_not_delivered_later(fork_before_calls, forking_method_name):
    """The node reads nothing until the client has given up, as during a partition."""
    if forking_method_name is not None:
        fork_before_calls(forking_method_name)
    with socket.create_server(("127.0.0.1", 0)) as listener:
        listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
        connections = []

        def answer_info():
            connections.append(connection := listener.accept()[0])
            with connection.makefile("rb") as commands:
                name = b""
                while name != b"INFO\r\n":
                    name = [commands.readline() for _ in range(2 * int(commands.readline()[1:]))][1]
                    connection.sendall(encode_reply("server_name:snapknn\r\ncluster_id:a\r\n"))

        threading.Thread(target=answer_info).start()
        with pytest.raises(TransientError):
            endpoint = f"127.0.0.1:{listener.getsockname()[1]}"
            ConnectionPool(None, False, None, None).send_command(endpoint, ["KNN.WRITE", bytes(100_000)], 3)
        with connections[0] as connection, pytest.raises(ConnectionResetError):
            while connection.recv(1 << 20):
                pass


@pytest.mark.filterwarnings("ignore:This process .* is multi-threaded")
def test_worker_that_is_forked_during_a_first_write_can_write(nodes):
    nodes.replies, is_blocked = [1], threading.Event()

    def block_once(*_):
        del nodes.handlers[b"KNN.STATUS"]
        is_blocked.set()
        return nodes.block()

    nodes.handlers[b"KNN.STATUS"] = block_once
    client = snapknn.Client(nodes.endpoints)
    (thread := threading.Thread(target=client.expire_items, args=([1],))).start()
    is_blocked.wait()
    (worker := multiprocessing.get_context("fork").Process(target=client.expire_items, args=([2],))).start()
    worker.join(25)
    exit_code = worker.exitcode
    worker.kill()
    nodes.is_stopping.set()
    thread.join()
    assert exit_code == 0


def test_thread_that_outlives_the_main_thread_can_use_a_client(nodes):
    nodes.handlers[b"KNN.CHANGES"], nodes.replies = lambda *_: [3, ""], [7]
    program = f"""
import sys, threading
sys.path = {sys.path}
import concurrent.futures.thread, snapknn
def write_rows():
    threading.main_thread().join()
    client = snapknn.Client({nodes.endpoints})
    print(client.upsert_users(range(500), [[1]] * 500), client.get_changes(3, [0, 1]).snapshot)
threading.Thread(target=write_rows).start()
"""
    assert subprocess.check_output([sys.executable, "-c", program], text=True) == "7 3\n"


def test_first_connection_to_a_load_balancer_is_repeated(nodes):
    replies = [DISCONNECT, DISCONNECT, "PONG"]
    nodes.handlers[b"PING"], nodes.replies = lambda *_: replies.pop(0), [7]
    assert snapknn.Client(nodes.endpoints[0], use_routing=False).expire_items([1]) == 7


@pytest.mark.parametrize("clock_name", ["monotonic", "time"])
def test_write_in_doubt_is_not_resent_after_a_suspension(nodes, monkeypatch, clock_name):
    """The monotonic clock stops while a machine is suspended, and the wall clock may be set back."""
    clocks = types.SimpleNamespace(monotonic=time.monotonic, time=time.time)
    clocks.sleep = lambda _: setattr(clocks, clock_name, lambda: getattr(time, clock_name)() + 720)
    monkeypatch.setattr("snapknn.dispatcher.time", clocks)
    nodes.replies = [DISCONNECT, Exception("BUSY full"), 7]
    with pytest.raises(snapknn.UnknownOutcomeError, match="token"):
        snapknn.Client(nodes.endpoints).expire_items([1])
    assert len(nodes.requests) == 2


def test_write_in_doubt_is_not_completed_after_a_suspension_before_its_first_byte(nodes, monkeypatch):
    clocks = types.SimpleNamespace(monotonic=time.monotonic, time=time.time, sleep=time.sleep)
    monkeypatch.setattr("snapknn.dispatcher.time", clocks)
    send_bytes = socket.socket.sendall
    retry_chunks = []

    def suspend_and_send(connection, chunk):
        if retry_chunks or (nodes.requests and b"KNN.WRITE" in chunk):
            clocks.time = lambda: time.time() + 720
            retry_chunks.append((connection, chunk))
        send_bytes(connection, chunk)

    monkeypatch.setattr(socket.socket, "sendall", suspend_and_send)
    nodes.replies = [DISCONNECT, 7]
    with pytest.raises(snapknn.UnknownOutcomeError, match="token"):
        snapknn.Client(nodes.endpoints).expire_items([1])
    assert b"".join(chunk for sender, chunk in retry_chunks if sender is retry_chunks[0][0]).endswith(b"\r")


def test_open_client_prints_nothing_when_the_interpreter_exits(nodes):
    program = f"import sys; sys.path = {sys.path}; import snapknn; sys.c = snapknn.Client({nodes.endpoints})"
    assert subprocess.check_output([sys.executable, "-c", program], stderr=subprocess.STDOUT) == b""


def test_retries_for_an_unpublished_snapshot_share_one_connection(nodes):
    replies = [Exception("BUSY full"), *[Exception("TRYAGAIN snapshot 4 is not published")] * 4, [4, ""]]
    nodes.handlers[b"KNN.CHANGES"] = lambda *_: replies.pop(0)
    assert snapknn.Client(nodes.endpoints[0], use_routing=False).get_changes(4, [0]).snapshot == 4
    assert nodes.connection_count == 2  # Only BUSY replaces the connection.


def test_follower_reads_an_iterator_of_shards_for_every_snapshot(nodes):
    nodes.handlers |= {b"KNN.INFO": lambda *_: RECORD, b"KNN.CHANGES": lambda *_: [1, "\7" + "\0" * 7]}
    nodes.replies = [LOOKUP]
    changes = snapknn.Client(nodes.endpoints).follow_changes(0, iter([0]))
    assert [list(next(changes).user_ids) for _ in range(2)] == [[7], [7]]


@pytest.mark.parametrize(("refusal_count", "connection_count"), [(3, 1), (4, 2)])
def test_retry_keeps_its_position_in_the_admission_queue(nodes, refusal_count, connection_count):
    nodes.replies = [*[Exception("BUSY the node buffers 9 bytes of requests")] * refusal_count, 7]
    assert snapknn.Client(nodes.endpoints[0], use_routing=False, lookup_timeout=30).expire_items([1]) == 7
    assert nodes.connection_count == connection_count
