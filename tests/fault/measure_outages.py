"""Measures how a fault delays snapshots, writes and default lookups under a steady load, and verifies lists.

With --fault it starts a local cluster, and injects that fault once per run. With --endpoint it uses an empty
cluster with the default settings and a snapshot interval of 1 s, and the caller injects the faults. Each run
prints one line of JSON.
"""

import argparse
import contextlib
import functools
import json
import os
import random
import signal
import tempfile
import threading
import time
import uuid
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import asdict, dataclass, field
from pathlib import Path

import numpy as np
import redis

from tests.support.client import CONNECTION_ERRORS, Client, Lookup, Result, call_with_retries
from tests.support.cluster import Cluster, Process
from tests.support.oracle import Oracle
from tests.support.vectors import VectorSource
from tests.support.write import Write

DIMENSION, K = 64, 50
USER_COUNT, ITEM_COUNT, SAMPLE_SIZE = 10_000, 50_000, 1000
# These are the full-size rates: 100,000 inserts, 100,000 expiries and 15,000 user updates per 30 s.
WRITE_PERIOD_S, ITEMS_PER_WRITE, USERS_PER_WRITE = 0.3, 1000, 150
LOOKUP_PERIOD_S = 0.01
REQUEST_TIMEOUT_S = 2
MAX_STEADY_LAG_S = 1


@dataclass
class Report:
    start_unix_time_s: float = field(default_factory=lambda: round(time.time(), 1))
    max_lag_s: float = 0
    max_visibility_s: float = 0  # From a write's first attempt to the publication of a snapshot that has it.
    max_write_s: float = 0
    failed_write_count: int = 0
    max_lookup_pause_s: list[float] = field(default_factory=list)  # One per node.
    late_snapshots: list[tuple[float, float]] = field(default_factory=list)  # Seconds into the run, and lag.
    status_changes: list[tuple[float, str]] = field(default_factory=list)


@dataclass(frozen=True)
class Sample:
    cutoff_position: int
    user_ids: list[int]
    lookup: Lookup


class FailoverClient:
    """Uses the first of `endpoints` until a connection to it fails, and then the next one."""

    def __init__(self, endpoints: list[str]) -> None:
        self._clients = [Client(endpoint, REQUEST_TIMEOUT_S) for endpoint in endpoints]
        self.failure_count = 0

    def call_node(self, request: Callable[[Client], Result]) -> Result:
        def attempt_request() -> Result:
            try:
                return request(self._clients[0])
            except (redis.ResponseError, *CONNECTION_ERRORS) as error:
                self.failure_count += 1
                if isinstance(error, CONNECTION_ERRORS):
                    self._clients.append(self._clients.pop(0))
                raise

        return call_with_retries(attempt_request)


