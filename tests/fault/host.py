"""One simulated machine: a network namespace, a tmpfs disk, and one snapknn process."""

import contextlib
import os
import re
import shutil
import signal
import subprocess
from pathlib import Path

from tests.fault.network import Network, run_command
from tests.fault.shim import Shim
from tests.support.client import wait_until
from tests.support.cluster import BINARY, list_group_members
from tests.support.crashes import CRASH_EXIT_CODES

DISK_SIZE = "2g"


class Host:
    """`role` is the subcommand: "node" or "metadata". Only nodes get the shim, since etcd bypasses libc."""

    def __init__(self, name: str, role: str, network: Network, directory: Path, log_directory: Path) -> None:
        self.name, self.role = name, role
        self.address, self._command_prefix = network.add_host()
        self.flags: list[object] = []
        self.start_count = 0
        self._disk = directory / name / "disk"
        self._disk_copy = directory / name / "disk-copy"
        self._detached_directory = self._disk / "detached-data"
        self._log_path = log_directory / f"{name}.log"
        self._process: subprocess.Popen[bytes] | None = None
        self.data_directory = self._disk / "data"
        self._disk.mkdir(parents=True)
        run_command("mount", "--types", "tmpfs", "--options", f"size={DISK_SIZE}", "tmpfs", self._disk)
        self.shim = Shim(directory / name, self.data_directory)

    def __repr__(self) -> str:
        return self.name

    def get_exit_code(self) -> int | None:
        """Returns None unless the process has exited by itself."""
        return self._process and self._process.poll()

    def start(self) -> None:
        """Does nothing if the process is running."""
        if self._process and self._process.poll() is None:
            return
        self.kill()
        self.start_count += 1
        variables = self.shim.environment if self.role == "node" else {}
        command = [*self._command_prefix, "env", *(f"{name}={value}" for name, value in variables.items())]
        command += [BINARY, self.role, "--data-directory", self.data_directory, *self.flags]
        with self._log_path.open("a") as log:
            self._process = subprocess.Popen(list(map(str, command)), stdout=log, stderr=log, process_group=0)

    def send_signal(self, signal_number: int) -> None:
        if self._process:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(self._process.pid, signal_number)

    def kill(self, signal_number: int = signal.SIGKILL) -> None:
        """Returns once the process and its children have exited. Raises RuntimeError if it has crashed."""
        if process := self._process:
            self.send_signal(signal_number)
            self.send_signal(signal.SIGCONT)
            wait_until(lambda: not list_group_members(process.pid), f"{self.name} exits")
            self._process = None
            if process.wait() in CRASH_EXIT_CODES:
                raise RuntimeError(f"{self.name} crashed with exit code {process.returncode}")

    def destroy_sockets(self) -> None:
        command = [*self._command_prefix, "ss", "--kill", "--tcp", "state", "connected"]
        subprocess.run(command, stdout=subprocess.DEVNULL, check=True)

    def count_log_matches(self, pattern: str) -> int:
        return len(re.findall(pattern, self._log_path.read_text()))

    def copy_disk(self, destination: Path | None = None) -> None:
        """Pauses the process for a consistent copy. restore_disk reads the default destination."""
        destination = destination or self._disk_copy
        shutil.rmtree(destination, ignore_errors=True)
        self.send_signal(signal.SIGSTOP)
        # A system call that is in progress may still rename a file, which fails the first attempt.
        command = ["cp", "--archive", "--sparse=always", "--no-target-directory", self._disk, destination]
        wait_until(
            lambda: subprocess.run(command, check=False).returncode == 0, f"{self._disk} is copied", 10
        )
        self.send_signal(signal.SIGCONT)

    def erase_disk(self) -> None:
        shutil.rmtree(self.data_directory)
        self.shim.mark_files_durable()

    def restore_disk(self) -> None:
        self.erase_disk()
        run_command("cp", "--archive", self._disk_copy / self.data_directory.name, self.data_directory)
        self.shim.mark_files_durable()

    def detach_data_directory(self) -> None:
        """Makes the stopped process find no data, as with an unmounted volume or a wrong path."""
        self.data_directory.rename(self._detached_directory)
        self.shim.mark_files_durable()

    def reattach_data_directory(self) -> None:
        """Discards whatever the process has stored since detach_data_directory."""
        shutil.rmtree(self.data_directory)
        self._detached_directory.rename(self.data_directory)
        self.shim.mark_files_durable()

    def set_send_rate(self, rate: str | None) -> None:
        """Limits what this host sends to a `rate` such as "2mbit", or removes that limit."""
        action, *options = (
            ["add", "tbf", "rate", rate, "burst", "16kb", "latency", "100ms"] if rate else ["del"]
        )
        run_command(*self._command_prefix, "tc", "qdisc", action, "dev", "eth0", "root", *options)

    def set_disk_full(self, is_full: bool) -> None:
        """Shrinks the disk to what it holds, or restores its size."""

        def resize_disk() -> bool:
            size = shutil.disk_usage(self._disk).used if is_full else DISK_SIZE
            command = ["mount", "--options-mode=ignore", "--options", f"remount,size={size}", self._disk]
            return subprocess.run(command, capture_output=True, check=False).returncode == 0

        wait_until(resize_disk, f"{self._disk} is resized", 10)  # Fails if a write came in between.
