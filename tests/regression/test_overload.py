"""Load without any fault neither starves the rounds nor evicts healthy nodes."""

import contextlib
import os
import pathlib
import re
import signal
import socket
import threading
import time

import numpy as np
import psutil
import pytest

import snapknn
from tests.known_issues.loads import TopicGenerator, pipeline_lookups
from tests.support.client import wait_until
from tests.support.processes import find_coordinator, start_process, stop_process


def pin_to_one_core(nodes):
    core = max(os.sched_getaffinity(0))
    for node in nodes:
        for thread in psutil.Process(node.pid).threads():
            with contextlib.suppress(ProcessLookupError):
                os.sched_setaffinity(thread.id, [core])


def is_listening(endpoint):
    with contextlib.suppress(OSError), socket.create_connection(endpoint.split(":")):
        return True
    return False


def check_no_eviction(cluster, cause, duration_s):
    for _ in range(duration_s):
        time.sleep(1)
        logs = "".join(path.read_text(errors="replace") for path in cluster.directory.glob("logs/node-*.log"))
        assert logs
        evictions = re.findall(rf"continuing without \S+, because (?:{cause}).*", logs)
        assert not evictions


@contextlib.contextmanager
def check_worker_share(node):
    """Compares CPU times of the node's own threads, which other load on the machine does not change.

    Only the periods count in which a thread beside the event loop is runnable.
    """
    total_ns = np.zeros(2)
    is_done = threading.Event()

    def read_threads():
        run_times_ns, has_runnable_worker = np.zeros(2), False
        for path in pathlib.Path(f"/proc/{node.pid}/task").iterdir():
            is_worker = int(path.name) != node.pid
            with contextlib.suppress(OSError):
                run_times_ns[int(is_worker)] += int((path / "schedstat").read_text().split()[0])
                has_runnable_worker |= is_worker and ") R " in (path / "stat").read_text()
        return run_times_ns, has_runnable_worker

    def add_periods():
        previous_ns, was_runnable = read_threads()
        while not is_done.wait(0.02):
            current_ns, is_runnable = read_threads()
            total_ns[:] += (current_ns - previous_ns) * (was_runnable and is_runnable)
            previous_ns, was_runnable = current_ns, is_runnable

    sampler = threading.Thread(target=add_periods)
    sampler.start()
    try:
        yield
    finally:
        is_done.set()
        sampler.join()
    loop_seconds, worker_seconds = total_ns / 1e9
    assert 0 < loop_seconds <= 5 * worker_seconds


def test_lookups_leave_a_round_and_a_restart_a_share_of_the_core(start_cluster):
    flags = ["--memory-limit", "1GB"]
    cluster = start_cluster(node_count=1, dimension=64, k=50, thread_count=1, flags=flags)
    generator = TopicGenerator(64)
    with snapknn.Client(cluster.endpoints, lookup_timeout=30) as client:
        generator.load_rows(client, 100_000, 10_000)
        (node,) = cluster.list_processes("node")
        pin_to_one_core([node])
        with pipeline_lookups(node.endpoint, connection_count=4), check_worker_share(node):
            client.wait_until_visible(client.upsert_users(range(10_000), generator.generate_vectors(10_000)))

        # The paused metadata member holds back the recovery until the lookups run.
        command = stop_process(node)
        members = cluster.list_processes("metadata")
        for member in members:
            member.send_signal(signal.SIGSTOP)
        start_process(cluster, node, command)
        (node,) = cluster.list_processes("node")
        wait_until(lambda: is_listening(node.endpoint), "the node listens")
        pin_to_one_core([node])
        with pipeline_lookups(node.endpoint, connection_count=4), check_worker_share(node):
            for member in members:
                member.send_signal(signal.SIGCONT)
            client.take_snapshot()


def test_pipelined_lookups_evict_no_node(start_cluster):
    cluster = start_cluster(node_count=4, snapshot_interval_ms=1000, flags=["--memory-limit", "1GB"])
    with snapknn.Client(cluster.endpoints, lookup_timeout=30) as client:
        TopicGenerator(cluster.dimension).load_rows(client, 1000, 1000)
    with pipeline_lookups(find_coordinator(cluster).endpoint):
        check_no_eviction(cluster, "the coordinator cannot reach it", 30)


@pytest.mark.slow
def test_equal_shortage_of_cpu_evicts_no_node(start_cluster):
    """The shares are equal only if the kernel schedules by session (kernel.sched_autogroup_enabled).

    While it runs, the etcd members of other clusters on the machine may stall for 30 s.
    """
    flags = ["--memory-limit", "1GB", "--failure-timeout", "3s"]
    cluster = start_cluster(node_count=64, dimension=64, k=50, thread_count=1, flags=flags)
    generator = TopicGenerator(64, topic_count=1)
    with snapknn.Client(cluster.endpoints, lookup_timeout=30) as client:
        generator.load_rows(client, 300_000, 20_000)
        client.upsert_users(range(250_000), generator.generate_vectors(250_000))
        client.set_snapshot_interval(1000)
    pin_to_one_core(cluster.list_processes("node"))
    check_no_eviction(cluster, "its process is paused|its CPU or network|its disk", 180)
