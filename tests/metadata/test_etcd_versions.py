"""The supported releases of etcd, and the upgrade between them."""

import os
from pathlib import Path

import pytest

from tests.metadata.members import (
    create_etcd_script,
    create_hosts,
    create_supervised_member,
    kill_members,
    wait_for_phase,
)


@pytest.mark.parametrize(
    ("version", "is_supported"),
    [
        *((version, True) for version in ("3.4.21", "3.4.100", "3.5.6", "3.5.16")),
        *((version, False) for version in ("3.3.27", "3.4.3", "3.4.20", "3.5.5", "3.6.7", "3.50.6")),
    ],
)
def test_only_safe_releases_are_accepted(tmp_path, version, is_supported):
    hosts = create_hosts(3)
    member = create_supervised_member(tmp_path, hosts[0], hosts)
    member.start(create_etcd_script(tmp_path, f"echo 'etcd Version: {version}'"))
    try:
        if is_supported:
            wait_for_phase([member], "WAITING")
        else:
            assert f"{version}', but must be" in member.wait_for_refusal()
    finally:
        member.kill()


@pytest.mark.skipif(
    "SNAPKNN_ETCD_DIRECTORIES" not in os.environ,
    reason="set SNAPKNN_ETCD_DIRECTORIES to the directories of etcd 3.4 and 3.5, separated by a colon",
)
@pytest.mark.parametrize("batches", [[[0], [1], [2]], [[0, 1, 2]]], ids=["rolling", "at_once"])
def test_upgrade_from_3_4_to_3_5(start_member_cluster, batches):
    old_directory, new_directory = map(Path, os.environ["SNAPKNN_ETCD_DIRECTORIES"].split(":"))
    members = start_member_cluster(etcd_directory=old_directory)
    directories = [old_directory] * 3
    pairs = {}

    def restart_and_check(indices):
        pairs.update(members[0].write_keys(f"key-{len(pairs)}", 30))
        kill_members(members[index] for index in indices)
        for index in indices:
            members[index].start(directories[index])
        wait_for_phase(members)
        for member, directory in zip(members, directories, strict=True):
            assert member.read_all() == pairs
            version = member.call_etcd("maintenance/status", {}, 30)["version"]
            assert version.startswith("3.4." if directory == old_directory else "3.5.")

    for batch in batches:
        for index in batch:
            directories[index] = new_directory
        restart_and_check(batch)
        restart_and_check([0, 1, 2])  # A recovery must also work between two releases.
