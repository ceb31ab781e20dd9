"""Nodes whose --metadata has a stale address, or lacks one."""

import contextlib

from tests.metadata.members import (
    CLIENT_PORT,
    create_hosts,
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


def test_witness_need_not_reach_the_first_member(start_member_cluster, tmp_path):
    members = sorted(start_member_cluster(5), key=lambda member: f"{member.host}:")
    wait_for_phase(members)
    host, unreachable_host = create_hosts(2)
    metadata_hosts = [unreachable_host, *(member.host for member in members[1:])]
    with run_node(tmp_path, host, f":{CLIENT_PORT},".join(metadata_hosts)):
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
