"""Tells the processes that a test has ended from those that have crashed."""

import contextlib
import re
import signal
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path
from typing import Any
from unittest import mock

import psutil

CRASH_EXIT_CODES = {
    -number
    for number in (
        signal.SIGABRT,
        signal.SIGBUS,
        signal.SIGFPE,
        signal.SIGILL,
        signal.SIGSEGV,
        signal.SIGTRAP,
    )
}
# A node repeats a transfer whose rows differ from the primary's, which would hide the bug behind it.
_BUG_PATTERN = re.compile(
    rb"transfer mismatch|:\d+: check failed: |terminate called|Sanitizer: |: runtime error: "
)

# The IDs of the processes whose exit is not a crash.
expected_exit_pids: set[int] = set()


def _record_signal(event: str, arguments: tuple[Any, ...]) -> None:
    """An audit hook sees the signals of os, psutil and subprocess alike."""
    if event in ("os.kill", "os.killpg") and arguments[1] in (signal.SIGINT, signal.SIGKILL, signal.SIGTERM):
        with contextlib.suppress(psutil.Error):
            if psutil.Process(abs(arguments[0])).status() != psutil.STATUS_ZOMBIE:
                expected_exit_pids.add(abs(arguments[0]))


sys.addaudithook(_record_signal)


def check_logs(log_directory: Path) -> None:
    for path in log_directory.glob("*.log"):
        match = _BUG_PATTERN.search(path.read_bytes())
        assert not match, f"{path} contains {match[0]!r}"


@contextlib.contextmanager
def check_child_processes() -> Iterator[None]:
    """Fails at its end if a subprocess that was started inside it has died of a signal such as SIGSEGV."""
    children = []
    initialize = subprocess.Popen.__init__

    def record_child(child: subprocess.Popen[Any], *arguments: Any, **options: Any) -> None:
        initialize(child, *arguments, **options)
        children.append(child)

    with mock.patch.object(subprocess.Popen, "__init__", record_child):
        yield
    for child in children:
        assert child.poll() not in CRASH_EXIT_CODES, f"{child.args} has crashed"
