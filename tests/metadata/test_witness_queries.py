"""A member stops asking the witness query of a recovery that has lost its majority."""

import contextlib
import http.client
import signal
import time

import pytest

from tests.metadata.members import CLIENT_PORT, INTERNAL_HEADERS, REQUEST_ERRORS, kill_members, start_members
from tests.metadata.test_verification import load_members
from tests.support.client import wait_until

QUERY_HEADER = "Snapknn-Witness-Query"
QUERY_LIFETIME_S = 2.9  # With the default --election-timeout.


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
