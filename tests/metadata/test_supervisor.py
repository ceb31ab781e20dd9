"""An old or empty disk must not erase acknowledged metadata. docs/internals/metadata.md has the protocol."""

import http.client
import os
import re
import shutil
import signal
import time

import pytest

from tests.metadata.members import (
    CLIENT_PORT,
    create_etcd_script,
    create_hosts,
    create_supervised_member,
    encode_text,
    kill_members,
    send_request,
    start_members,
    wait_for_phase,
)
from tests.metadata.test_existing_etcd import insert_item, run_node
from tests.support.client import wait_until
from tests.support.cluster import list_group_members


def write_behind_stale_majority(members, disk, tmp_path):
    """Returns writes that afterwards only the first member holds. All members are left stopped."""
    first, second, third = members
    first.write_keys("early", 5)
    third.read_all()
    second.read_all()
    old_disk = second.copy_disk(tmp_path / "old") if disk == "old" else None
    third.kill()
    pairs = first.write_keys("late", 100)
    kill_members([first, second])
    second.replace_disk(old_disk)
    return pairs


def test_plain_etcd_loses_the_writes(start_member_cluster, tmp_path):
    members = start_member_cluster(is_supervised=False)
    pairs = write_behind_stale_majority(members, "old", tmp_path)
    start_members(members[1:])
    assert pairs.keys().isdisjoint(members[2].read_all())


@pytest.mark.parametrize("disk", ["old", "empty"])
def test_stale_majority_waits_and_loses_nothing(start_member_cluster, tmp_path, disk):
    members = start_member_cluster()[::-1]  # The member that writes the recovery plan is a stale one.
    wait_for_phase(members)  # Until then, files are renamed, which fails the copy of a disk.
    pairs = write_behind_stale_majority(members, disk, tmp_path)
    start_members(members[1:])
    wait_for_phase(members[1:], "WAITING")
    time.sleep(2)  # Longer than an election.
    assert not any(member.try_write("forbidden", "value") for member in members[1:])
    members[0].start()
    for member in members:
        assert pairs.items() <= member.read_all().items()


def test_each_member_rejoins_with_an_empty_disk(start_member_cluster):
    members = start_member_cluster()
    pairs = {}
    for index, member in enumerate(members):
        wait_for_phase(members)
        member.kill()
        member.replace_disk(None)
        pairs |= members[index - 1].write_keys(member.host, 30)
        member.start()
    assert members[-1].read_all() == pairs
    wait_for_phase(members)
    assert len(members[-1].call_etcd("cluster/member/list", {}, 30)["members"]) == 3


def test_disk_from_before_a_recovery_does_not_outrank_later_writes(start_member_cluster, tmp_path):
    members = start_member_cluster()
    pairs = members[0].write_keys("early", 30)
    kill_members(members)
    old_disk = members[0].copy_disk(tmp_path / "old")
    start_members(members)
    pairs |= members[0].write_keys("late", 3)
    kill_members(members)
    members[0].replace_disk(old_disk)
    start_members(members)
    assert members[0].read_all() == pairs


def test_member_is_replaced_under_another_address(start_member_cluster, tmp_path):
    members = start_member_cluster()
    pairs = members[0].write_keys("key", 30)
    kill_members(members)
    hosts = [*create_hosts(1), members[1].host, members[2].host]
    members[:] = [create_supervised_member(tmp_path, host, hosts) for host in hosts]
    start_members(members)
    assert members[0].read_all() == pairs


@pytest.mark.parametrize("kept_byte_count", [0, 8192])
def test_recovery_does_not_spread_a_corrupt_database(start_member_cluster, kept_byte_count):
    members = start_member_cluster()
    pairs = members[0].write_keys("key", 50)
    for member in members:
        member.read_all()
    kill_members(members)
    # The logs are equal, so the first member is the source of the recovery.
    (database,) = members[0].data_directory.glob("replica-*/member/snap/db")
    os.truncate(database, kept_byte_count)
    start_members(members)
    for member in members:
        assert member.read_all() == pairs


def test_malformed_member_file_counts_as_an_old_disk(start_member_cluster):
    members = start_member_cluster()
    pairs = members[0].write_keys("key", 30)
    kill_members(members)
    (members[0].data_directory / "member.json").write_text("{")
    start_members(members)
    assert members[0].read_all() == pairs


def test_value_above_the_default_request_limit_survives_a_recovery(start_member_cluster):
    members = start_member_cluster()
    wait_for_phase(members)
    pairs = {"placement": "x" * (2 << 20)}
    wait_until(lambda: members[0].try_write("placement", pairs["placement"]), "the value is accepted")
    kill_members(members)
    start_members(members)
    assert members[1].read_all() == pairs


