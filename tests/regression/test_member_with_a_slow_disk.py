"""Metadata members with slow disks become voters."""

import os
import shutil
import subprocess

import pytest

from tests.fault.testbed import SUPERVISOR_PORT
from tests.known_issues.namespaces import create_testbed, run_in_namespaces, start_hosts, try_write
from tests.metadata.members import create_etcd_script
from tests.support.client import wait_until

pytestmark = pytest.mark.skipif(
    not shutil.which("strace") or subprocess.call(["strace", "-o", os.devnull, "true"]) != 0,
    reason="strace delays the syncs",
)


def create_strace_command(log_file, delay_ms):
    """strace sometimes exits on concurrent delays, and only one thread at a time syncs `log_file`."""
    options = ["-e", "trace=fdatasync", "-e", f"inject=fdatasync:delay_enter={1000 * delay_ms}"]
    return [shutil.which("strace"), "-f", "-qq", "-o", os.devnull, "-P", str(log_file), *options]


def start_with_slow_disks(members, directory, delay_ms):
    etcd = shutil.which("etcd")
    script = f"""for argument; do
        case $argument in --data-dir=*) log_file=$(echo "${{argument#*=}}"/member/wal/*.wal);; esac
    done
    [ "$log_file" ] || exec {etcd} "$@"
    exec {" ".join(create_strace_command("$log_file", delay_ms))} -D {etcd} "$@"
    """
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("PATH", str(create_etcd_script(directory, script)), prepend=":")
        for member in members:
            member.start()


@run_in_namespaces
def test_two_of_five_members_with_slow_disks_rejoin(tmp_path):
    start_hosts(bed := create_testbed(tmp_path, member_count=5))
    slow_members = bed.members[3:]

    def is_serving(member):
        return bed.request_json(member, SUPERVISOR_PORT, "GET", "/state").get("phase") == "SERVING"

    for member in slow_members:
        member.kill()
    wait_until(lambda: try_write(bed), "three members accept a write")
    start_with_slow_disks(slow_members, tmp_path, 250)
    wait_until(lambda: all(map(is_serving, slow_members)), "both members rejoin", 150)
