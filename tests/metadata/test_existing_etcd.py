"""Clusters that share an etcd which the operator runs."""

import contextlib
import subprocess

import pytest

from tests.metadata.members import CLIENT_PORT, create_hosts, create_unsupervised_member
from tests.support.client import Client, call_with_retries, wait_until
from tests.support.cluster import BINARY, run_snapknn
from tests.support.write import Write


def build_node_arguments(directory, host, etcd_host, *flags):
    return [
        *("node", f"--data-directory={directory / host}", f"--metadata={etcd_host}:{CLIENT_PORT}", *flags),
        *(f"--listen={host}:7001", f"--http-listen={host}:8001", f"--peer-listen={host}:9001"),
        *("--nodes=1", "--threads=1", "--dimension=1"),
    ]


@contextlib.contextmanager
def run_node(*arguments):
    with subprocess.Popen([BINARY, *build_node_arguments(*arguments)]) as process:
        try:
            yield
        finally:
            process.terminate()


def insert_item(host, item_id, write_timeout_s=120):
    """Returns the cluster's item count afterwards."""
    with contextlib.closing(Client(f"{host}:7001")) as client:
        write = Write(item_ids=[item_id], item_vectors=[[1.0]])
        call_with_retries(lambda: client.send_write(write), write_timeout_s)
        return call_with_retries(client.take_snapshot)["item_count"]


def create_cluster(directory, host, *arguments):
    """Stores item 1. The node then belongs to that cluster, and needs no majority of --metadata."""
    with run_node(directory, host, *arguments):
        insert_item(host, 1)


def test_clusters_with_their_own_prefixes_stay_apart(start_member_cluster, tmp_path):
    (etcd,) = start_member_cluster(1, is_supervised=False)
    other_pairs = etcd.write_keys("/feeds/other-program", 1)
    prefixes = dict(zip(create_hosts(2), ["/feeds/", "/feeds/staging"], strict=True))
    for run in (1, 2):
        with contextlib.ExitStack() as stack:
            for index, (host, prefix) in enumerate(prefixes.items()):
                stack.enter_context(run_node(tmp_path, host, etcd.host, f"--metadata-prefix={prefix}"))
                assert insert_item(host, 10 * run + index) == run
    pairs = etcd.read_all()
    assert {key.partition("/1/")[0] for key in pairs} == {"/feeds", "/feeds/staging", *other_pairs}


@pytest.mark.parametrize(
    ("is_supervised", "flags", "message"),
    [
        (False, [], "give this cluster a --metadata-prefix"),
        (False, ["--metadata-prefix=feeds/1/data"], "without '/1/data/'"),
        (True, ["--metadata-prefix=feeds"], "serve one cluster only"),
    ],
)
def test_node_refuses_keys_that_may_be_shared(start_member_cluster, tmp_path, is_supervised, flags, message):
    (etcd,) = start_member_cluster(1, is_supervised)
    arguments = build_node_arguments(tmp_path, *create_hosts(1), etcd.host, *flags)
    assert message in run_snapknn(*arguments, check=False).stderr
    assert etcd.read_all() == {}


@pytest.mark.parametrize("has_right_name", [True, False])
def test_etcd_with_its_own_authority(tmp_path, has_right_name):
    host, etcd_host = create_hosts(2)
    run_snapknn("certificates", "--directory", tmp_path / "security", "--host", f"{etcd_host},client")
    client_directory = tmp_path / "security/hosts/client"
    directory = client_directory.with_name(etcd_host) if has_right_name else client_directory
    etcd = create_unsupervised_member(tmp_path, etcd_host, [etcd_host])
    etcd.command = [word.replace("client-urls=http:", "client-urls=https:") for word in etcd.command]
    etcd.command[1:1] = [
        *("--client-cert-auth", f"--trusted-ca-file={directory}/ca.pem"),
        *(f"--cert-file={directory}/node.pem", f"--key-file={directory}/node-key.pem"),
    ]
    with contextlib.ExitStack() as stack:
        etcd.start()
        stack.callback(etcd.kill)
        stack.enter_context(
            run_node(
                tmp_path,
                host,
                etcd_host,
                "--metadata-prefix=feeds",
                f"--metadata-tls-directory={client_directory}",
            )
        )
        if has_right_name:
            assert insert_item(host, 1) == 1
        else:
            command = ["status", f"--endpoint={host}:7001", "--retry-timeout=0"]
            wait_until(lambda: "verify failed" in run_snapknn(*command, check=False).stderr, "TLS fails")
