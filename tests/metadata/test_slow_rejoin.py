"""A member that becomes slow just after its promotion."""

import contextlib
import http.server
import json
import threading
import time

import psutil
import pytest

from tests.metadata.members import (
    CLIENT_PORT,
    REQUEST_ERRORS,
    SUPERVISOR_PORT,
    create_hosts,
    create_supervised_member,
    get_state,
    kill_members,
    send_request,
    wait_for_phase,
)
from tests.metadata.test_existing_etcd import insert_item, run_node
from tests.support.client import wait_until

ELECTION_TIMEOUT_S = 1
STALL_TIMEOUT_S = 25 * ELECTION_TIMEOUT_S


class ClientPortProxy(http.server.ThreadingHTTPServer):
    """Refuses `blocked_path` once the etcd at `listen_host` has a voter other than `known_ids`."""

    def __init__(self, advertised_host, listen_host):
        super().__init__((advertised_host, CLIENT_PORT), ProxyHandler)
        self.listen_host = listen_host
        self.blocked_path = None
        self.known_ids = set()
        self.has_blocked = False
        self.has_promoted = False

    def list_voter_ids(self):
        members = self.forward_request("/v3/cluster/member/list", {})["members"]
        return {member["ID"] for member in members if not member.get("isLearner")}

    def forward_request(self, path, request):
        if path == self.blocked_path and self.list_voter_ids() - self.known_ids:
            self.has_blocked = True
            raise ConnectionRefusedError(path)
        response = send_request(self.listen_host, CLIENT_PORT, path, request, 30)
        if self.blocked_path and path == "/v3/cluster/member/promote":
            self.has_promoted = True
        return response


class SupervisorPortProxy(http.server.ThreadingHTTPServer):
    """Reports the member at `listen_host` as starting while `is_starting` returns true."""

    def __init__(self, advertised_host, listen_host, is_starting):
        super().__init__((advertised_host, SUPERVISOR_PORT), ProxyHandler)
        self.listen_host = listen_host
        self.is_starting = is_starting

    def forward_request(self, path, request):
        state = send_request(self.listen_host, SUPERVISOR_PORT, path, request, 30)
        return state | {"phase": "STARTING"} if self.is_starting() else state


