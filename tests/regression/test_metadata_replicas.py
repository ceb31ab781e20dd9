"""Neither members nor nodes use a replica of the metadata without proof."""

import contextlib
import signal
import socket
import time

import pytest

from tests.metadata import conftest
from tests.metadata.members import (
    CLIENT_PORT,
    create_hosts,
    create_supervised_member,
    get_state,
    kill_members,
    start_members,
    wait_for_phase,
)
from tests.metadata.test_existing_etcd import build_node_arguments, insert_item, run_node
from tests.metadata.test_verification import (
    ITEM_COUNT,
    create_diverged_member,
    damage_value,
    find_database,
    hide_newest_version,
    load_members,
    stop_members,
)
from tests.support.client import Client, call_with_retries, wait_until
from tests.support.cluster import run_snapknn

start_member_cluster = conftest.start_member_cluster


def test_diverged_member_that_passes_its_checksums_never_answers(start_member_cluster):
    members = start_member_cluster()
    pairs = create_diverged_member(members)
    start_members(members)
    assert members[0].read_all() == pairs


def wait_for_obstacle(member, text):
    """Fails if the member serves first."""

    def has_obstacle():
        state = get_state(member.host)
        assert state["phase"] != "SERVING"
        return text in state["obstacle"]

    wait_until(has_obstacle, f"{member.host} reports '{text}'")


def test_copy_of_a_diverged_database_does_not_confirm_it(start_member_cluster):
    members = sorted(start_member_cluster(), key=lambda member: f"{member.host}:")
    source, intact, lagging = members
    wait_for_phase(members)
    lagging.kill()
    source.write_keys("key", 50)
    pairs = stop_members([source, intact])
    damage_value(source, b"value 17")
    intact_database = find_database(intact)
    start_members(members)
    wait_for_obstacle(source, "no majority confirms")
    assert intact_database.exists()

    kill_members([source, lagging])
    for member in (source, lagging):
        member.replace_disk(None)
        member.start()
    assert source.read_all() == pairs


@pytest.mark.parametrize("member_count", [1, 3])
def test_empty_members_copy_a_directory_only_for_its_own_nodes(start_member_cluster, tmp_path, member_count):
    members = start_member_cluster(member_count)
    own_node_arguments = load_members(members, tmp_path)
    stop_members(members)
    hosts = [member.host for member in members] + create_hosts(3 - member_count)
    members[:] = [create_supervised_member(tmp_path, host, hosts) for host in hosts]
    for member in members[1:]:
        member.replace_disk(None)
    with run_node(tmp_path, *create_hosts(1), f":{CLIENT_PORT},".join(hosts)):
        start_members(members)
        for member in members:
            wait_for_obstacle(member, "may belong to another cluster")
    assert not list(members[1].data_directory.glob("cluster-*"))
    with run_node(*own_node_arguments):
        assert insert_item(own_node_arguments[1], ITEM_COUNT) == ITEM_COUNT + 1


