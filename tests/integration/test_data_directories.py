"""Processes start and work on file systems without O_TMPFILE, on full ones, and in locked directories."""

import contextlib
import ctypes
import errno
import fcntl
import os
import shutil
import signal
import socket
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import psutil
import pytest

import snapknn
from tests.support.cluster import BINARY

LOCK_HOLD_TIME_S = 7  # Exceeds the time for which `cluster up` waits for a port.


def refuse_tmpfile():
    """Makes O_TMPFILE fail in this thread and its children, as it does on overlayfs before Linux 6.10."""
    allow_action, error_action, masked_equal = 0x7FFF0000, 0x50000 | errno.EOPNOTSUPP, 7
    seccomp = ctypes.CDLL("libseccomp.so.2")
    seccomp.seccomp_init.restype = ctypes.c_void_p
    context = ctypes.c_void_p(seccomp.seccomp_init(allow_action))
    # A struct scmp_arg_cmp for the flags, which are argument 2.
    comparison = (ctypes.c_uint64 * 3)(2 | masked_equal << 32, os.O_TMPFILE, os.O_TMPFILE)
    system_call = seccomp.seccomp_syscall_resolve_name(b"openat")
    assert seccomp.seccomp_rule_add_array(context, error_action, system_call, 1, comparison) == 0
    assert seccomp.seccomp_load(context) == 0


def test_cluster_starts_without_tmpfile(start_cluster, tmp_path):
    with ThreadPoolExecutor(1, initializer=refuse_tmpfile) as executor:
        assert (
            executor.submit(os.open, tmp_path, os.O_TMPFILE | os.O_RDWR).exception().errno == errno.EOPNOTSUPP
        )
        cluster = executor.submit(start_cluster, node_count=1, dimension=1).result()
    with snapknn.Client(cluster.endpoints) as client:
        client.upsert_items([1], [[1]])
        assert client.take_snapshot().item_count == 1
    assert not list(cluster.directory.rglob(".snapknn-unlinked-*"))


@contextlib.contextmanager
def hold_lock_and_port(process):
    """Emulates a killed `process` whose memory the kernel is still freeing."""
    host, port = process.endpoint.rsplit(":", 1)
    descriptor = os.open(process.data_directory, os.O_RDONLY)
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX)
        with socket.create_server((host, int(port))):
            yield
    finally:
        os.close(descriptor)


@pytest.mark.parametrize("role", ["node", "metadata"])
@pytest.mark.parametrize("uses_launcher", [False, True])
def test_restart_waits_for_the_killed_process(start_cluster, role, uses_launcher):
    cluster = start_cluster(node_count=1, dimension=1)
    client = snapknn.Client(cluster.endpoints)
    client.upsert_items([1], [[1]])
    process, *peers = cluster.list_processes(role)
    launcher_command = [BINARY, "cluster", "up", "--directory", cluster.directory]
    command = launcher_command if uses_launcher else psutil.Process(process.pid).cmdline()
    cluster.kill([process])
    with contextlib.ExitStack() as stack:
        with hold_lock_and_port(process):
            successor = stack.enter_context(subprocess.Popen(command))
            stack.callback(successor.terminate)
            time.sleep(LOCK_HOLD_TIME_S)
            assert successor.poll() is None
        if uses_launcher:
            assert successor.wait() == 0
        cluster.kill(peers[:1])  # The metadata quorum then needs the successor.
        client.upsert_items([2], [[2]])
        assert client.take_snapshot().item_count == 2


@pytest.mark.parametrize("role", ["node", "metadata"])
def test_second_process_does_not_wait_for_a_running_one(start_cluster, role):
    process = start_cluster(node_count=1, dimension=1).list_processes(role)[0]
    command = psutil.Process(process.pid).cmdline()
    # The timeout is a third of the wait for a killed process.
    result = subprocess.run(command, capture_output=True, text=True, timeout=60, check=False)
    assert result.returncode != 0
    assert f"{process.data_directory} is in use by another process, which is running" in result.stderr


def fill_file_system(directory):
    with (directory / "other-program.log").open("ab", buffering=0) as file:
        if (byte_count := shutil.disk_usage(directory).free - (8 << 20)) > 0:
            os.posix_fallocate(file.fileno(), file.tell(), byte_count)
        for size in (1 << 20, 4096):
            with pytest.raises(OSError, match="No space left"):
                while True:
                    file.write(bytes(size))


def test_full_xfs_accepts_removals(start_cluster, tmp_path):
    """XFS refuses to create a file when it is full, whereas other file systems refuse the first write."""
    image, mount_point = tmp_path / "image", tmp_path / "mount"
    mount_point.mkdir()
    subprocess.run(["truncate", "--size=400M", image], check=True)
    subprocess.run(["/sbin/mkfs.xfs", "-q", image], check=True)
    if subprocess.run(["mount", "-o", "loop", image, mount_point], check=False).returncode != 0:
        pytest.skip("needs the permission to mount an XFS image")
    try:
        cluster = start_cluster(node_count=1, dimension=64)
        with snapknn.Client(cluster.endpoints) as client:
            client.upsert_items(range(100_000), np.random.default_rng(0).random((100_000, 64)))
            client.take_snapshot()
        cluster.stop()
        (node,) = cluster.list_processes("node")
        node.data_directory.symlink_to(shutil.move(node.data_directory, mount_point))
        cluster.start()
        (node,) = cluster.list_processes("node")
        client = snapknn.Client(cluster.endpoints, retry_timeout=60)
        client.take_snapshot()
        for item_id in range(3):  # The other program takes whatever the node has released and not used.
            node.send_signal(signal.SIGSTOP)
            fill_file_system(mount_point)
            node.send_signal(signal.SIGCONT)
            client.expire_items([item_id])
            assert client.take_snapshot(timeout=60).item_count == 99_999 - item_id
    finally:
        subprocess.run(["umount", "--lazy", mount_point], check=True)
        image.unlink()
