"""The witness query of a recovery that has lost its majority does not stop the writes for good."""

import contextlib
import http.client
import http.server
import signal
import threading
import time

import pytest

from tests.metadata.members import (
    CLIENT_PORT,
    INTERNAL_HEADERS,
    REQUEST_ERRORS,
    create_hosts,
    kill_members,
    start_members,
    wait_for_phase,
)
from tests.metadata.test_existing_etcd import create_cluster, insert_item, run_node
from tests.metadata.test_verification import load_members
from tests.support.client import wait_until

QUERY_HEADER = "Snapknn-Witness-Query"
QUERY_LIFETIME_S = 2.9  # With the default --election-timeout.
RECOVERY_TIMEOUT_S = 20  # A recovery takes a few seconds.


def send_node_request(member):
    connection = http.client.HTTPConnection(member.host, CLIENT_PORT, timeout=60)
    connection.request("POST", "/v3/kv/range", "{}", INTERNAL_HEADERS)
    return connection


def read_query(connection):
    """Returns the response's witness query or None, and closes `connection`."""
    with contextlib.closing(connection):
        return connection.getresponse().getheader(QUERY_HEADER)


def wait_for_query(member):
    def try_read_query():
        with contextlib.suppress(*REQUEST_ERRORS):
            return read_query(send_node_request(member))

    return wait_until(try_read_query, f"{member.host} asks for witnesses")


@pytest.fixture
def waiting_members(start_member_cluster, tmp_path):
    """Two of three members, which wait for the witnesses of a stopped node. The planner is first."""
    members = sorted(start_member_cluster(), key=lambda member: f"{member.host}:")
    load_members(members, tmp_path)
    kill_members(members)
    start_members(members[1:])
    for member in members[1:]:
        wait_for_query(member)
    return members[1:]


@pytest.mark.parametrize("remaining_index", [0, 1])
def test_query_needs_a_waiting_majority(waiting_members, remaining_index):
    remaining_member, lost_member = waiting_members[remaining_index], waiting_members[1 - remaining_index]
    lost_member.kill()
    wait_until(lambda: read_query(send_node_request(remaining_member)) is None, "the query is suspended")
    lost_member.start()
    wait_for_query(remaining_member)


def test_query_expires_while_the_member_is_paused(waiting_members):
    lost_member, paused_member = waiting_members
    paused_member.send_signal(signal.SIGSTOP)
    lost_member.send_signal(signal.SIGSTOP)
    time.sleep(QUERY_LIFETIME_S + 1)
    connection = send_node_request(paused_member)
    paused_member.send_signal(signal.SIGCONT)
    assert read_query(connection) is None


@contextlib.contextmanager
def serve_query(host, query):
    """Answers with `query` on the client port of `host`. Yields an event that a witness's report sets."""
    has_report = threading.Event()

    class QueryHandler(http.server.BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"

        def do_POST(self):
            self.rfile.read(int(self.headers["Content-Length"]))
            if self.path == "/witness-report":
                has_report.set()
            response = f"HTTP/1.1 503 -\r\n{QUERY_HEADER}: {query}\r\nContent-Length: 0\r\n\r\n"
            self.wfile.write(response.encode())

    with http.server.ThreadingHTTPServer((host, CLIENT_PORT), QueryHandler) as server:
        threading.Thread(target=server.serve_forever).start()
        try:
            yield has_report
        finally:
            server.shutdown()


@pytest.mark.parametrize("running_member_count", [2, 3])
def test_writes_continue_after_a_delayed_witness_query(start_member_cluster, tmp_path, running_member_count):
    members = sorted(start_member_cluster(), key=lambda member: f"{member.host}:")
    wait_for_phase(members)
    host, delayed_host = create_hosts(2)
    create_cluster(tmp_path, host, members[0].host)
    # The node reaches only the first member, and later receives the query of the others from `delayed_host`.
    with run_node(tmp_path, host, f"{members[0].host}:{CLIENT_PORT},{delayed_host}"):
        insert_item(host, 1)
        kill_members(members)
        start_members(members[1:])
        query = wait_for_query(members[2])
        kill_members(members)
        members[1].replace_disk(None)
        start_members(members[:2])
        assert insert_item(host, 2) == 2
        start_members(members[2:running_member_count])
        wait_for_phase(members[:running_member_count])
        with serve_query(delayed_host, query) as has_report:
            members[0].send_signal(signal.SIGSTOP)
            wait_until(has_report.is_set, "the node answers the query")
            members[0].send_signal(signal.SIGCONT)
        assert insert_item(host, 3, RECOVERY_TIMEOUT_S) == 3
        # A request that has been fulfilled keeps no member out.
        members[2].kill()
        members[2].start()
        wait_for_phase(members)
