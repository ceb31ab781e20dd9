"""The disk reserve."""

import contextlib
import os
import subprocess
import threading
from pathlib import Path

import numpy as np

import snapknn
from tests.support.client import wait_until
from tests.support.cluster import BINARY, Cluster
from tests.support.write import Write


@contextlib.contextmanager
def keep_disks_full(directories):
    is_stopped = threading.Event()

    def append_blocks(directory):
        (directory / "other").mkdir()
        with (directory / "other/file").open("wb", buffering=0) as file:
            while not is_stopped.is_set():
                with contextlib.suppress(OSError):
                    file.write(block)

    block = bytes(1 << 20)
    threads = [threading.Thread(target=append_blocks, args=(path,), daemon=True) for path in directories]
    for thread in threads:
        thread.start()
    try:
        yield
    finally:
        is_stopped.set()
        for thread in threads:
            thread.join()


@contextlib.contextmanager
def start_node_on_full_disk(tmp_path, item_count):
    """Yields a client and a connection. The node has a tmpfs, in a mount namespace that ends with it."""
    script = """mount --mkdir --types tmpfs --options size=200m tmpfs "$1/node-0"
        "$0" cluster up --directory "$1" --nodes 1 --threads-per-node 1 --dimension 2 --snapshot-interval 0"""
    with contextlib.closing(Cluster(tmp_path)) as cluster:
        user_flags = ["--map-root-user"] if os.geteuid() != 0 else []
        subprocess.run(["unshare", *user_flags, "--mount", "sh", "-ec", script, BINARY, tmp_path], check=True)
        (node,) = cluster.list_processes("node")
        with snapknn.Client(cluster.endpoints, lookup_timeout=30) as client:
            client.wait_until_visible(client.upsert_items(range(item_count), np.ones((item_count, 2))))
            with keep_disks_full([Path(f"/proc/{node.pid}/root{node.data_directory}")]):
                wait_until(lambda: "is full" in str(client.get_status()["problems"]), "the disk is full")
                yield client, cluster.connect()


def test_removals_succeed_while_another_program_keeps_filling_the_disk(tmp_path):
    with start_node_on_full_disk(tmp_path, 100) as (client, connection):
        for item_id in range(100):  # Together, their files need a fraction of the reserve.
            (reply,) = connection.execute_pipeline([Write(expired_item_ids=[item_id]).build_command()])
            assert isinstance(reply, int), f"removal {item_id} got {reply}"
        assert client.take_snapshot().item_count == 0
