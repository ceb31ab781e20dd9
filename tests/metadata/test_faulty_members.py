"""A member that runs but cannot do its part does no more harm than one that is down."""

import contextlib
import http.server
import json
import shutil
import threading

import pytest

from tests.metadata.members import (
    CLIENT_PORT,
    SUPERVISOR_PORT,
    create_etcd_script,
    create_hosts,
    get_state,
    kill_members,
    start_members,
    wait_for_phase,
)
from tests.metadata.test_existing_etcd import insert_item, run_node
from tests.metadata.test_verification import ITEM_COUNT, load_members
from tests.support.client import wait_until

VERSION_SCRIPT = '[ "$1" = --version ] && echo "etcd Version: 3.5.6" ||'


@contextlib.contextmanager
def serve_state(host, state):
    """Stands in for a supervisor that can be polled, but never learns anything."""

    class StateHandler(http.server.BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"

        def do_GET(self):
            body = json.dumps(state).encode()
            self.wfile.write(b"HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n%b" % (len(body), body))

    with http.server.ThreadingHTTPServer((host, SUPERVISOR_PORT), StateHandler) as server:
        threading.Thread(target=server.serve_forever).start()
        try:
            yield
        finally:
            server.shutdown()


def test_member_that_cannot_poll_does_not_block_a_recovery(start_member_cluster, tmp_path):
    members = start_member_cluster()
    wait_for_phase(members)
    (host,) = create_hosts(1)
    state = get_state(members[2].host)
    state = {name: state[name] for name in ("version", "address", "members", "cluster_id")}
    with run_node(tmp_path, host, f":{CLIENT_PORT},".join(member.host for member in members)):
        insert_item(host, 1)
        members[2].kill()
        with serve_state(members[2].host, state | {"phase": "WAITING", "session_id": "1"}):
            members[1].kill()
            members[1].start()
            wait_for_phase(members[1:2])
            assert insert_item(host, 2) == 2


@pytest.mark.parametrize("versions", [{"version": 2, "min_version": 0}, {"version": 99, "min_version": 98}])
def test_member_refuses_a_member_without_a_common_protocol(start_member_cluster, versions):
    members = start_member_cluster()
    wait_for_phase(members)
    state = get_state(members[2].host)
    kill_members(members)
    with serve_state(members[2].host, state | versions):
        members[0].start()
        wait_until(
            lambda: "not a supervisor of protocol version 3" in members[0].log_file.read_text(),
            "the member names the protocol version",
        )
        assert get_state(members[0].host)["phase"] == "WAITING"


def test_failing_learner_yields_its_slot(start_member_cluster, tmp_path):
    members = start_member_cluster(5)
    wait_for_phase(members)
    members[4].kill()
    # The first sessions fail at once, so the one that hangs has a timeout of minutes.
    script = f"{VERSION_SCRIPT} {{ test -e {tmp_path}/hang && exec sleep 600; }}"
    members[4].start(create_etcd_script(tmp_path, script))
    wait_until(lambda: members[4].log_file.read_text().count("etcd has exited") >= 6, "six sessions fail")
    (tmp_path / "hang").touch()
    wait_for_phase(members[4:], "STARTING")
    members[3].kill()
    members[3].start()
    wait_for_phase(members[3:4])


def test_member_whose_learners_keep_failing_adds_them_ever_less_often(start_member_cluster, tmp_path):
    members = start_member_cluster()
    wait_for_phase(members)
    members[2].kill()
    script = f'{VERSION_SCRIPT} {{ test -e {tmp_path}/repaired && exec {shutil.which("etcd")} "$@"; }}'
    members[2].start(create_etcd_script(tmp_path, script))
    wait_until(
        lambda: "the next attempt is delayed" in members[2].log_file.read_text(), "the member backs off"
    )
    (tmp_path / "repaired").touch()
    wait_for_phase(members)


def test_revoked_learner_never_replaces_a_voter(start_member_cluster, tmp_path):
    """Another member may have sent a request to remove that learner, which can arrive at any later time."""
    members = start_member_cluster()
    wait_for_phase(members)
    members[2].kill()
    script = (
        f"{VERSION_SCRIPT} {{ until test -e {tmp_path}/resume; do sleep 0.1; done; "
        f'exec {shutil.which("etcd")} "$@"; }}'
    )
    members[2].start(create_etcd_script(tmp_path, script))

    def list_etcd_members():
        members[0].read_all()
        return members[0].call_etcd("cluster/member/list", {}, 30)["members"]

    wait_for_phase(members[2:], "STARTING")
    (learner_id,) = [member["ID"] for member in list_etcd_members() if member.get("isLearner")]
    members[0].call_etcd("lease/grant", {"ID": str(int(learner_id) >> 1), "TTL": "3600"}, 30)
    (tmp_path / "resume").touch()
    wait_for_phase(members)
    voter_ids = {member["ID"] for member in list_etcd_members() if not member.get("isLearner")}
    assert len(voter_ids - {learner_id}) == 3


def test_empty_member_ends_the_wait_after_all_processes_restart(start_member_cluster, tmp_path):
    members = start_member_cluster()
    wait_for_phase(members)
    members[2].kill()
    arguments = load_members(members, tmp_path)
    kill_members(members)
    start_members(members[:2])
    with run_node(*arguments):
        wait_until(
            lambda: "with an empty data directory" in get_state(members[0].host)["obstacle"],
            "the obstacle names the remedy",
        )
        members[2].replace_disk(None)
        members[2].start()
        assert insert_item(arguments[1], ITEM_COUNT) == ITEM_COUNT + 1
