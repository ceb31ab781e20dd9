"""Metadata members that do not recover, although a majority is intact."""

import contextlib
import http.server
import signal
import threading

import redis

from tests.known_issues.expected_failure import check_promise_within, expect_failure
from tests.known_issues.namespaces import create_testbed, run_in_namespaces, start_hosts, try_write
from tests.metadata import conftest
from tests.metadata.members import CLIENT_PORT, create_hosts, kill_members, start_members, wait_for_phase
from tests.metadata.test_existing_etcd import insert_item, run_node
from tests.metadata.test_slow_rejoin import delay_rejoin, suspend_etcd
from tests.metadata.test_witness_queries import QUERY_HEADER, wait_for_query
from tests.support.client import Client, wait_until
from tests.support.write import Write

RECOVERY_TIMEOUT_S = 20  # A recovery takes a few seconds.

start_member_cluster = conftest.start_member_cluster


@expect_failure("restarted nodes are no witnesses for two restarted members", is_deterministic=True)
@run_in_namespaces
def test_cluster_restarts_without_one_member(tmp_path):
    start_hosts(bed := create_testbed(tmp_path))
    lost_member, *other_hosts = bed.hosts
    lost_member.kill()
    wait_until(lambda: try_write(bed), "two members accept a write")
    for host in other_hosts:
        host.kill()
    for host in other_hosts:
        host.start()
    check_promise_within(RECOVERY_TIMEOUT_S, lambda: try_write(bed), "writes resume")


@expect_failure("each quorum needs a promoted member until its retired voter is gone", is_deterministic=True)
def test_writes_continue_while_a_promoted_member_is_slow(tmp_path):
    with delay_rejoin(tmp_path, "/v3/lease/leases") as members, suspend_etcd(members[2]):
        check_promise_within(10, lambda: members[0].try_write("key", "value"), "two members accept a write")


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


def try_insert(host):
    with contextlib.suppress(redis.RedisError), contextlib.closing(Client(f"{host}:7001")) as client:
        client.send_write(Write(item_ids=[3], item_vectors=[[1.0]]))
        return True
    return False


@expect_failure("the serving members never learn of a witness's higher term", is_deterministic=False)
def test_writes_continue_after_a_delayed_witness_query(start_member_cluster, tmp_path):
    members = sorted(start_member_cluster(), key=lambda member: f"{member.host}:")
    wait_for_phase(members)
    host, delayed_host = create_hosts(2)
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
        with serve_query(delayed_host, query) as has_report:
            members[0].send_signal(signal.SIGSTOP)
            wait_until(has_report.is_set, "the node answers the query")
            members[0].send_signal(signal.SIGCONT)
        check_promise_within(RECOVERY_TIMEOUT_S, lambda: try_insert(host), "writes resume")