class Load:
    def __init__(self, endpoints: list[str]) -> None:
        self._endpoints = endpoints
        self._generator = np.random.default_rng(0)
        self._vectors = VectorSource(DIMENSION, np.random.default_rng(1))
        self._writes: dict[int, Write] = {}  # By position.
        self._attempt_times: dict[int, float] = {}  # The writes that are not visible yet, by position.
        self._samples: list[Sample] = []
        self._stopped = threading.Event()
        client = FailoverClient(endpoints)
        position = self._send_write(client, self._create_write(range(ITEM_COUNT), range(USER_COUNT)))
        client.call_node(lambda node: node.get_record(position=position))

    def _create_write(self, item_ids: range, user_ids: range) -> Write:
        return Write(
            item_ids=item_ids,
            item_vectors=self._vectors.draw_vectors(len(item_ids)),
            expired_item_ids=np.array(item_ids) - ITEM_COUNT if item_ids.start > 0 else None,
            user_ids=np.array(user_ids) % USER_COUNT,
            user_vectors=self._vectors.draw_vectors(len(user_ids)),
        )

    def _send_write(self, client: FailoverClient, write: Write) -> int:
        token, start_time = uuid.uuid4().hex, time.time()
        position = client.call_node(lambda node: node.send_write(write, token))
        self._writes[position], self._attempt_times[position] = write, start_time
        return position

    def _run_writes(self, client: FailoverClient, report: Report) -> None:
        while not self._stopped.is_set():
            index, start_time = len(self._writes) - 1, time.time()
            item_id, user_id = ITEM_COUNT + index * ITEMS_PER_WRITE, index * USERS_PER_WRITE
            write = self._create_write(
                range(item_id, item_id + ITEMS_PER_WRITE), range(user_id, user_id + USERS_PER_WRITE)
            )
            self._send_write(client, write)
            report.max_write_s = max(report.max_write_s, round(time.time() - start_time, 2))
            self._stopped.wait(start_time + WRITE_PERIOD_S - time.time())
        report.failed_write_count = client.failure_count

    def _measure_lookup_pause(self, endpoint: str) -> float:
        client, reply_times = Client(endpoint, REQUEST_TIMEOUT_S), [time.time()]
        while not self._stopped.wait(LOOKUP_PERIOD_S):
            with contextlib.suppress(redis.ResponseError, *CONNECTION_ERRORS):
                client.get_lists([len(reply_times) % USER_COUNT])
                reply_times.append(time.time())
        return round(float(np.diff([*reply_times, time.time()]).max()), 2)

    def _read_sample(self, client: FailoverClient) -> Sample:
        """Half of the users are those whose vectors were written most recently."""
        end_id = (len(self._writes) - 1 - len(self._attempt_times)) * USERS_PER_WRITE
        changed_ids = np.arange(end_id - SAMPLE_SIZE // 2, end_id) % USER_COUNT
        user_ids = [*changed_ids.tolist(), *self._generator.choice(USER_COUNT, SAMPLE_SIZE // 2).tolist()]
        lookup = client.call_node(lambda node: node.get_lists(user_ids))
        record = client.call_node(lambda node: node.get_record(lookup.snapshot))
        return Sample(record["cutoff_position"], user_ids, lookup)

    def _watch_snapshots(self, client: FailoverClient, report: Report) -> Sample:
        """Returns a sample from just after the snapshot with the largest lag."""
        sample = self._read_sample(client)
        snapshot = sample.lookup.snapshot
        while not self._stopped.wait(0.02):
            status = client.call_node(Client.get_status)
            elapsed_s = round(time.time() - report.start_unix_time_s, 1)
            states = [
                f"{node['name']} {node['state']}" for node in status["nodes"] if node["state"] != "live"
            ]
            summary = ", ".join([f"{status['coordinator']} coordinates", *states])
            if not report.status_changes or report.status_changes[-1][1] != summary:
                report.status_changes.append((elapsed_s, summary))
            while snapshot < status["snapshot"]["snapshot"]:
                snapshot += 1
                record = client.call_node(functools.partial(Client.get_record, snapshot=snapshot))
                for position in [p for p in list(self._attempt_times) if p <= record["cutoff_position"]]:
                    visibility_s = round(time.time() - self._attempt_times.pop(position), 2)
                    report.max_visibility_s = max(report.max_visibility_s, visibility_s)
                lag_s = record["lag_ms"] / 1000
                if lag_s > MAX_STEADY_LAG_S:
                    report.late_snapshots.append((elapsed_s, lag_s))
                if lag_s > report.max_lag_s:
                    report.max_lag_s, sample = lag_s, self._read_sample(client)
        return sample

    @contextlib.contextmanager
    def measure_run(self, write_endpoints: list[str]) -> Iterator[None]:
        """Runs the load during the `with` block and until the next snapshot, and then prints the report."""
        report = Report()
        self._stopped.clear()
        self._attempt_times.clear()
        with ThreadPoolExecutor(len(self._endpoints) + 2) as executor:
            writer = executor.submit(self._run_writes, FailoverClient(write_endpoints), report)
            watcher = executor.submit(self._watch_snapshots, FailoverClient(write_endpoints), report)
            pauses = executor.map(self._measure_lookup_pause, self._endpoints)
            try:
                yield
                last_position = max(list(self._writes))
                FailoverClient(write_endpoints).call_node(
                    lambda node: node.get_record(position=last_position)
                )
                time.sleep(WRITE_PERIOD_S)
            finally:
                self._stopped.set()
        writer.result()
        self._samples.append(watcher.result())
        report.max_lookup_pause_s = list(pauses)
        print(json.dumps(asdict(report)), flush=True)

    def verify_samples(self) -> None:
        oracle = Oracle(DIMENSION, K, "l2", 0)
        for sample in self._samples:
            for position in [position for position in self._writes if position <= sample.cutoff_position]:
                oracle.apply_write(self._writes.pop(position))
            oracle.take_snapshot(0)
            expected_lists = oracle.compute_lists((oracle.snapshot, user_id) for user_id in sample.user_ids)
            for user_id, entry in zip(sample.user_ids, sample.lookup.entries, strict=True):
                if entry != expected_lists[oracle.snapshot, user_id]:
                    raise SystemExit(f"user {user_id} has a wrong list in snapshot {sample.lookup.snapshot}")
        print(f"verified {SAMPLE_SIZE} users in each of {len(self._samples)} snapshots")


def stop_process(process: Process, duration_s: float, signal_number: int) -> None:
    process.send_signal(signal_number)
    time.sleep(duration_s)
    process.send_signal(signal.SIGCONT)


def starve_process(process: Process, duration_s: float) -> None:
    """Lets `process` run for 5% of the time, with pauses that are far below the failure timeout."""
    deadline = time.monotonic() + duration_s
    while time.monotonic() < deadline:
        os.kill(process.pid, signal.SIGSTOP)
        time.sleep(0.19)
        os.kill(process.pid, signal.SIGCONT)
        time.sleep(0.01)


FAULTS: dict[str, Callable[[Process, float], None]] = {
    "kill": functools.partial(stop_process, signal_number=signal.SIGKILL),
    "pause": functools.partial(stop_process, signal_number=signal.SIGSTOP),
    "terminate": functools.partial(stop_process, signal_number=signal.SIGTERM),
    "starve": starve_process,
}


def measure_local_faults(cluster: Cluster, arguments: argparse.Namespace) -> Load:
    cluster.start()
    load = Load(cluster.endpoints)
    for _ in range(arguments.runs):
        coordinator_name = call_with_retries(cluster.connect().get_status)["coordinator"]
        nodes = sorted(cluster.list_processes("node"), key=lambda node: node.name != coordinator_name)
        target = nodes.pop(0 if arguments.target == "coordinator" else -1)
        with load.measure_run([node.endpoint for node in nodes]):
            time.sleep(random.uniform(2, 3))
            FAULTS[arguments.fault](target, arguments.duration_s)
        cluster.start()
        cluster.wait_until_healthy()
    return load


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    mode = parser.add_mutually_exclusive_group(required=True)
    mode.add_argument("--fault", choices=FAULTS)
    mode.add_argument("--endpoint", nargs="+", help="all nodes; the first one receives the writes")
    parser.add_argument("--target", choices=("coordinator", "node"), default="coordinator")
    parser.add_argument("--nodes", type=int, default=7, help="the size of the local cluster")
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--duration-s", type=float, default=15, help="the duration of each run's fault")
    arguments = parser.parse_args()
    if arguments.endpoint:
        load = Load(arguments.endpoint)
        for _ in range(arguments.runs):
            with load.measure_run(arguments.endpoint):
                time.sleep(arguments.duration_s)
    else:
        with tempfile.TemporaryDirectory(prefix="snapknn-") as directory:
            cluster = Cluster(
                Path(directory),
                node_count=arguments.nodes,
                dimension=DIMENSION,
                k=K,
                snapshot_interval_ms=1000,
            )
            with contextlib.closing(cluster):
                load = measure_local_faults(cluster, arguments)
    load.verify_samples()


if __name__ == "__main__":
    main()
