"""Nodes and members that are given a stale address of a member, or lack one."""

import contextlib
import http.server
import json
import threading

import pytest

from tests.metadata.members import (
    CLIENT_PORT,
    SUPERVISOR_PORT,
    create_hosts,
    create_supervised_member,
    get_state,
    kill_members,
    start_members,
    wait_for_phase,
)
from tests.metadata.test_existing_etcd import insert_item, run_node
from tests.metadata.test_verification import load_members
from tests.support.client import Client, call_with_retries, wait_until
from tests.support.cluster import run_snapknn


def wait_for_status_error(host, text):
    command = ["status", f"--endpoint={host}:7001", "--retry-timeout=0"]
    wait_until(lambda: text in run_snapknn(*command, check=False).stderr, f"the node reports '{text}'")


def test_node_neither_witnesses_nor_follows_another_cluster(start_member_cluster, tmp_path):
    others = sorted(start_member_cluster(), key=lambda member: f"{member.host}:")
    load_members(others, tmp_path)
    kill_members(others)
    start_members(others)  # Their term is now above that of the node's own member.
    wait_for_phase(others)
    kill_members(others)
    (member,) = start_member_cluster(1)
    (host,) = create_hosts(1)
    with run_node(tmp_path, host, member.host):  # One address of two is no majority for a new node.
        insert_item(host, 1)
    with run_node(tmp_path, host, f"{member.host}:{CLIENT_PORT},{others[0].host}"):
        insert_item(host, 1)
        start_members(others[:2])
        wait_until(lambda: "too few" in get_state(others[0].host)["obstacle"], "the others need witnesses")
        member.kill()
        wait_for_status_error(host, "too few of the node processes")
        assert get_state(others[0].host)["phase"] == "WAITING"

        others[2].start()
        wait_for_status_error(host, "belongs to another cluster")
        member.start()
        assert insert_item(host, 2) == 2


def join_addresses(hosts):
    return f":{CLIENT_PORT},".join(hosts)


@pytest.mark.parametrize("has_other_cluster", [True, False])
def test_majority_of_the_addresses_decides_the_cluster_of_a_node(
    start_member_cluster, tmp_path, has_other_cluster
):
    """The node's own members are down at first, so only the stale address answers."""
    members, (other_member,) = start_member_cluster(), start_member_cluster(1)
    host, other_host = create_hosts(2)
    if has_other_cluster:
        with run_node(tmp_path, other_host, other_member.host):
            insert_item(other_host, 100)
    other_pairs = other_member.read_all()
    addresses = join_addresses([other_member.host, members[1].host, members[2].host])
    for item_count in (1, 2):  # The second time, the node's directory names its cluster.
        kill_members(members)
        with run_node(tmp_path, host, addresses):
            wait_for_status_error(host, "but 2 members must")
            start_members(members)
            assert insert_item(host, item_count) == item_count
    assert other_member.read_all() == other_pairs


def test_empty_member_joins_only_the_cluster_of_a_majority(start_member_cluster, tmp_path):
    """A mock stands for another cluster's supervisor that has the same address and the same --members."""
    (other_member,) = start_member_cluster(1)
    wait_for_phase([other_member])
    hosts = create_hosts(3)
    addresses = [f"{host}:{SUPERVISOR_PORT}" for host in hosts]
    state = get_state(other_member.host) | {"address": addresses[1], "members": sorted(addresses)}
    body = json.dumps(state).encode()

    class Handler(http.server.BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"

        def do_GET(self):
            self.send_response_only(200)
            self.send_header("Content-Length", str(len(body)))
            self.end_headers()
            self.wfile.write(body)

    member = create_supervised_member(tmp_path, hosts[0], hosts)
    with http.server.ThreadingHTTPServer((hosts[1], SUPERVISOR_PORT), Handler) as server:
        threading.Thread(target=server.serve_forever).start()
        try:
            member.start()
            wait_until(
                lambda: (
                    "no majority of --members" in get_state(member.host)["obstacle"]
                    or any(member.data_directory.glob("cluster-*"))
                ),
                "the member has polled the other cluster",
            )
        finally:
            member.kill()
            server.shutdown()
    assert not any(member.data_directory.glob("cluster-*"))
    assert len(other_member.call_etcd("cluster/member/list", {})["members"]) == 1


def test_witness_need_not_reach_the_first_member(start_member_cluster, tmp_path):
    members = sorted(start_member_cluster(5), key=lambda member: f"{member.host}:")
    wait_for_phase(members)
    host, unreachable_host = create_hosts(2)
    metadata_hosts = [unreachable_host, *(member.host for member in members[1:])]
    with run_node(tmp_path, host, join_addresses(metadata_hosts)):
        insert_item(host, 1)
        kill_members(members)
        start_members(members[:4])
        wait_for_phase(members[:4])
        assert insert_item(host, 2) == 2


def test_status_reports_members_that_the_node_does_not_know(start_member_cluster, tmp_path):
    members = start_member_cluster()
    wait_for_phase(members)
    (host,) = create_hosts(1)
    with run_node(tmp_path, host, members[0].host), contextlib.closing(Client(f"{host}:7001")) as client:
        expected = "the metadata has 3 members, but --metadata of this node lists only 1"
        wait_until(lambda: expected in call_with_retries(client.get_status)["problems"], "the status says so")
