"""The status tells a learner, and a member without a quorum, from a member that is live or down."""

import contextlib

from tests.metadata.members import (
    CLIENT_PORT,
    PEER_PORT,
    create_hosts,
    create_unsupervised_member,
)
from tests.metadata.test_existing_etcd import create_cluster, run_node
from tests.support.client import Client, call_with_retries, wait_until


def wait_for_second_member_state(directory, live_member, other_member, state):
    (host,) = create_hosts(1)
    create_cluster(directory, host, live_member.host, "--metadata-prefix=feeds")
    hosts = f"{live_member.host}:{CLIENT_PORT},{other_member.host}"
    with (
        run_node(directory, host, hosts, "--metadata-prefix=feeds"),
        contextlib.closing(Client(f"{host}:7001")) as client,
    ):

        def find_status():
            status = call_with_retries(client.get_status)
            return [member["state"] for member in status["metadata_members"]] == ["live", state] and status

        problems = wait_until(find_status, f"{other_member.host} is {state}")["problems"]
    assert any(f"{other_member.host}:{CLIENT_PORT} is {state}" in problem for problem in problems)


def test_learner_is_joining(start_member_cluster, tmp_path):
    members = start_member_cluster(1, is_supervised=False)
    members[0].write_keys("other-program", 1)
    (host,) = create_hosts(1)
    members[0].call_etcd(
        "cluster/member/add", {"peerURLs": [f"http://{host}:{PEER_PORT}"], "isLearner": True}
    )
    learner = create_unsupervised_member(tmp_path, host, [members[0].host, host])
    learner.command.insert(1, "--initial-cluster-state=existing")
    members.append(learner)
    learner.start()
    wait_for_second_member_state(tmp_path, members[0], learner, "joining")


def test_member_without_a_quorum_is_stalled(start_member_cluster, tmp_path):
    """The member belongs to a second etcd cluster, which stands for the minority side of a partition."""
    (live_member,) = start_member_cluster(1, is_supervised=False)
    stalled_member, peer = start_member_cluster(2, is_supervised=False)
    stalled_member.write_keys("other-program", 1)
    peer.kill()
    wait_for_second_member_state(tmp_path, live_member, stalled_member, "stalled")