class ProxyHandler(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def do_GET(self):
        if self.path == "/state":
            self.answer_request(None)
        else:
            self.send_error(404)

    def do_POST(self):
        self.answer_request(json.loads(self.rfile.read(int(self.headers["Content-Length"]))))

    def answer_request(self, request):
        try:
            status, body = 200, json.dumps(self.server.forward_request(self.path, request)).encode()
        except REQUEST_ERRORS as error:
            status, body = 503, str(error).encode()
        with contextlib.suppress(OSError):
            self.wfile.write(b"HTTP/1.1 %d -\r\nContent-Length: %d\r\n\r\n%b" % (status, len(body), body))


@contextlib.contextmanager
def run_proxy(proxy):
    with proxy:
        threading.Thread(target=proxy.serve_forever).start()
        try:
            yield proxy
        finally:
            proxy.shutdown()


@contextlib.contextmanager
def delay_rejoin(directory, blocked_path, member_count=5, has_starting_member=False):
    """Yields the running members, once the third is promoted and cannot call `blocked_path`.

    A fifth member is down, so that each quorum needs the promoted one until its retired voter is removed.
    With `has_starting_member`, the same holds for three members: the second appears to be starting until the
    promotion, so the third must keep its retired voter until then.
    Afterwards the rejoin must finish without the restart of any etcd.
    """
    hosts = create_hosts(2 * member_count)
    members, proxies = [], []

    def awaits_promotion():
        return proxies[0].blocked_path and not any(
            proxy.has_promoted or proxy.has_blocked for proxy in proxies
        )

    with contextlib.ExitStack() as stack:
        for host, listen_host in zip(hosts[:member_count], hosts[member_count:], strict=True):
            proxies.append(stack.enter_context(run_proxy(ClientPortProxy(host, listen_host))))
            member = create_supervised_member(directory, host, hosts[:member_count])
            member.command.remove(f"--listen={host}:{CLIENT_PORT}")
            member.command[2:2] = [
                *(f"--listen={listen_host}:{CLIENT_PORT}", f"--advertise-host={host}"),
                f"--election-timeout={ELECTION_TIMEOUT_S}s",
            ]
            if has_starting_member and host == hosts[1]:
                stack.enter_context(run_proxy(SupervisorPortProxy(host, listen_host, awaits_promotion)))
                index = member.command.index(f"--supervisor-listen={host}:{SUPERVISOR_PORT}")
                member.command[index] = f"--supervisor-listen={listen_host}:{SUPERVISOR_PORT}"
            members.append(member)
            member.start()
            stack.callback(member.replace_disk, None)
            stack.callback(member.kill)
        wait_for_phase(members)
        known_ids = {get_state(member.host)["session_id"] for member in members}
        kill_members([members[2], *members[4:]])
        del members[4:]
        for member in members[:2] + members[3:]:
            member.write_keys("key", 1)
        for proxy in proxies:
            proxy.known_ids, proxy.blocked_path = known_ids, blocked_path
        members[2].start()
        wait_until(lambda: any(proxy.has_blocked for proxy in proxies), "the learner is promoted")
        has_retired_voter = member_count > 3 or has_starting_member
        blocking_proxy = next(proxy for proxy in proxies if proxy.has_blocked)
        assert len(blocking_proxy.list_voter_ids()) == member_count + has_retired_voter
        session_ids = [get_state(member.host)["session_id"] for member in members]
        yield members
        for proxy in proxies:
            proxy.blocked_path = None
        wait_for_phase(members)
        assert [get_state(member.host)["session_id"] for member in members] == session_ids


@contextlib.contextmanager
def suspend_etcd(member):
    (etcd,) = psutil.Process(member.process.pid).children()
    etcd.suspend()
    try:
        yield
    finally:
        with contextlib.suppress(psutil.NoSuchProcess):
            etcd.resume()


def test_two_of_three_members_write_while_a_promoted_member_is_slow(tmp_path):
    with delay_rejoin(tmp_path, "/v3/lease/leases", 3) as members, suspend_etcd(members[2]):
        wait_until(lambda: members[0].try_write("key", "value"), "two members accept a write", 10)


@pytest.mark.parametrize("member_count", [3, 5])
def test_promoted_member_outlasts_its_stall_timeout(tmp_path, member_count):
    with delay_rejoin(
        tmp_path, "/v3/cluster/member/remove", member_count, has_starting_member=member_count == 3
    ):
        time.sleep(STALL_TIMEOUT_S + 3)


@pytest.mark.parametrize("member_count", [3, 5])
def test_members_wait_for_a_voter_that_has_not_confirmed_its_promotion(tmp_path, member_count):
    with (
        delay_rejoin(
            tmp_path, "/v3/lease/leases", member_count, has_starting_member=member_count == 3
        ) as members,
        suspend_etcd(members[2]),
    ):
        wait_for_phase(members[:1], "STALLED")
        time.sleep(6 * ELECTION_TIMEOUT_S)


def test_majority_recovers_from_a_hung_etcd_and_an_extra_voter(start_member_cluster, tmp_path):
    members = start_member_cluster(5)
    wait_for_phase(members)
    (host,) = create_hosts(1)
    with run_node(tmp_path, host, f":{CLIENT_PORT},".join(member.host for member in members)):
        insert_item(host, 1)
        members[0].call_etcd("cluster/member/add", {"peerURLs": ["unix://retired:0"]}, 60)
        with suspend_etcd(members[3]):
            members[4].kill()
            members[0].write_keys("key", 1)
            assert insert_item(host, 2) == 2
