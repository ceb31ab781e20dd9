"""A node without --name keeps the name under which its data directory was a member."""

import contextlib
import subprocess

import pytest

from tests.metadata import conftest
from tests.metadata.members import create_hosts
from tests.metadata.test_existing_etcd import build_node_arguments, insert_item, run_node
from tests.support.client import Client, call_with_retries, wait_until
from tests.support.cluster import BINARY

start_member_cluster = conftest.start_member_cluster


def get_status(host):
    with contextlib.closing(Client(f"{host}:7001")) as client:
        return call_with_retries(client.get_status)


def list_node_names(host):
    return [node["name"] for node in get_status(host)["nodes"]]


@pytest.fixture
def stopped_node(start_member_cluster, tmp_path):
    """The hosts of the only node, which has stored one item, and of the metadata member."""
    (member,), (host,) = start_member_cluster(1), create_hosts(1)
    with run_node(tmp_path, host, member.host):
        insert_item(host, 1)
        wait_until((tmp_path / host / "node-name").exists, "the name is stored")
    return host, member.host


def test_name_survives_a_wrong_name_and_a_new_address(stopped_node, tmp_path):
    former_host, member_host = stopped_node
    with run_node(tmp_path, former_host, member_host, "--name=wrong"):
        wait_until(
            lambda: f"--name {former_host}:9001" in str(get_status(former_host)["problems"]),
            "the status advises the former name",
        )
    (host,) = create_hosts(1)
    (tmp_path / former_host).rename(tmp_path / host)
    with run_node(tmp_path, host, member_host):
        assert insert_item(host, 2) == 2
        assert list_node_names(host) == [f"{former_host}:9001"]


def test_corrupt_name_is_replaced(stopped_node, tmp_path):
    host, member_host = stopped_node
    path = tmp_path / host / "node-name"
    contents = path.read_bytes()
    path.write_bytes(contents.replace(b":9001", b":9002"))
    with run_node(tmp_path, host, member_host):
        assert insert_item(host, 2) == 2
        wait_until(lambda: path.read_bytes() == contents, "the name is stored again")


def test_new_node_at_a_former_address_is_told_to_take_another_name(stopped_node, tmp_path):
    former_host, member_host = stopped_node
    (host,) = create_hosts(1)
    (tmp_path / former_host).rename(tmp_path / host)
    log_file = tmp_path / "new-node.log"
    with run_node(tmp_path, host, member_host), log_file.open("w") as log:
        insert_item(host, 2)
        command = [BINARY, *build_node_arguments(tmp_path, former_host, member_host)]
        with subprocess.Popen(command, stdout=log, stderr=log) as process:
            try:
                wait_until(lambda: "another --name" in log_file.read_text(), "the new node is refused")
            finally:
                process.kill()
        with run_node(tmp_path, former_host, member_host, "--name=new"):
            wait_until(lambda: "new" in list_node_names(host), "the new node joins")
            assert insert_item(host, 3) == 3
