"""No replica serves or seeds others unless it passes its checksums and equals those of a majority."""

import base64
import os
import re

import pytest

from tests.metadata.members import (
    CLIENT_PORT,
    create_hosts,
    encode_text,
    get_state,
    is_leader,
    kill_members,
    start_members,
    wait_for_phase,
)
from tests.metadata.test_data_directory import read_files
from tests.metadata.test_existing_etcd import insert_item, run_node
from tests.metadata.test_member_states import wait_for_second_member_state
from tests.support.client import wait_until

ROW_KEY = "snapknn/1/data/snapshot/0000000000000001"
ITEM_COUNT = 8


def load_members(members, directory):
    """Stores a cluster's metadata, in enough entries for a Raft snapshot. Returns the node's arguments."""
    (host,) = create_hosts(1)
    arguments = (directory, host, f":{CLIENT_PORT},".join(member.host for member in members))
    with run_node(*arguments):
        for item_id in range(ITEM_COUNT):
            insert_item(host, item_id)
    return arguments


def stop_members(members):
    """Stops the members with equal logs. Returns their keys."""
    wait_for_phase(members)
    pairs = members[0].read_all()
    for member in members:
        assert member.read_all() == pairs
        member.call_etcd("maintenance/defragment", {}, 60)  # The file then has every change, and only once.
    kill_members(members)
    return pairs


def find_database(member):
    (path,) = member.data_directory.rglob("member/snap/db")
    return path


def flip_bits(member, offsets):
    assert offsets
    with find_database(member).open("r+b", buffering=0) as database:
        for offset in offsets:
            os.pwrite(database.fileno(), bytes([os.pread(database.fileno(), 1, offset)[0] ^ 1]), offset)


def damage_value(member, value):
    contents = find_database(member).read_bytes()
    flip_bits(member, [match.start() for match in re.finditer(re.escape(value), contents)])


def hide_newest_version(member, key):
    """Damages the key of the newest record of `key`, so that etcd returns the previous version."""
    varint = rb"[\x80-\xff]*[\x00-\x7f]"
    offsets = {
        sum((byte & 127) << 7 * index for index, byte in enumerate(match[1])): match.start()
        for match in re.finditer(
            rb"%b\x10%b\x18(%b)" % (key.encode(), varint, varint), find_database(member).read_bytes()
        )
    }
    assert len(offsets) > 1
    flip_bits(member, [offsets[max(offsets)]])


def read_row(member):
    return base64.b64decode(
        member.call_etcd("kv/range", {"key": encode_text(ROW_KEY)}, 30)["kvs"][0]["value"]
    )


def test_rejoin_does_not_copy_a_corrupt_leader(start_member_cluster, tmp_path):
    members = start_member_cluster()
    load_members(members, tmp_path)
    pairs = stop_members(members)
    start_members(members)  # The logs now start at a snapshot, so a learner gets the leader's database.
    wait_for_phase(members)
    leader = wait_until(lambda: next(filter(is_leader, members), None), "a member leads")
    damage_value(leader, read_row(leader))
    for member in members:
        if member is not leader:
            member.kill()
            member.start()
            wait_for_phase(members)
            assert member.read_all() == pairs
    wait_until(lambda: leader.read_all() == pairs, "the corrupt member has a new replica")


@pytest.mark.parametrize("key", ["snapknn/1/head", ROW_KEY])
@pytest.mark.parametrize("corrupt_count", [1, 2])
def test_earlier_version_of_a_key_is_never_served(start_member_cluster, tmp_path, key, corrupt_count):
    members = start_member_cluster()
    arguments = load_members(members, tmp_path)
    pairs = stop_members(members)
    for member in members[:corrupt_count]:
        hide_newest_version(member, key)
    start_members(members)
    for member in members:
        assert member.read_all() == pairs
    with run_node(*arguments):
        assert insert_item(arguments[1], ITEM_COUNT) == ITEM_COUNT + 1


def test_single_member_refuses_a_corrupt_database_and_keeps_it(start_member_cluster, tmp_path):
    (member,) = start_member_cluster(1)
    load_members([member], tmp_path)
    value = read_row(member)
    stop_members([member])
    damage_value(member, value)
    files = read_files(member.data_directory)
    member.start()
    assert "is corrupt" in member.wait_for_refusal()
    assert read_files(member.data_directory) == files


