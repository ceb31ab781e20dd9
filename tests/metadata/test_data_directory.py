"""A member changes only its own cluster's files, and keeps the ones that it cannot use."""

import shutil
import signal

import pytest

from tests.metadata.members import (
    create_hosts,
    create_supervised_member,
    get_state,
    is_leader,
    kill_members,
    start_members,
    wait_for_phase,
)
from tests.support.client import wait_until


def read_files(directory):
    return {path: path.read_bytes() for path in directory.rglob("*") if path.is_file()}


def remove_replica_files(directory):
    """Leaves the replicas as release 0.3.0 writes them."""
    for path in list(directory.rglob("member/supervisor")):
        path.unlink()


def create_foreign_directory(start_member_cluster):
    """Returns the directory of another cluster's member, whose log outranks that of a new cluster."""
    (member,) = start_member_cluster(1)
    for _ in range(3):
        member.write_keys("foreign", 1)
        member.kill()
        member.start()
    wait_for_phase([member])
    member.kill()
    return member.data_directory


@pytest.mark.parametrize(("foreign_index", "is_full_restart"), [(0, True), (2, True), (1, False)])
def test_directory_of_another_cluster_is_refused(start_member_cluster, foreign_index, is_full_restart):
    foreign_directory = create_foreign_directory(start_member_cluster)
    members = start_member_cluster()
    wait_for_phase(members)
    pairs = members[0].write_keys("key", 3)
    foreign = members[foreign_index]
    restarted = members if is_full_restart else [foreign]
    kill_members(restarted)
    foreign.replace_disk(foreign_directory)
    files = read_files(foreign.data_directory)
    start_members(restarted)
    assert "belongs to cluster" in foreign.wait_for_refusal()
    assert read_files(foreign.data_directory) == files

    foreign.replace_disk(None)
    foreign.start()
    assert foreign.read_all() == pairs


def run_and_write(members, prefix, count):
    """Returns the pairs and the generation."""
    start_members(members)
    wait_for_phase(members)
    pairs = members[0].write_keys(prefix, count)
    term = int(members[0].call_etcd("maintenance/status", {})["raftTerm"])
    kill_members(members)
    return pairs, term >> 32


def replace_disks(members, disks):
    for member, disk in zip(members, disks, strict=True):
        member.replace_disk(disk)


@pytest.mark.parametrize("min_generation_lead", [0, 1])
def test_directory_of_a_copy_of_the_cluster_is_refused(start_member_cluster, tmp_path, min_generation_lead):
    members = start_member_cluster()
    wait_for_phase(members)
    kill_members(members)
    common_disks = [member.copy_disk(tmp_path / f"common-{member.host}") for member in members]

    pairs, generation = run_and_write(members, "key", 1)
    original_disks = [member.copy_disk(tmp_path / f"original-{member.host}") for member in members]
    replace_disks(members, common_disks)
    # A start may skip generations.
    while run_and_write(members, "copy", 10)[1] < generation + min_generation_lead:
        pass
    copy_disk = members[0].copy_disk(tmp_path / "copy")
    replace_disks(members, original_disks)

    members[0].replace_disk(copy_disk)
    start_members(members)
    wait_until(lambda: "a copy of" in get_state(members[1].host)["obstacle"], "the members refuse to recover")
    members[0].kill()
    members[0].replace_disk(None)
    members[0].start()
    assert members[0].read_all() == pairs


def test_directory_of_a_copy_with_an_earlier_generation_is_refused(start_member_cluster, tmp_path):
    members = start_member_cluster()
    wait_for_phase(members)
    kill_members(members)
    common_disks = [member.copy_disk(tmp_path / f"common-{member.host}") for member in members]
    _, copy_generation = run_and_write(members, "copy", 10)
    copy_disk = members[0].copy_disk(tmp_path / "copy")
    replace_disks(members, common_disks)
    pairs, generation = run_and_write(members, "key", 1)
    while generation <= copy_generation:
        pairs, generation = run_and_write(members, "key", 1)

    members[0].replace_disk(copy_disk)
    (replica,) = members[0].data_directory.glob("replica-*/member")
    start_members(members)
    wait_until(lambda: "a copy of" in get_state(members[1].host)["obstacle"], "the members refuse to recover")
    assert replica.is_dir()
    members[0].kill()
    members[0].replace_disk(None)
    members[0].start()
    assert members[0].read_all() == pairs


def test_other_files_in_the_directory_are_kept(start_member_cluster):
    (member,) = start_member_cluster(1)
    member.kill()
    member.replace_disk(None)
    names = ["scratch/vectors.npy", "member.json.tmp", "replica-1/notes.txt", "lost+found/file"]
    files = {member.data_directory / name: name.encode() for name in names}
    for path, contents in files.items():
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(contents)
    for _ in range(2):
        member.start()
        member.write_keys("key", 1)
        member.kill()
    assert files.items() <= read_files(member.data_directory).items()


