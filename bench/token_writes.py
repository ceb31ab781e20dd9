"""Sends single-item writes with tokens at a fixed rate, through failovers, and reports the resources used.

Half of the writes insert an item and half expire one, so the number of live items stays constant. Every write
is retried with its token until it is acknowledged. A sample is sent again after up to 10 minutes, and must
then return its original position.
"""

import argparse
import collections
import contextlib
import heapq
import multiprocessing
import os
import queue
import random
import socket
import struct
import sys
import tempfile
import time
from dataclasses import dataclass, field
from pathlib import Path

import psutil

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))

from tests.support.client import call_with_retries
from tests.support.cluster import Cluster, Process, list_group_members
from tests.support.write import Write

NODE_COUNT, DIMENSION, USER_COUNT = 4, 64, 1000
LIVE_ITEMS_PER_WRITER = 25_000
MAX_PIPELINE_LENGTH = 4000
MIN_PIPELINE_PERIOD_S = 0.01
TOKEN_LIFETIME_S = 600
RECHECK_PERIOD_S = 0.2
RESTART_DELAY_S = 20


@dataclass
class WriterReport:
    acknowledged_count: int = 0
    rechecked_count: int = 0
    max_delay_s: float = 0  # From the time at which a write was due to its acknowledgment.
    error_counts: collections.Counter[str] = field(default_factory=collections.Counter)

    def add_report(self, other: "WriterReport") -> None:
        self.acknowledged_count += other.acknowledged_count
        self.rechecked_count += other.rechecked_count
        self.max_delay_s = max(self.max_delay_s, other.max_delay_s)
        self.error_counts += other.error_counts


def encode_command(*arguments: bytes) -> bytes:
    return b"*%d\r\n" % len(arguments) + b"".join(b"$%d\r\n%b\r\n" % (len(part), part) for part in arguments)


class Writer:
    """Pipelines writes on one connection, and moves to the next node after a connection error."""

    def __init__(self, index: int, endpoints: list[str]) -> None:
        self._index = index
        self._endpoints = collections.deque(endpoints)
        self._endpoints.rotate(-index)
        self._connection: socket.socket | None = None
        self.report = WriterReport()

    def _encode_write(self, number: int) -> bytes:
        prefix = (b"KNN.WRITE", b"FORMAT", b"BLOB", b"REQUEST", b"%d-%d" % (self._index, number))
        item_id = (self._index << 48) + number // 2
        if number % 2:
            return encode_command(*prefix, b"EXPIRE", struct.pack("<Q", item_id))
        vector = struct.pack(f"<{DIMENSION}f", *random.randbytes(DIMENSION))
        return encode_command(*prefix, b"ITEMS", struct.pack("<Q", item_id + LIVE_ITEMS_PER_WRITER), vector)

    def _send_pipeline(self, commands: list[bytes]) -> list[bytes]:
        try:
            if self._connection is None:
                host, port = self._endpoints[0].rsplit(":", 1)
                self._connection = socket.create_connection((host, int(port)), timeout=60)
            self._connection.sendall(b"".join(commands))
            with self._connection.makefile("rb") as reader:
                replies = [reader.readline() for _ in commands]
            if replies[-1].endswith(b"\n"):
                return replies
        except OSError:
            pass
        self._connection = None
        self._endpoints.rotate(-1)
        return [b"-DISCONNECTED"] * len(commands)

    def _send_with_retries(self, commands: list[bytes]) -> dict[bytes, int]:
        positions = {}
        while commands:
            for command, reply in zip(commands, self._send_pipeline(commands), strict=True):
                if reply.startswith(b":"):
                    positions[command] = int(reply[1:])
                elif reply.startswith(b"-INVALID"):
                    raise RuntimeError(reply.decode())
                else:
                    self.report.error_counts[reply[1:].split()[0].decode()] += 1
            if commands := [command for command in commands if command not in positions]:
                time.sleep(0.05)
        return positions

    def run_writes(self, rate: float, reports: queue.Queue[WriterReport]) -> None:
        start_time = last_recheck_time = time.monotonic()
        sent_count = 0
        rechecks: list[tuple[float, bytes, int]] = []
        while True:
            time.sleep(max(0, start_time + sent_count / rate + MIN_PIPELINE_PERIOD_S - time.monotonic()))
            send_time = time.monotonic()
            due_count = min(int((send_time - start_time) * rate) + 1, sent_count + MAX_PIPELINE_LENGTH)
            commands = [self._encode_write(number) for number in range(sent_count, due_count)]
            expected = {}
            while rechecks and rechecks[0][0] <= send_time:
                _, command, position = heapq.heappop(rechecks)
                expected[command] = position
            positions = self._send_with_retries([*commands, *expected])
            if not expected.items() <= positions.items():
                raise RuntimeError("a retried write did not return its original position")
            delay_s = time.monotonic() - start_time - sent_count / rate
            self.report.add_report(WriterReport(len(commands), len(expected), delay_s))
            sent_count = due_count
            if send_time >= last_recheck_time + RECHECK_PERIOD_S:
                last_recheck_time = send_time
                recheck_time = send_time + random.uniform(0, TOKEN_LIFETIME_S)
                heapq.heappush(rechecks, (recheck_time, commands[0], positions[commands[0]]))
                reports.put(self.report)
                self.report = WriterReport()


