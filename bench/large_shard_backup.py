"""Measures the time, memory, lags and lookup latencies of a full-size shard's backup under a steady load.

The first call on a directory loads it. Calls with several binaries or memory limits can then alternate.
"""

import argparse
import json
import os
import subprocess
import tempfile
import time
from pathlib import Path
from typing import Any

import redis

WORKLOAD = (
    "--users 780000 --items 5200000 --workload separated --inserts 1000 --expiries 1000 --user-updates 150"
)
INTERVAL_S = 3


def read_peak_megabytes(pid: int) -> int:
    fields = dict(line.split(":", 1) for line in Path(f"/proc/{pid}/status").read_text().splitlines())
    return int(fields["VmHWM"].split()[0]) * 1024 // 10**6


class LargeShard:
    def __init__(self, binary: str, directory: Path) -> None:
        node = next(
            process
            for process in json.loads((directory / "cluster.json").read_text())["processes"]
            if process["role"] == "node"
        )
        self._binary, self._endpoint, self._pid = binary, node["endpoint"], node["pid"]
        self._client: Any = redis.Redis.from_url(f"redis://{self._endpoint}")
        # This file lists the scenarios that have begun, which `snapknn bench --resume` must know.
        self._history_path = directory / "scenarios.json"

    def _build_command(self, name: str, flags: str) -> list[str]:
        return [self._binary, name, "--endpoint", self._endpoint, "--retry-timeout", "10m", *flags.split()]

    def _get_record_field(self, name: str) -> int:
        record = self._client.execute_command("KNN.INFO")
        return int(record[record.index(name.encode()) + 1])

    def load_rows(self) -> None:
        if self._history_path.exists():
            return
        for kind in ("items", "users"):
            subprocess.run(self._build_command("bench", f"{WORKLOAD} --load-only {kind}"), check=True)
            self._client.execute_command("KNN.SNAPSHOT", "TIMEOUT", 0)
        self._client.execute_command("KNN.ADMIN", "SET", "SNAPSHOT-INTERVAL", 1000 * INTERVAL_S)
        self._history_path.write_text("[]")

    def _time_backup(self, parent_directory: Path) -> None:
        # This resets the kernel's high-water mark.
        Path(f"/proc/{self._pid}/clear_refs").write_text("5")
        initial_megabytes, first_snapshot = read_peak_megabytes(self._pid), self._get_record_field("snapshot")
        with tempfile.TemporaryDirectory(dir=parent_directory) as directory:
            start_time = time.monotonic()
            backup = subprocess.Popen(self._build_command("backup", f"--directory {directory}"))
            _, status, usage = os.wait4(backup.pid, 0)
            duration = time.monotonic() - start_time
        if status != 0:
            raise RuntimeError(f"the backup ended with wait status {status}")
        print(
            f"backup: {duration:.1f} s, snapshots {first_snapshot} to {self._get_record_field('snapshot')};"
            f" peak of the tool: {usage.ru_maxrss * 1024 // 10**6} MB;"
            f" of the node: {initial_megabytes} MB before, {read_peak_megabytes(self._pid)} MB after"
        )

    def measure_backup(self, parent_directory: Path) -> None:
        history = json.loads(self._history_path.read_text())
        self._history_path.write_text(json.dumps([*history, "steady"]))
        flags = f"{WORKLOAD} --lookup-rate 10000 --snapshots 10 --warmup-snapshots 1 --verify-every 1000000"
        flags += " --threads 2 --json --resume" + (f" --resume-after {','.join(history)}" if history else "")
        self._client.execute_command("KNN.SNAPSHOT", "TIMEOUT", 0)
        initial_position = self._get_record_field("cutoff_position")
        with subprocess.Popen(self._build_command("bench", flags), stdout=subprocess.PIPE) as bench:
            while self._get_record_field("cutoff_position") == initial_position and bench.poll() is None:
                time.sleep(0.2)
            time.sleep(3 * INTERVAL_S)
            self._time_backup(parent_directory)
            snapshots = json.loads(bench.communicate()[0])["scenarios"][0]["snapshots"]
        print("snapshot:", *(snapshot["snapshot"] for snapshot in snapshots))
        for name in ("lag_max_ms", "lookup_p99_ms"):
            print(f"{name}:", *(f"{snapshot['figures'][name]:.3g}" for snapshot in snapshots))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", default="build/release/snapknn")
    parser.add_argument("--directory", type=Path, required=True)
    parser.add_argument("--backup-parent", type=Path, default=Path("/dev/shm"), help="needs 1.7 GB")
    parser.add_argument("--memory-limit", default="8GB")
    arguments = parser.parse_args()
    flags = ["--directory", arguments.directory]
    start_flags = [*flags, "--memory-limit", arguments.memory_limit]
    if not arguments.directory.exists():
        start_flags += ["--nodes", "1", "--shard-count", "1", "--snapshot-interval", "0"]
    try:
        subprocess.run([arguments.binary, "cluster", "up", *start_flags], check=True)
        shard = LargeShard(arguments.binary, arguments.directory)
        shard.load_rows()
        shard.measure_backup(arguments.backup_parent)
    finally:
        subprocess.run([arguments.binary, "cluster", "down", *flags], check=True)


if __name__ == "__main__":
    main()
