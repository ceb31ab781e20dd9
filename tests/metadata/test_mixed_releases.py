"""A member of this release works among members of the previous one, and can be rolled back."""

import json
import os

import pytest

from tests.metadata.members import get_state, kill_members, start_members, wait_for_phase
from tests.support.cluster import BINARY


@pytest.mark.skipif(
    "SNAPKNN_PREVIOUS_BINARY" not in os.environ,
    reason="set SNAPKNN_PREVIOUS_BINARY to snapknn 0.3.0 or 0.4.0",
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


def test_member_keeps_the_state_and_the_files_that_release_0_3_0_reads(start_member_cluster):
    """Needs no earlier binary. That release refuses other versions, and unknown fields in member.json."""
    members = start_member_cluster()
    wait_for_phase(members)
    kill_members(members)
    members[0].start()
    wait_for_phase(members[:1], "WAITING")
    assert get_state(members[0].host)["disk"].keys() >= {
        "replica_id",
        "position",
        "current_term",
        "corrupt_replica_ids",
        "generation_id",
    }
    members = start_member_cluster(1)  # One of three may rejoin instead of following a plan.
    wait_for_phase(members)
    state = get_state(members[0].host)
    assert state["version"] == 2
    assert state.keys() >= {"members", "client_endpoint", "recovery_term", "cluster_id", "generation_id"}
    own_entry = {"id": state["session_id"], "address": state["address"], "peer_url": state["peer_url"]}
    assert own_entry in state["plan"]["members"]
    directory = members[0].data_directory
    term = state["plan"]["term"]
    expected_file = {"version": 2, "recoveryTerm": term, "fullRecoveryTerm": term}
    assert json.loads((directory / "member.json").read_text()) == expected_file
    assert (directory / f"cluster-{int(state['cluster_id']):016x}").exists()
    assert (directory / f"replica-{int(state['session_id']):016x}/member/wal").is_dir()
