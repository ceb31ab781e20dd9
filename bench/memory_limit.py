"""Reports the largest resident set of any node in each phase of a cluster's life, under --memory-limit.

Needs $SNAPKNN_BINARY and the Python client. Exits with 1 if a node exceeds the limit.
"""

import argparse
import concurrent.futures
import contextlib
import json
import os
import re
import subprocess
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

import numpy as np
import psutil
from numpy.typing import NDArray

import snapknn

DIMENSION = 64
BATCH_SIZE = 250_000
ROW_BYTES = 8 + 4 * DIMENSION
TOPIC_CENTERS = 3 * np.random.default_rng(0).standard_normal((1000, DIMENSION), np.float32)


def generate_rows(first_id: int, row_count: int) -> tuple[NDArray[np.int64], NDArray[np.float32]]:
    generator = np.random.default_rng([first_id, row_count])
    centers = TOPIC_CENTERS[generator.integers(len(TOPIC_CENTERS), size=row_count)]
    return first_id + np.arange(row_count), centers + generator.standard_normal(centers.shape, np.float32)


class PhaseMeter:
    def __init__(self, client: snapknn.Client, nodes: list[psutil.Process]) -> None:
        self.client, self.nodes, self.peak_bytes = client, nodes, 0

    def get_cpu_seconds(self) -> float:
        return float(sum(sum(node.cpu_times()[:2]) for node in self.nodes))

    @contextlib.contextmanager
    def measure_phase(self, name: str) -> Iterator[None]:
        """The phase ends with a snapshot. The peak is the kernel's high-water mark, which misses no burst."""
        for node in self.nodes:
            Path(f"/proc/{node.pid}/clear_refs").write_text("5")
        start_time, start_cpu_seconds = time.monotonic(), self.get_cpu_seconds()
        yield
        self.client.take_snapshot()
        while (status := self.client.get_status())["phase"] != "idle":
            time.sleep(0.2)
        statuses = "".join(Path(f"/proc/{node.pid}/status").read_text() for node in self.nodes)
        peak_bytes = 1024 * max(map(int, re.findall(r"VmHWM:\s+(\d+)", statuses)))
        self.peak_bytes = max(self.peak_bytes, peak_bytes)
        print(
            f"{name:16} {time.monotonic() - start_time:5.1f} s, "
            f"{self.get_cpu_seconds() - start_cpu_seconds:5.1f} core-seconds, "
            f"peak {peak_bytes / 1e6:4.0f} MB, "
            f"required {max(node['required_memory_bytes'] for node in status['nodes']) / 1e6:4.0f} MB, "
            f"capacity used {status['memory_capacity_used']:.0%}",
            flush=True,
        )


def run_phases(
    client: snapknn.Client, meter: PhaseMeter, user_count: int, item_count: int, limit_bytes: int
) -> None:
    request_row_count = min(64 << 20, limit_bytes // 8) // ROW_BYTES - 10

    def run_command(name: str) -> None:
        subprocess.run([os.environ["SNAPKNN_BINARY"], name, "--endpoint", client.endpoints[0]], check=True)

    def replace_items(first_id: int) -> None:
        ids, vectors = generate_rows(first_id, request_row_count)
        client.write_atomically(item_ids=ids, item_vectors=vectors)

    with meter.measure_phase("load items"):
        for first_id in range(0, item_count, BATCH_SIZE):
            client.upsert_items(*generate_rows(first_id, min(BATCH_SIZE, item_count - first_id)))
    with meter.measure_phase("join users"):
        client.upsert_users(*generate_rows(item_count, user_count))
    with meter.measure_phase("idle"):
        time.sleep(6)
    with meter.measure_phase("largest requests"), concurrent.futures.ThreadPoolExecutor() as executor:
        list(executor.map(replace_items, (0, request_row_count)))
    with meter.measure_phase("replan"):
        run_command("replan")
    meter.nodes.pop().kill()
    with meter.measure_phase("node lost"):
        pass
    with meter.measure_phase("expire half"):
        client.expire_items(np.arange(0, item_count, 2))
    with meter.measure_phase("verify"):
        run_command("verify")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--nodes", type=int, default=4)
    parser.add_argument("--users", type=int, default=200_000)
    parser.add_argument("--items", type=int, default=2_000_000)
    parser.add_argument("--limit-mb", type=int, default=500)
    arguments = parser.parse_args()
    limit_bytes = arguments.limit_mb * 10**6
    with (
        tempfile.TemporaryDirectory(prefix="snapknn-") as directory,
        snapknn.start_local_cluster(
            directory, node_count=arguments.nodes, memory_limit=f"{arguments.limit_mb}MB"
        ) as client,
    ):
        processes = json.loads(Path(directory, "cluster.json").read_text())["processes"]
        meter = PhaseMeter(
            client, [psutil.Process(entry["pid"]) for entry in processes if entry["role"] == "node"]
        )
        run_phases(client, meter, arguments.users, arguments.items, limit_bytes)
    raise SystemExit(meter.peak_bytes > limit_bytes)


if __name__ == "__main__":
    main()
