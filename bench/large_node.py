"""Measures one node with many threads under the default schedule, on a directory that is loaded only once.

The first call on a directory loads it, and prints the times of the item load and of the initial join. Each
later call restarts the node, and prints the figures of steady snapshots and of single searches. Calls with
two binaries and two directories can therefore alternate without repeating the join. With
--restart-threads, a call instead times one restart for each thread count.
"""

import argparse
import json
import os
import statistics
import subprocess
import time
from pathlib import Path
from typing import Any

import redis

SEARCH_COUNT = 30
POLL_SECONDS = 0.05
FIGURES = ("core_seconds", "round_count", "scanned_pair_count", "lag_max_ms", "verified_user_count")


class LargeNode:
    def __init__(self, arguments: argparse.Namespace) -> None:
        self._arguments = arguments
        # This file lists the scenarios that have begun, which `snapknn bench --resume` must know.
        self._history_path = arguments.directory / "scenarios.json"

    def is_loaded(self) -> bool:
        return bool(self._history_path.exists())

    def run_command(self, *words: object) -> str:
        command = [self._arguments.binary, *map(str, words)]
        return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout

    def start_cluster(self, thread_count: int) -> None:
        flags = ["--directory", self._arguments.directory, "--threads-per-node", thread_count]
        if not self.is_loaded():
            flags += ["--nodes", self._arguments.nodes, "--shard-count", self._arguments.shard_count]
            flags += ["--metric", self._arguments.metric, "--snapshot-interval", 0]
        self.run_command("cluster", "up", *flags)

    def get_endpoint(self) -> str:
        processes = json.loads((self._arguments.directory / "cluster.json").read_text())["processes"]
        return str(next(process["endpoint"] for process in processes if process["role"] == "node"))

    def connect_client(self) -> Any:
        return redis.Redis.from_url(f"redis://{self.get_endpoint()}")

    def run_bench(self, *flags: object) -> str:
        workload = ["--slice", self._arguments.slice, "--workload", self._arguments.workload]
        return self.run_command(
            "bench",
            "--endpoint",
            self.get_endpoint(),
            *workload,
            "--lookup-rate",
            0,
            "--retry-timeout",
            "60m",
            *flags,
        )

    def load_rows(self) -> None:
        for kind, name in (("items", "item load"), ("users", "initial join")):
            start_time = time.monotonic()
            self.run_bench("--load-only", kind)
            self.connect_client().execute_command("KNN.SNAPSHOT", "TIMEOUT", 0)
            print(f"{name}: {time.monotonic() - start_time:.1f} s", flush=True)
        self.connect_client().execute_command(
            "KNN.ADMIN", "SET", "SNAPSHOT-INTERVAL", self._arguments.interval_ms
        )
        self._history_path.write_text("[]")

    def measure_snapshots(self) -> None:
        history = json.loads(self._history_path.read_text())
        self._history_path.write_text(json.dumps([*history, "steady"]))
        flags: list[object] = ["--resume", *(["--resume-after", ",".join(history)] if history else [])]
        flags += [
            "--snapshots",
            self._arguments.snapshots,
            "--warmup-snapshots",
            1,
            "--verify-every",
            1_000_000,
        ]
        snapshots = json.loads(self.run_bench(*flags, "--threads", os.cpu_count(), "--json"))["scenarios"][0][
            "snapshots"
        ]
        for name in FIGURES:
            print(f"{name}:", *(f"{snapshot['figures'].get(name, 0):.4g}" for snapshot in snapshots))
        core_seconds = statistics.mean(snapshot["figures"]["core_seconds"] for snapshot in snapshots)
        print(f"mean: {core_seconds:.1f} core-seconds per snapshot")

    def measure_restart(self, thread_count: int) -> None:
        """Starts the stopped cluster, and prints the time until its partitions answer a search."""
        start_time = time.monotonic()
        self.start_cluster(thread_count)
        client = self.connect_client()
        while True:
            try:
                client.execute_command("KNN.SEARCH", "USER", 0)
                break
            except redis.ResponseError as error:
                if not str(error).startswith("TRYAGAIN"):
                    raise
                time.sleep(POLL_SECONDS)
        total_seconds = time.monotonic() - start_time
        phase_seconds = json.loads(client.execute_command("KNN.STATUS", "NOPROBE"))["phase_seconds"]
        print(
            f"restart with {thread_count} threads: {total_seconds:.1f} s, of which shards"
            f" {phase_seconds['recover']:.2f} s and partitions {phase_seconds['rebuild']:.2f} s",
            flush=True,
        )

    def stop_cluster(self) -> None:
        self.run_command("cluster", "down", "--directory", self._arguments.directory)

    def measure_searches(self) -> None:
        client = self.connect_client()
        durations = []
        for user_id in range(SEARCH_COUNT):
            start_time = time.monotonic()
            _, entry = client.execute_command("KNN.SEARCH", "USER", user_id)
            durations.append(time.monotonic() - start_time)
            if not entry:
                raise RuntimeError(f"the search for user {user_id} returned nothing")
        median_ms, worst_ms = 1000 * statistics.median(durations), 1000 * max(durations)
        print(f"KNN.SEARCH: median {median_ms:.1f} ms, worst {worst_ms:.1f} ms")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", default="build/release/snapknn")
    parser.add_argument("--directory", type=Path, required=True)
    parser.add_argument(
        "--slice", type=float, default=0.03, help="give every call on a directory the same value"
    )
    parser.add_argument(
        "--workload", default="overlapping", help="give every call on a directory the same value"
    )
    parser.add_argument(
        "--snapshots", type=int, default=4, help="give every call on a directory the same value"
    )
    parser.add_argument("--metric", default="l2")
    parser.add_argument("--nodes", type=int, default=1)
    parser.add_argument("--threads", type=int, default=32, help="of each node")
    parser.add_argument("--interval-ms", type=int, default=30_000)
    parser.add_argument("--shard-count", type=int, default=0, help="by default that of the server")
    parser.add_argument("--restart-threads", type=int, nargs="+", metavar="COUNT", help="such as 2 32")
    arguments = parser.parse_args()
    node = LargeNode(arguments)
    try:
        if not node.is_loaded():
            node.start_cluster(arguments.threads)
            node.load_rows()
        elif arguments.restart_threads:
            for thread_count in arguments.restart_threads:
                node.stop_cluster()
                node.measure_restart(thread_count)
        else:
            node.start_cluster(arguments.threads)
            node.measure_snapshots()
            node.measure_searches()
    finally:
        node.stop_cluster()


if __name__ == "__main__":
    main()
