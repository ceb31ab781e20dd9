"""Load without any fault delays rounds and evicts healthy nodes."""

import contextlib
import os
import re
import time

import numpy as np
import psutil
import pytest

import snapknn
from tests.known_issues.expected_failure import check_promise, expect_failure
from tests.known_issues.loads import TopicGenerator, pipeline_lookups
from tests.support.processes import find_coordinator


def pin_to_one_core(nodes):
    core = max(os.sched_getaffinity(0))
    for node in nodes:
        for thread in psutil.Process(node.pid).threads():
            with contextlib.suppress(ProcessLookupError):
                os.sched_setaffinity(thread.id, [core])


def check_no_eviction(cluster, cause, duration_s):
    for _ in range(duration_s):
        time.sleep(1)
        logs = "".join(path.read_text(errors="replace") for path in cluster.directory.glob("logs/node-*.log"))
        assert logs
        evictions = re.findall(rf"continuing without \S+, because (?:{cause}).*", logs)
        check_promise(not evictions, evictions)


@expect_failure("nothing bounds the event loop's share of a core", is_deterministic=False)
def test_lookups_leave_a_round_a_share_of_the_core(start_limited_cluster):
    """Compares CPU times of the node's own threads, which other load on the machine does not change."""
    cluster, client = start_limited_cluster(1000, node_count=1, dimension=64, k=50)
    generator = TopicGenerator(64)
    generator.load_rows(client, 100_000, 10_000)
    (node,) = cluster.list_processes("node")
    pin_to_one_core([node])

    def read_cpu_seconds():
        times = {
            thread.id: thread.user_time + thread.system_time for thread in psutil.Process(node.pid).threads()
        }
        return np.array([times.pop(node.pid), sum(times.values())])

    with pipeline_lookups(node.endpoint, connection_count=4):
        start_seconds = read_cpu_seconds()
        client.wait_until_visible(client.upsert_users(range(10_000), generator.generate_vectors(10_000)))
        loop_seconds, compute_seconds = read_cpu_seconds() - start_seconds
    observation = f"the event loop took {loop_seconds:.1f} s, and the other threads {compute_seconds:.1f} s"
    check_promise(loop_seconds <= 5 * compute_seconds, observation)


@expect_failure("pings wait behind forwarded lookups", is_deterministic=False)
def test_pipelined_lookups_evict_no_node(start_cluster):
    cluster = start_cluster(node_count=4, snapshot_interval_ms=1000, flags=["--memory-limit", "1GB"])
    with snapknn.Client(cluster.endpoints, lookup_timeout=30) as client:
        TopicGenerator(cluster.dimension).load_rows(client, 1000, 1000)
    with pipeline_lookups(find_coordinator(cluster).endpoint):
        check_no_eviction(cluster, "the coordinator cannot reach it", 30)


@pytest.mark.slow
@expect_failure("a wait for the CPU counts as a pause", is_deterministic=False)
def test_equal_shortage_of_cpu_evicts_no_node(start_cluster):
    """The shares are equal only if the kernel schedules by session (kernel.sched_autogroup_enabled)."""
    flags = ["--memory-limit", "1GB", "--failure-timeout", "3s"]
    cluster = start_cluster(node_count=64, dimension=64, k=50, thread_count=1, flags=flags)
    generator = TopicGenerator(64, topic_count=1)
    with snapknn.Client(cluster.endpoints, lookup_timeout=30) as client:
        generator.load_rows(client, 300_000, 20_000)
        client.upsert_users(range(250_000), generator.generate_vectors(250_000))
        client.set_snapshot_interval(1000)
    pin_to_one_core(cluster.list_processes("node"))
    check_no_eviction(cluster, "its process is paused|its CPU or network", 180)
