"""With one member absent, the other two recover exactly when the nodes prove that no commit is missing."""

import shutil
import signal
import subprocess

import psutil
import pytest
import redis

from tests.integration.test_restarts import create_loaded_writer
from tests.metadata.members import copy_directory, get_state, send_request
from tests.support.client import call_with_retries, wait_until
from tests.support.write import Write


@pytest.fixture
def restart_process():
    """Returns a function that restarts one process of a cluster. `cluster up` would start the others too."""
    children = []

    def restart(cluster, process, while_stopped=lambda: None):
        child = next((child for name, child in reversed(children) if name == process.name), None)
        command = psutil.Process(child.pid if child else process.pid).cmdline()
        if child:
            child.terminate()
            child.wait()
        cluster.kill([process])
        while_stopped()
        children.append((process.name, subprocess.Popen(command)))

    yield restart
    for _, child in children:
        child.kill()
        child.wait()


def insert_item(client, item_id):
    """Returns the record of a snapshot that contains the new item."""
    write = Write(item_ids=[item_id], item_vectors=[[1.0] * 8])
    call_with_retries(lambda: client.send_write(write, f"insert-{item_id}"))
    return call_with_retries(lambda: client.take_snapshot(client.get_record()["cutoff_time_ms"]))


def wait_for_obstacle(member, text):
    host, port = member.http_endpoint.split(":")
    wait_until(lambda: text in get_state(host, int(port))["obstacle"], f"{member.name} reports '{text}'")


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP])
def test_restart_while_the_machine_of_the_coordinator_is_lost(start_cluster, restart_process, signal_number):
    cluster = start_cluster(node_count=4)
    create_loaded_writer(cluster)
    nodes, members = cluster.list_processes("node"), cluster.list_processes("metadata")
    coordinator_index = [node.name for node in nodes].index(cluster.connect().get_status()["coordinator"])
    client = cluster.connect(coordinator_index + 1)
    item_count = insert_item(client, 2**40)["item_count"]

    for process in (nodes[coordinator_index], members[0]):
        process.send_signal(signal_number)
    for index in (1, 2):
        restart_process(cluster, members[index])
        assert insert_item(client, 2**40 + index)["item_count"] == item_count + index


def test_member_is_lost_before_it_removes_its_previous_voter(cluster):
    client = cluster.connect()
    insert_item(client, 1)
    member = cluster.list_processes("metadata")[0]
    host, port = member.endpoint.split(":")
    send_request(host, int(port), "/v3/cluster/member/add", {"peerURLs": ["unix://retired:0"]}, 60)
    cluster.kill([member])
    assert insert_item(client, 2)["item_count"] == 2


def test_old_disk_cannot_erase_a_write(start_cluster, restart_process, tmp_path):
    cluster = start_cluster()
    client = cluster.connect()
    lagging, rolled_back, intact = cluster.list_processes("metadata")
    insert_item(client, 1)
    copy_directory(rolled_back.data_directory, tmp_path / "old")

    def roll_back_disk():
        shutil.rmtree(rolled_back.data_directory)
        copy_directory(tmp_path / "old", rolled_back.data_directory)

    def write_and_lose_both_copies():
        insert_item(client, 2)
        intact.send_signal(signal.SIGSTOP)
        restart_process(cluster, rolled_back, roll_back_disk)

    restart_process(cluster, lagging, write_and_lose_both_copies)
    wait_for_obstacle(lagging, "which the nodes have witnessed")
    with pytest.raises(redis.ResponseError, match=r"BUSY|UNKNOWN"):
        client.send_write(Write(expired_item_ids=[99]))
    intact.send_signal(signal.SIGCONT)
    assert insert_item(client, 3)["item_count"] == 3


def test_restarted_nodes_prove_nothing(start_cluster, restart_process):
    cluster = start_cluster()
    insert_item(cluster.connect(), 1)
    first, second, absent = cluster.list_processes("metadata")
    absent.send_signal(signal.SIGSTOP)

    def restart_nodes():
        for node in cluster.list_processes("node")[:2]:
            restart_process(cluster, node)

    restart_process(cluster, second, restart_nodes)
    client = cluster.connect(2)

    def get_status_error():
        try:
            return str(client.get_status())
        except redis.ResponseError as error:
            return str(error)

    wait_for_obstacle(first, "too few of the node processes")
    wait_until(lambda: "too few of the node processes" in get_status_error(), "a node reports the obstacle")
    absent.send_signal(signal.SIGCONT)
    assert insert_item(client, 2)["item_count"] == 2