def test_lagging_member_does_not_copy_a_corrupt_source(start_member_cluster):
    members = start_member_cluster()
    wait_for_phase(members)
    members[2].kill()
    members[0].write_keys("key", 50)
    pairs = stop_members(members[:2])
    os.truncate(find_database(min(members[:2], key=lambda member: member.host)), 8192)
    start_members(members)
    for member in members:
        assert member.read_all() == pairs


def test_status_names_a_corrupt_member(start_member_cluster, tmp_path):
    members = start_member_cluster()
    members[0].write_keys("key", 50)
    stop_members(members)
    os.truncate(find_database(members[0]), 8192)
    members[0].start()  # Alone, it cannot replace its replica. Another etcd serves the node.
    (live_member,) = start_member_cluster(1, is_supervised=False)
    wait_for_second_member_state(tmp_path, live_member, members[0], "corrupt")


def create_diverged_member(members):
    """Changes a value of the first member that no checksum covers. Returns the keys of the others."""
    members[0].write_keys("key", 50)
    pairs = stop_members(members)
    damage_value(members[0], b"value 17")
    return pairs


def test_diverged_replica_is_replaced_and_kept(start_member_cluster):
    members = start_member_cluster()
    pairs = create_diverged_member(members)
    (replica,) = members[0].data_directory.glob("replica-*")
    start_members(members)
    wait_for_phase(members)
    assert members[0].read_all() == pairs
    assert replica.with_name(replica.name.replace("replica", "diverged")).is_dir()


def test_members_without_a_majority_for_any_replica_keep_all(start_member_cluster):
    members = start_member_cluster()
    pairs = create_diverged_member(members)
    damage_value(members[1], b"value 18")
    databases = [find_database(member) for member in members]
    start_members(members)
    for member in members:
        wait_until(
            lambda member=member: "no majority confirms" in get_state(member.host)["obstacle"],
            "the member reports the dispute",
        )
    assert all(database.exists() for database in databases)

    kill_members(members[:2])
    for member in members[:2]:
        member.replace_disk(None)
    start_members(members[:2])
    assert members[0].read_all() == pairs


def test_rejoin_does_not_copy_damage_that_reads_do_not_show(start_member_cluster):
    members = start_member_cluster()
    members[0].write_keys("key", 300)
    pairs = stop_members(members)
    start_members(members)
    wait_for_phase(members)
    leader = wait_until(lambda: next(filter(is_leader, members), None), "a member leads")
    offset = find_database(leader).read_bytes().index(b"value 100")
    flip_bits(leader, [offset - offset % os.sysconf("SC_PAGESIZE") + 9])  # An unused flag of that page.
    for member in sorted(members, key=lambda member: member is leader):
        member.kill()
        member.start()
        wait_for_phase(members)
    kill_members(members)
    start_members(members)
    assert members[0].read_all() == pairs


@pytest.mark.parametrize("name", [b"finishedCompactRev", b"scheduledCompactRev"])
def test_wrong_revision_is_refused_before_etcd_starts(start_member_cluster, name):
    (member,) = start_member_cluster(1)
    member.write_keys("key", 50)
    member.call_etcd("kv/compaction", {"revision": "10", "physical": True}, 60)
    stop_members([member])
    flip_bits(member, [match.end() + 4 for match in re.finditer(name, find_database(member).read_bytes())])
    member.start()
    assert "is corrupt" in member.wait_for_refusal()


def test_diverged_follower_does_not_keep_another_member_out(start_member_cluster):
    members = start_member_cluster()
    members[0].write_keys("key", 300)
    pairs = stop_members(members)
    start_members(members)
    wait_for_phase(members)
    diverged, restarted, _ = sorted(members, key=is_leader)
    damage_value(diverged, b"value 100")
    restarted.kill()
    restarted.start()
    wait_for_phase([restarted])
    wait_until(
        lambda: all(member.read_all() == pairs for member in members), "all members have the right keys"
    )
