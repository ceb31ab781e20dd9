"""A metadata member with a slow disk gets no role in which it would delay every write."""

import os
import shutil
import subprocess
import threading

import psutil
import pytest

from tests.fault.packet_delay import delay_packets
from tests.fault.testbed import SUPERVISOR_PORT
from tests.known_issues.namespaces import create_testbed, run_in_namespaces, start_hosts, try_write
from tests.metadata.members import create_etcd_script
from tests.support.client import wait_until

TRANSFER_COUNT = 8

pytestmark = pytest.mark.skipif(
    not shutil.which("strace") or subprocess.call(["strace", "-o", os.devnull, "true"]) != 0,
    reason="strace delays the syncs",
)


def create_strace_command(log_file, delay_ms):
    """strace sometimes exits on concurrent delays, and only one thread at a time syncs `log_file`."""
    options = ["-e", "trace=fdatasync", "-e", f"inject=fdatasync:delay_enter={1000 * delay_ms}"]
    return [shutil.which("strace"), "-f", "-qq", "-o", os.devnull, "-P", str(log_file), *options]


def delay_syncs(member):
    (etcd,) = psutil.Process(member._process.pid).children()
    subprocess.call(
        [*create_strace_command(max(member.data_directory.rglob("*.wal")), 150), "-p", str(etcd.pid)]
    )


def start_with_slow_disk(member, directory, delay_ms):
    etcd = shutil.which("etcd")
    script = f"""for argument; do
        case $argument in --data-dir=*) log_file=$(echo "${{argument#*=}}"/member/wal/*.wal);; esac
    done
    [ "$log_file" ] || exec {etcd} "$@"
    exec {" ".join(create_strace_command("$log_file", delay_ms))} -D {etcd} "$@"
    """
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("PATH", str(create_etcd_script(directory, script)), prepend=":")
        member.start()


@run_in_namespaces
def test_slow_disk_is_not_promoted_while_the_quorum_would_need_it(tmp_path):
    start_hosts(bed := create_testbed(tmp_path, member_count=5))
    slow_member, absent_member = bed.members[3:]

    def get_state(member):
        return bed.request_json(member, SUPERVISOR_PORT, "GET", "/state")

    def has_measured_disks():
        state = get_state(slow_member)
        assert state.get("generation_id", "0") == "0", "the learner is promoted"
        return "its disk syncs so slowly" in state.get("obstacle", "")

    for member in (slow_member, absent_member):
        member.kill()
    wait_until(lambda: try_write(bed), "three members accept a write")
    start_with_slow_disk(slow_member, tmp_path, 600)
    wait_until(has_measured_disks, "the learner delays its promotion", 120)
    absent_member.start()
    wait_until(lambda: get_state(absent_member).get("phase") == "SERVING", "the absent member rejoins")


@pytest.mark.slow
@run_in_namespaces
def test_leadership_does_not_move_to_a_member_with_a_slow_disk(tmp_path):
    start_hosts(bed := create_testbed(tmp_path))
    leader = bed.find_metadata_leader()
    slow_member = next(member for member in bed.members if member is not leader)
    threading.Thread(target=delay_syncs, args=(slow_member,), daemon=True).start()

    def has_new_leader():
        try_write(bed)
        return bed.find_metadata_leader() is not leader

    for transfer_index in range(TRANSFER_COUNT):
        with delay_packets([leader.address], 0.015):
            wait_until(has_new_leader, "another member leads")
        leader = bed.find_metadata_leader()
        assert leader is not slow_member, f"transfer {transfer_index} chose the slow disk"
