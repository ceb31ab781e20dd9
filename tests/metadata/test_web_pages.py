"""Without TLS, no port of a member accepts a request that a browser can send."""

import contextlib
import http.client
import json
import ssl

import pytest

from tests.metadata.members import (
    CLIENT_PORT,
    PEER_PORT,
    REQUEST_ERRORS,
    SUPERVISOR_PORT,
    kill_members,
    wait_for_phase,
)

MISDIRECTED = 421
DELETE_ALL = json.dumps({"key": "AA==", "range_end": "AA=="})


def send_page_request(connection, method, path, headers):
    with contextlib.closing(connection):
        connection.request(method, path, DELETE_ALL, {"Content-Type": "text/plain"} | headers)
        return connection.getresponse().status


@pytest.mark.parametrize(
    "headers",
    [
        {"Origin": "https://page.example"},
        {"Host": "localhost"},
        {"Host": "page.example"},  # After DNS rebinding, the request has the page's own origin.
        {"Connection": "Upgrade", "Upgrade": "websocket"},
    ],
)
def test_ports_refuse_web_pages(start_member_cluster, headers):
    members = start_member_cluster()
    wait_for_phase(members)
    pairs = members[0].write_keys("key", 1)

    def get_status(port, method, path, connection_type=http.client.HTTPConnection):
        return send_page_request(connection_type(members[0].host, port, timeout=60), method, path, headers)

    assert get_status(CLIENT_PORT, "POST", "/v3/kv/deleterange") == MISDIRECTED
    assert get_status(SUPERVISOR_PORT, "GET", "/replicas/1/database") == MISDIRECTED
    assert get_status(SUPERVISOR_PORT, "POST", "/state") == 405
    with pytest.raises(REQUEST_ERRORS):
        get_status(PEER_PORT, "POST", "/raft")
    with pytest.raises(ssl.SSLCertVerificationError):
        get_status(PEER_PORT, "POST", "/raft", http.client.HTTPSConnection)
    assert members[0].read_all() == pairs

    kill_members(members)
    members[0].start()
    wait_for_phase(members[:1], "WAITING")
    assert get_status(CLIENT_PORT, "POST", "/witness-report") == MISDIRECTED