def test_member_of_an_existing_etcd_with_an_outdated_head_commits_nothing(start_member_cluster, tmp_path):
    members = start_member_cluster(is_supervised=False)
    outdated, *intact_members = members
    (host,) = create_hosts(1)
    flags = ("--metadata-prefix=feeds", "--snapshot-interval=0")
    all_hosts = f":{CLIENT_PORT},".join(member.host for member in members)
    with run_node(tmp_path, host, all_hosts, *flags):
        assert insert_item(host, 0) == 1
    for member in members:
        member.read_all()
        member.call_etcd("maintenance/defragment", {}, 60)
    kill_members(members)
    hide_newest_version(outdated, "feeds/1/head")
    start_members(members)
    outdated_head = outdated.read_all()["feeds/1/head"]

    # At first the node reaches only the outdated member, which it prefers from then on.
    with contextlib.ExitStack() as stack:
        second_hosts = create_hosts(2)
        stack.enter_context(
            run_node(tmp_path, host, f":{CLIENT_PORT},".join([outdated.host, *second_hosts]), *flags)
        )
        command = ["status", f"--endpoint={host}:7001", "--retry-timeout=0"]
        wait_until(lambda: "2 members must" in run_snapknn(*command, check=False).stderr, "the node waits")
        assert outdated.read_all()["feeds/1/head"] == outdated_head
        for member, second_host in zip(intact_members, second_hosts, strict=True):
            member.kill()
            option = "--listen-client-urls="
            member.command = [
                word.replace(option, f"{option}http://{second_host}:{CLIENT_PORT},")
                for word in member.command
            ]
            member.start()
            member.read_all()
        assert insert_item(host, 1) == 2
        client = stack.enter_context(contextlib.closing(Client(f"{host}:7001")))
        snapshot = call_with_retries(client.take_snapshot)["snapshot"]
        assert f"feeds/1/data/snapshot/{snapshot:016x}" in intact_members[0].read_all()
        wait_until(
            lambda: (
                [member["state"] for member in call_with_retries(client.get_status)["metadata_members"]]
                == ["corrupt", "live", "live"]
            ),
            "the status names the outdated member",
        )


def test_node_advises_the_prefix_of_its_data_in_an_unsupervised_etcd(start_member_cluster, tmp_path):
    (etcd,) = start_member_cluster(1, is_supervised=False)
    (host,) = create_hosts(1)
    with run_node(tmp_path, host, etcd.host, "--metadata-prefix=snapknn"):
        insert_item(host, 0)
    message = run_snapknn(*build_node_arguments(tmp_path, host, etcd.host), check=False).stderr
    assert "pass --metadata-prefix snapknn to keep its data" in message
    assert "of its own" not in message


def test_member_offers_each_id_to_one_plan_only(start_member_cluster):
    planner, follower, _ = members = sorted(start_member_cluster(), key=lambda member: f"{member.host}:")
    stop_members(members)

    def wait_for_next_term(term):
        def find_state():
            state = get_state(follower.host)
            return int(state.get("recovery_term", 0)) > term and state

        return wait_until(find_state, "the member stores a recovery term")

    follower.start()
    states = [wait_for_next_term(0)]
    for _ in range(2):  # Without witnesses, two members choose a term but do not recover.
        planner.start()
        states.append(wait_for_next_term(int(states[-1]["recovery_term"])))
        planner.kill()
    assert len({state["session_id"] for state in states}) == 3


def test_all_members_vote_after_the_planner_of_a_recovery_has_stalled(start_member_cluster):
    members = sorted(start_member_cluster(), key=lambda member: f"{member.host}:")
    planner = members[0]
    planner.write_keys("key", 30)
    pairs = stop_members(members)
    recovery_count = planner.log_file.read_text().count("recovering at term")
    start_members(members)
    while planner.log_file.read_text().count("recovering at term") == recovery_count:
        time.sleep(0.0002)
    planner.send_signal(signal.SIGSTOP)
    term = wait_until(lambda: get_state(members[1].host).get("recovery_term"), "the member answers")

    def has_left_the_plan():
        state = get_state(members[1].host)
        return state["phase"] == "SERVING" or state.get("recovery_term", term) != term

    wait_until(has_left_the_plan, "the other members go on without the planner")
    time.sleep(0.5)
    planner.send_signal(signal.SIGCONT)
    assert planner.read_all() == pairs
    wait_for_phase(members)
    assert not any("voters for 3 members" in member.log_file.read_text() for member in members)


def test_member_forwards_more_connections_than_its_soft_limit_of_descriptors(start_member_cluster):
    (member,) = start_member_cluster(1)
    member.kill()
    member.command[:0] = ["prlimit", "--nofile=64:"]
    member.start()
    pairs = member.write_keys("key", 1)
    with contextlib.ExitStack() as stack:
        for _ in range(64):
            stack.enter_context(socket.create_connection((member.host, CLIENT_PORT)))
        assert member.read_all() == pairs
