"""A leader with a delayed link chooses its successor by polls, which involve no disk."""

import shutil
import subprocess
import threading
import time

import psutil
import pytest

from tests.fault.packet_delay import delay_packets
from tests.known_issues.expected_failure import check_promise, expect_failure
from tests.known_issues.namespaces import create_testbed, run_in_namespaces, start_hosts, try_write
from tests.support.client import wait_until

TRANSFER_COUNT = 8


def delay_syncs(member):
    (etcd,) = psutil.Process(member._process.pid).children()
    options = ["-e", "trace=fdatasync,fsync", "-e", "inject=fdatasync,fsync:delay_enter=150000"]
    while etcd.is_running():  # strace sometimes exits on concurrent delays.
        subprocess.call(["strace", "-f", "-qq", "-o", "/dev/null", *options, "-p", str(etcd.pid)])


@pytest.mark.slow
@pytest.mark.skipif(not shutil.which("strace"), reason="strace delays the syncs")
@expect_failure("the choice of a successor ignores its disk", is_deterministic=False)
@pytest.mark.parametrize(("link_delay_s", "observation_s"), [(0.015, 0), (0.1, 10)])
@run_in_namespaces
def test_leadership_does_not_move_to_a_member_with_a_slow_disk(tmp_path, link_delay_s, observation_s):
    """The delay lasts `observation_s` beyond each transfer, since the successor may transfer its role too."""
    start_hosts(bed := create_testbed(tmp_path))
    leader = bed.find_metadata_leader()
    slow_member = next(member for member in bed.members if member is not leader)
    threading.Thread(target=delay_syncs, args=(slow_member,), daemon=True).start()

    def has_new_leader():
        try_write(bed)
        return bed.find_metadata_leader() is not leader

    for transfer_index in range(TRANSFER_COUNT):
        with delay_packets([leader.address], link_delay_s):
            wait_until(has_new_leader, "another member leads")
            time.sleep(observation_s)
        leader = bed.find_metadata_leader()
        check_promise(leader is not slow_member, f"transfer {transfer_index} chose the slow disk")
