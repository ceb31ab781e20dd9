"""Metadata members recover and rejoin whenever a majority is intact."""

import glob
import re
import secrets
import signal
import time

import pytest

from tests.fault.packet_delay import delay_packets
from tests.fault.testbed import ETCD_PEER_PORT, ETCD_PORT, SUPERVISOR_PORT
from tests.known_issues.namespaces import (
    add_router_rule,
    create_testbed,
    restart_host,
    run_in_namespaces,
    start_hosts,
    try_write,
)
from tests.metadata.members import copy_directory
from tests.support.client import Client, wait_until
from tests.support.cluster import REPOSITORY_DIRECTORY
from tests.support.write import Write

RECOVERY_TIMEOUT_S = 20  # A recovery or a rejoin takes a few seconds.


def get_phase(bed, member):
    return bed.request_json(member, SUPERVISOR_PORT, "GET", "/state").get("phase")


def check_writes_resume(bed, timeout_s=RECOVERY_TIMEOUT_S):
    wait_until(lambda: try_write(bed), "writes resume", timeout_s)


def check_member_rejoins(bed, member):
    restart_host(member)
    wait_until(lambda: get_phase(bed, member) == "SERVING", f"{member} rejoins", RECOVERY_TIMEOUT_S)


@run_in_namespaces
def test_two_members_recover_beside_one_that_cannot_connect(tmp_path):
    start_hosts(bed := create_testbed(tmp_path))
    add_router_rule(f"ip saddr {bed.members[2].address} tcp flags == syn reject with tcp reset")
    restart_host(bed.members[2])
    wait_until(lambda: get_phase(bed, bed.members[2]) and try_write(bed), "two members accept a write")
    restart_host(bed.members[1])
    check_writes_resume(bed)


@run_in_namespaces
def test_two_members_recover_if_the_leader_is_lost_during_a_rejoin(tmp_path):
    bed = create_testbed(tmp_path)
    for member in bed.members:
        member.flags.append("--snapshot-entry-count=20")
    start_hosts(bed)
    for _ in range(30):
        wait_until(lambda: try_write(bed), "a write is acknowledged")
    for member in bed.members:  # After this restart, the logs start at a snapshot.
        member.flags.pop()
        member.kill(signal.SIGTERM)
    learner = bed.members[0]
    for _ in range(4):  # A lease renewal between the snapshot and the loss hides the fault.
        start_hosts(bed)
        learner.kill(signal.SIGTERM)
        time.sleep(2)
        leader = bed.find_metadata_leader()
        pattern = f"{learner.data_directory}/replica-*/member/snap/*.snap"
        old_files = set(glob.glob(pattern))  # noqa: PTH207 (Path.glob fails if a directory disappears.)
        learner.start()
        deadline = time.monotonic() + 30
        while set(glob.glob(pattern)) <= old_files and time.monotonic() < deadline:  # noqa: PTH207
            time.sleep(0.001)
        leader.kill()
        time.sleep(2)
        check_writes_resume(bed)


@pytest.mark.slow
@run_in_namespaces
def test_two_members_recover_over_a_slow_link(tmp_path):
    start_hosts(bed := create_testbed(tmp_path))
    client, write = Client(bed.endpoints[0]), Write([1], [[1, 2]])
    while len(list(bed.members[0].data_directory.glob("replica-*/member/wal/*.wal"))) < 2:  # Each has 64 MB.
        client.execute_pipeline([write.build_command(secrets.token_hex(16)) for _ in range(2000)])
    for member in bed.members:
        member.set_send_rate("20mbit")
    bed.members[0].kill()  # It plans the recovery, and must download the longer log of the other member.
    wait_until(lambda: try_write(bed), "two members accept a write")
    bed.members[2].kill()
    bed.members[0].start()
    check_writes_resume(bed, 150)


@run_in_namespaces
def test_member_rejoins_behind_the_documented_firewall(tmp_path):
    bed = create_testbed(tmp_path)
    page = (REPOSITORY_DIRECTORY / "docs/manual/deployment.md").read_text()
    (port_users,) = re.findall(r"^\|[^|]*\b7379\b[^|]*\|[^|]*\| (.*) \|$", page, re.MULTILINE)
    if "member" not in port_users.lower():
        addresses = ", ".join(member.address for member in bed.members)
        add_router_rule(f"ip saddr {{ {addresses} }} tcp dport {ETCD_PORT} drop")
    start_hosts(bed)
    check_member_rejoins(bed, bed.members[2])


@run_in_namespaces
def test_member_rejoins_beside_one_that_cannot(tmp_path):
    start_hosts(bed := create_testbed(tmp_path, member_count=5))
    bed.members[4].kill(signal.SIGTERM)
    bed.network.close_port(bed.members[4].address, ETCD_PEER_PORT, "blocked")
    bed.members[4].start()
    time.sleep(5)
    for _ in range(3):
        check_member_rejoins(bed, bed.members[3])


@run_in_namespaces
def test_newest_metadata_is_accepted_after_a_rollback(tmp_path):
    start_hosts(bed := create_testbed(tmp_path, member_count=1))
    (member,), stopped_node = bed.members, bed.nodes[-1]
    stopped_node.kill(signal.SIGINT)
    member.kill(signal.SIGTERM)
    copy_directory(member.data_directory, tmp_path / "old")
    member.start()
    for _ in range(20):
        wait_until(lambda: try_write(bed), "a write is acknowledged")
    member.kill(signal.SIGTERM)
    member.detach_data_directory()
    copy_directory(tmp_path / "old", member.data_directory)
    member.start()
    time.sleep(4)
    stopped_node.start()
    time.sleep(8)
    member.kill(signal.SIGTERM)
    member.reattach_data_directory()
    member.start()
    time.sleep(5)  # A write can succeed before that node's first heartbeat.
    check_writes_resume(bed)


@run_in_namespaces
def test_leader_with_a_slow_link_transfers_its_leadership(tmp_path):
    start_hosts(bed := create_testbed(tmp_path))
    leader = bed.find_metadata_leader()
    follower = next(member for member in bed.members if member is not leader)

    def get_leader_id():
        return bed.request_json(follower, ETCD_PORT, "POST", "/v3/maintenance/status").get("leader")

    leader_id = wait_until(get_leader_id, "the follower knows the leader")
    with delay_packets([leader.address], 0.3):
        wait_until(lambda: get_leader_id() not in (None, leader_id), "another member leads", 60)
        check_writes_resume(bed, 60)


@run_in_namespaces
def test_leader_with_a_short_link_delay_transfers_its_leadership(tmp_path):
    start_hosts(bed := create_testbed(tmp_path))
    leader = bed.find_metadata_leader()
    with delay_packets([leader.address], 0.12):
        wait_until(lambda: bed.find_metadata_leader() is not leader, "another member leads", 60)