@pytest.mark.parametrize("name", ["member.json", "replica-0000000000000001/notes.txt"])
def test_other_files_with_the_names_of_a_member_are_refused(tmp_path, name):
    hosts = create_hosts(1)
    member = create_supervised_member(tmp_path, hosts[0], hosts)
    path = member.data_directory / name
    path.parent.mkdir(parents=True)
    path.write_text('{"version": 1, "name": "Ada"}')
    files = read_files(member.data_directory)
    member.start()
    try:
        assert "did not create" in member.wait_for_refusal()
    finally:
        member.kill()
    assert read_files(member.data_directory) == files


@pytest.mark.parametrize("damage", ["flipped_bit", "missing_file"])
def test_single_member_refuses_a_damaged_log_and_keeps_it(start_member_cluster, tmp_path, damage):
    (member,) = start_member_cluster(1)
    wait_for_phase([member])
    pairs = member.write_keys("key", 5)
    member.kill()
    (wal,) = member.data_directory.glob("replica-*/member/wal/*.wal")
    original = shutil.move(wal, tmp_path / wal.name)
    if damage == "flipped_bit":
        wal.write_bytes(original.read_bytes().replace(b"value 4", b"value 5"))
    files = read_files(member.data_directory)
    member.start()
    assert "is corrupt" in member.wait_for_refusal()
    assert read_files(member.data_directory) == files

    shutil.move(original, wal)
    member.start()
    assert member.read_all() == pairs


@pytest.mark.parametrize("lists_recoveries", [True, False])
def test_newest_directory_does_not_join_rolled_back_members(start_member_cluster, tmp_path, lists_recoveries):
    members = start_member_cluster()
    wait_for_phase(members)
    kill_members(members)
    old_disks = [member.copy_disk(tmp_path / f"old-{member.host}") for member in members]
    for _ in range(1 if lists_recoveries else 4):  # Each restart raises the term.
        start_members(members)
        wait_for_phase(members)
        pairs = members[0].write_keys("key", 3)
        kill_members(members)
    if not lists_recoveries:
        remove_replica_files(tmp_path)
    newest_disks = [member.copy_disk(tmp_path / f"newest-{member.host}") for member in members]
    for member, disk in zip(members, old_disks, strict=True):
        member.replace_disk(disk)
    start_members(members)
    wait_for_phase(members)

    for member, disk in zip(members, newest_disks, strict=True):
        member.kill()
        member.replace_disk(disk)
        member.start()
        if member is members[0]:
            wait_until(lambda: "rolled back" in get_state(members[0].host)["obstacle"], "the member refuses")
    for member in members:
        assert member.read_all() == pairs


@pytest.mark.parametrize("is_older_release", [False, True])
@pytest.mark.parametrize("key_count", [1, 50])  # Without and with a Raft snapshot.
def test_empty_members_do_not_copy_a_directory_of_another_member(
    start_member_cluster, is_older_release, key_count
):
    (foreign,) = start_member_cluster(1)
    pairs = foreign.write_keys("foreign", key_count)
    foreign.kill()
    foreign_directory = foreign.data_directory
    if is_older_release:
        remove_replica_files(foreign_directory)
    members = start_member_cluster()
    kill_members(members)
    for member, disk in zip(members, [None, None, foreign_directory], strict=True):
        member.replace_disk(disk)
    start_members(members)
    wait_until(lambda: "another cluster" in get_state(members[0].host)["obstacle"], "the members refuse")
    assert not list(members[0].data_directory.glob("cluster-*"))

    members[1].kill()
    members[1].replace_disk(foreign_directory)
    members[1].start()
    assert members[0].read_all() == pairs


@pytest.mark.parametrize("is_older_release", [False, True])
@pytest.mark.parametrize("key_count", [1, 50])
def test_single_member_grows_to_three(start_member_cluster, tmp_path, is_older_release, key_count):
    members = start_member_cluster(1)
    pairs = members[0].write_keys("key", key_count)
    kill_members(members)
    if is_older_release:
        remove_replica_files(tmp_path)
    hosts = [members[0].host, *create_hosts(2)]
    members[:] = [create_supervised_member(tmp_path, host, hosts) for host in hosts]
    start_members(members)
    assert members[2].read_all() == pairs


def test_old_directory_with_an_uncommitted_entry_rejoins_and_is_kept(start_member_cluster, tmp_path):
    members = start_member_cluster()
    wait_for_phase(members)
    pairs = members[0].write_keys("key", 3)
    leader = wait_until(lambda: next(filter(is_leader, members), None), "a member leads")
    for member in members:
        if member is not leader:
            member.send_signal(signal.SIGKILL)
    assert not leader.try_write("uncommitted", "value")
    kill_members(members)
    old_disk = leader.copy_disk(tmp_path / "old")
    # On a loaded machine, the leader may have stepped down before the write.
    has_entry = any(b"uncommitted" in path.read_bytes() for path in old_disk.rglob("*.wal"))
    leader.replace_disk(None)
    start_members(members)
    wait_for_phase(members)
    leader.kill()
    leader.replace_disk(old_disk)
    leader.start()
    wait_for_phase(members)
    assert leader.read_all() == pairs
    assert list(leader.data_directory.glob("diverged-*")) or not has_entry
