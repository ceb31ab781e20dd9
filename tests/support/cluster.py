"""A local cluster of real processes, started by `snapknn cluster up`."""

import contextlib
import json
import os
import signal
import subprocess
import unittest
from collections.abc import Iterable
from dataclasses import dataclass
from pathlib import Path

import psutil

from tests.support.client import Client, call_with_retries, is_healthy, wait_until
from tests.support.crashes import check_logs, expected_exit_pids
from tests.support.oracle import DEFAULT_EXCLUSION_LIMIT

REPOSITORY_DIRECTORY = Path(__file__).resolve().parents[2]
BINARY = Path(os.environ.get("SNAPKNN_BINARY", REPOSITORY_DIRECTORY / "build/release/snapknn")).resolve()


def run_snapknn(
    *arguments: object, check: bool = True, timeout_s: float = 300
) -> subprocess.CompletedProcess[str]:
    """Runs the binary and captures its output. With `check`, asserts that the exit code is 0."""
    command = [str(BINARY), *map(str, arguments)]
    # `cluster up` replaces a process that has crashed, and `cluster down` ends the others too.
    cluster = None
    if command[1:2] == ["cluster"] and "--directory" in command:
        cluster = Cluster(Path(command[command.index("--directory") + 1]))
        cluster.check_processes()
    result = subprocess.run(command, capture_output=True, text=True, timeout=timeout_s, check=False)
    # A failed `cluster up` reports the exits that it has seen.
    if cluster and (command[2] == "down" or result.returncode != 0):
        cluster.expect_exits(process for process in cluster.list_processes() if not process.is_running())
    if check:
        assert result.returncode == 0, f"{command} exited with {result.returncode}:\n{result.stderr}"
    return result


def list_group_members(group_id: int) -> list[psutil.Process]:
    """Returns the processes of a process group that have not exited."""
    members = []
    for pid in psutil.pids():
        with contextlib.suppress(ProcessLookupError, psutil.Error):
            if os.getpgid(pid) == group_id:
                member = psutil.Process(pid)
                # The first thread of a killed process is a zombie while the others still hold its sockets.
                if member.status() != psutil.STATUS_ZOMBIE or member.num_threads() > 1:
                    members.append(member)
    return members


@dataclass(frozen=True)
class Process:
    """An entry of cluster.json."""

    name: str
    role: str
    pid: int
    data_directory: Path
    endpoint: str
    http_endpoint: str | None

    def is_running(self) -> bool:
        return bool(list_group_members(self.pid))

    def read_peak_resident_bytes(self) -> int:
        """Returns the kernel's high-water mark of the resident set since the process started."""
        if "SNAPKNN_IS_SANITIZED" in os.environ:
            raise unittest.SkipTest("the peak includes the sanitizer's own memory")
        fields = dict(
            line.split(":", 1) for line in Path(f"/proc/{self.pid}/status").read_text().splitlines()
        )
        return int(fields["VmHWM"].split()[0]) * 1024

    def send_signal(self, signal_number: int) -> None:
        """Signals the whole group. Does nothing if it has exited, even if `pid` has been reused."""
        with contextlib.suppress(ProcessLookupError, psutil.Error):
            cluster_directory = str(self.data_directory.parent)
            if any(
                cluster_directory in " ".join(member.cmdline()) for member in list_group_members(self.pid)
            ):
                os.killpg(self.pid, signal_number)


class Cluster:
    """`flags` are passed to the first `cluster up`, after those that the other parameters imply."""

    def __init__(
        self,
        directory: Path,
        *,
        node_count: int = 3,
        dimension: int = 8,
        k: int = 5,
        metric: str = "l2",
        snapshot_interval_ms: int = 0,
        window_ms: int = 0,
        exclusion_limit: int | None = None,
        thread_count: int = 2,
        flags: Iterable[object] = (),
    ) -> None:
        self.directory = directory
        self.node_count, self.dimension, self.k, self.metric = node_count, dimension, k, metric
        self.window_ms = window_ms
        self.exclusion_limit = DEFAULT_EXCLUSION_LIMIT if exclusion_limit is None else exclusion_limit
        self._creation_flags = [
            *("--nodes", node_count, "--threads-per-node", thread_count),
            *("--dimension", dimension, "--k", k, "--metric", metric),
            *("--snapshot-interval", f"{snapshot_interval_ms}ms" if snapshot_interval_ms else "0"),
            *(("--window", f"{window_ms}ms") if window_ms else ()),
            *(() if exclusion_limit is None else ("--exclusion-limit", exclusion_limit)),
            *flags,
        ]
        self._clients: list[Client] = []

    @property
    def endpoints(self) -> list[str]:
        return [process.endpoint for process in self.list_processes("node")]

    def start(self) -> None:
        """Creates the cluster, or restarts whichever of its processes are not running."""
        flags = [] if self.list_processes() else self._creation_flags
        run_snapknn("cluster", "up", "--directory", self.directory, *flags)

    def stop(self) -> None:
        run_snapknn("cluster", "down", "--directory", self.directory)

    def kill(self, processes: Iterable[Process] | None = None) -> None:
        """Sends SIGKILL to `processes` (default: all), and waits until they have exited."""
        targets = self.list_processes() if processes is None else list(processes)
        for process in targets:
            process.send_signal(signal.SIGKILL)
        wait_until(lambda: not any(process.is_running() for process in targets), "the processes exit")

    def close_clients(self) -> None:
        """Each client reconnects on its next call."""
        for client in self._clients:
            client.close()

    def close(self) -> None:
        self.close_clients()
        self.kill()
        self.check_processes()
        check_logs(self.directory / "logs")

    def expect_exits(self, processes: Iterable[Process]) -> None:
        """Lets `processes` exit without a signal from the test."""
        expected_exit_pids.update(process.pid for process in processes)

    def check_processes(self) -> None:
        """Asserts that every process is running, unless the test has ended it or expects its exit."""
        for process in self.list_processes():
            # The processes of an unpacked archive have no log until they start.
            log_path = self.directory / f"logs/{process.name}.log"
            if log_path.exists() and process.pid not in expected_exit_pids and not process.is_running():
                log = log_path.read_text(errors="replace")
                raise AssertionError(
                    f"{process.name} has exited by itself. Its log ends with:\n{log[-2000:]}"
                )

    def wait_until_healthy(self) -> None:
        client = self.connect()
        wait_until(lambda: is_healthy(call_with_retries(client.get_status)), "the cluster is healthy")

    def list_processes(self, role: str | None = None) -> list[Process]:
        """`role` is "node" or "metadata"."""
        path = self.directory / "cluster.json"
        entries = json.loads(path.read_text())["processes"] if path.exists() else []
        return [
            Process(
                entry["name"],
                entry["role"],
                entry["pid"],
                Path(entry["data_directory"]),
                entry["endpoint"],
                entry.get("http_endpoint"),
            )
            for entry in entries
            if role in (None, entry["role"])
        ]

    def connect(self, node_index: int = 0) -> Client:
        """Opens a new connection. `node_index` is taken modulo the node count."""
        endpoints = self.endpoints
        self._clients.append(Client(endpoints[node_index % len(endpoints)]))
        return self._clients[-1]