def test_space_alarm_is_cleared_and_the_history_is_discarded(start_member_cluster):
    members = start_member_cluster()
    wait_for_phase(members)
    for _ in range(16):
        wait_until(lambda: members[0].try_write("key", "x" * (1 << 20)), "the value is accepted")
    # The alarm outlives the member that has set it.
    members[0].call_etcd("maintenance/alarm", {"action": "ACTIVATE", "memberID": "1", "alarm": "NOSPACE"})
    pairs = members[0].write_keys("late", 1)
    assert members[1].read_all() == pairs | {"key": "x" * (1 << 20)}
    assert min(int(member.call_etcd("maintenance/status", {}, 30)["dbSize"]) for member in members) < 8 << 20


def test_nodes_lose_nothing_when_etcd_reaches_its_quota(start_member_cluster, tmp_path):
    script = f'exec {shutil.which("etcd")} "$@" --quota-backend-bytes={16 << 20}'
    members = start_member_cluster(etcd_directory=create_etcd_script(tmp_path, script))
    (host,) = create_hosts(1)

    def fill_history():
        members[0].try_write("key", "x" * (1 << 20))
        return any("near its space quota" in member.log_file.read_text() for member in members)

    with run_node(tmp_path, host, f":{CLIENT_PORT},".join(member.host for member in members)):
        assert insert_item(host, 1) == 1
        wait_until(fill_history, "a member finds etcd's alarm")
        assert insert_item(host, 2) == 2
        members[1].kill()
        members[1].start()
        wait_for_phase(members)
        kill_members(members)
        start_members(members)
        assert insert_item(host, 3) == 3
    assert not any("corrupt" in member.log_file.read_text() for member in members)


@pytest.mark.parametrize(
    "steps", [["defragment"], ["deactivate", "defragment"], ["defragment", "deactivate"]]
)
def test_transaction_that_a_space_alarm_refused_is_no_sign_of_corruption(
    start_member_cluster, tmp_path, steps
):
    (member,) = start_member_cluster(1)
    (host,) = create_hosts(1)
    with run_node(tmp_path, host, member.host):
        assert insert_item(host, 1) == 1
    (head,) = member.call_etcd("kv/range", {"key": encode_text("snapknn/1/head")})["kvs"]
    pair = {"key": head["key"], "value": head["value"]}
    # A running supervisor would clear the alarm, so the calls go to etcd's own port.
    member.process.send_signal(signal.SIGSTOP)
    commands = " ".join(" ".join(child.cmdline()) for child in list_group_members(member.process.pid))
    etcd_host, etcd_port = re.search(r"--listen-client-urls=http://([\d.]+):(\d+)", commands).groups()

    def call_etcd(path, request):
        send_request(etcd_host, int(etcd_port), f"/v3/{path}", request, 30)

    call_etcd("maintenance/alarm", {"action": "ACTIVATE", "alarm": "NOSPACE"})
    with pytest.raises(http.client.HTTPException, match="space exceeded"):
        call_etcd("kv/txn", {"compare": [pair | {"target": "VALUE"}], "success": [{"request_put": pair}]})
    # This applies an entry after the refused one. A defragmentation commits the applied index.
    call_etcd("maintenance/alarm", {"action": "ACTIVATE", "alarm": "NOSPACE", "memberID": 1})
    for step in steps:
        if step == "defragment":
            call_etcd("maintenance/defragment", {})
            continue
        for member_id in (0, 1):
            call_etcd(
                "maintenance/alarm", {"action": "DEACTIVATE", "alarm": "NOSPACE", "memberID": member_id}
            )
        time.sleep(0.5)  # etcd commits its database every 100 ms.
    member.kill()
    member.start()
    wait_for_phase([member])
    assert "corrupt" not in member.log_file.read_text()


def test_members_that_fail_while_rejoining_do_not_shrink_the_quorum(start_member_cluster, tmp_path):
    members = start_member_cluster(5)
    wait_for_phase(members)
    pairs = members[0].write_keys("key", 3)
    # With this etcd, a member stays a learner until it is killed.
    script = '[ "$1" = --version ] && echo "etcd Version: 3.5.6" || exec sleep 600'
    for member in members[3:]:
        member.kill()
        member.start(etcd_directory=create_etcd_script(tmp_path, script))
        wait_for_phase([member], "STARTING")
        member.kill()
    members[2].kill()
    time.sleep(2)  # Longer than an election.
    assert not any(member.try_write("forbidden", "value") for member in members[:2])

    start_members(members[2:])
    wait_for_phase(members)
    assert pairs.items() <= members[4].read_all().items()
