"""A member of this release works among members of the previous one, and can be rolled back."""

import os

import pytest

from tests.metadata.members import kill_members, start_members, wait_for_phase
from tests.support.cluster import BINARY


@pytest.mark.skipif(
    "SNAPKNN_PREVIOUS_BINARY" not in os.environ, reason="set SNAPKNN_PREVIOUS_BINARY to snapknn 0.3.0"
)
@pytest.mark.parametrize("upgraded_index", [0, 2])  # The first member plans the recoveries.
def test_one_upgraded_member_can_be_rolled_back(start_member_cluster, upgraded_index):
    previous_binary = os.environ["SNAPKNN_PREVIOUS_BINARY"]
    members = sorted(start_member_cluster(), key=lambda member: f"{member.host}:")
    kill_members(members)
    for member in members:
        member.replace_disk(None)
        member.command[0] = previous_binary
    upgraded = members[upgraded_index]
    pairs = {}

    def restart_and_check(restarted):
        kill_members(restarted)
        start_members(restarted)
        wait_for_phase(members)
        pairs.update(restarted[0].write_keys(f"key-{len(pairs)}", 30))
        for member in members:
            assert member.read_all() == pairs

    restart_and_check(members)
    for restarted in ([upgraded], members):
        upgraded.command[0] = str(BINARY)
        for batch in (restarted, [members[1]], members):
            restart_and_check(batch)
        upgraded.command[0] = previous_binary
        restart_and_check(restarted)