def list_file_sizes(processes: list[Process]) -> list[int]:
    sizes = []
    for process in processes:
        for directory, _, names in os.walk(process.data_directory):
            for name in names:
                with contextlib.suppress(FileNotFoundError):
                    sizes.append(Path(directory, name).stat().st_size)
    return sizes


def measure_resident_bytes(process: Process) -> int:
    with contextlib.suppress(psutil.Error):
        return sum(member.memory_info().rss for member in list_group_members(process.pid))
    return 0


def measure_resources(cluster: Cluster) -> dict[str, int]:
    nodes, members = cluster.list_processes("node"), cluster.list_processes("metadata")
    node_file_sizes = list_file_sizes(nodes)
    return {
        "node_files": len(node_file_sizes),
        "node_disk_mb": sum(node_file_sizes) // 10**6,
        "max_node_memory_mb": max(map(measure_resident_bytes, nodes)) // 10**6,
        "metadata_disk_mb": sum(list_file_sizes(members)) // 10**6,
        "max_metadata_memory_mb": max(map(measure_resident_bytes, members)) // 10**6,
    }


def kill_coordinator(cluster: Cluster) -> None:
    name = call_with_retries(cluster.connect().get_status)["coordinator"]
    cluster.kill(node for node in cluster.list_processes("node") if node.name == name)
    print(f"killed the coordinator {name}", flush=True)


def observe_minute(cluster: Cluster, end_time: float, has_failover: bool) -> dict[str, int]:
    """Returns the peak of each resource until `end_time`."""
    if has_failover:
        kill_coordinator(cluster)
        time.sleep(RESTART_DELAY_S)
        cluster.start()
    samples = [measure_resources(cluster)]
    while (remaining_s := end_time - time.monotonic()) > 5:
        time.sleep(4)
        samples.append(measure_resources(cluster))
    time.sleep(max(0, remaining_s))
    return {name: max(sample[name] for sample in samples) for name in samples[0]}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rate", type=float, default=20_000, help="writes per second")
    parser.add_argument("--minutes", type=int, default=60)
    parser.add_argument("--failover-minutes", type=int, nargs="*", default=[20, 40])
    options = parser.parse_args()
    with contextlib.ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        cluster = Cluster(
            directory, node_count=NODE_COUNT, dimension=DIMENSION, k=50, snapshot_interval_ms=30_000
        )
        stack.callback(cluster.close)
        cluster.start()
        users = Write(user_ids=range(USER_COUNT), user_vectors=list(random.randbytes(USER_COUNT * DIMENSION)))
        call_with_retries(lambda: cluster.connect().send_write(users))

        reports: queue.Queue[WriterReport] = stack.enter_context(multiprocessing.Manager()).Queue()
        writers = [
            multiprocessing.Process(
                target=Writer(index, cluster.endpoints).run_writes, args=(options.rate / NODE_COUNT, reports)
            )
            for index in range(NODE_COUNT)
        ]
        for writer in writers:
            writer.start()
            stack.callback(writer.kill)
        start_time = time.monotonic()
        for minute in range(1, options.minutes + 1):
            peaks = observe_minute(cluster, start_time + 60 * minute, minute in options.failover_minutes)
            if not all(writer.is_alive() for writer in writers):
                sys.exit("a writer has failed")
            total = WriterReport()
            while not reports.empty():
                total.add_report(reports.get())
            record = call_with_retries(cluster.connect().get_record)
            print(
                f"minute={minute} writes_per_s={total.acknowledged_count / 60:.0f}",
                f"max_delay_s={total.max_delay_s:.2f} rechecked={total.rechecked_count}",
                f"items={record['item_count']} lag_ms={record['lag_ms']}",
                *(f"{name}={value}" for name, value in peaks.items()),
                f"load={os.getloadavg()[0]:.0f} errors={dict(total.error_counts)}",
                flush=True,
            )


if __name__ == "__main__":
    main()
