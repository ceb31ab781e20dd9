"""Runs a tool through a proxy that holds back one of its commands."""

import contextlib
import subprocess
import threading
from collections.abc import Callable, Iterator, Sequence

from tests.support.cluster import BINARY, Cluster
from tests.support.tcp_proxy import start_tcp_proxy


@contextlib.contextmanager
def stall_tool(
    cluster: Cluster, arguments: Sequence[object], command: str, occurrence: int = 1
) -> Iterator[Callable[[], subprocess.CompletedProcess[str]]]:
    """Yields once the tool has sent `command` that often. The yielded function lets the tool finish."""
    is_stalled, may_continue = threading.Event(), threading.Event()
    command_count = 0

    def inspect_request(data: bytes) -> None:
        nonlocal command_count
        command_count += data.count(f"\r\n{command}\r\n".encode())
        if command_count >= occurrence:
            is_stalled.set()
            may_continue.wait()

    proxy = start_tcp_proxy(cluster.endpoints[0], inspect_request=inspect_request)
    endpoint = f"127.0.0.1:{proxy.socket.getsockname()[1]}"
    command_line = [str(BINARY), *map(str, arguments), "--endpoint", endpoint]
    with subprocess.Popen(command_line, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True) as process:

        def continue_tool() -> subprocess.CompletedProcess[str]:
            may_continue.set()
            stdout, stderr = process.communicate()
            return subprocess.CompletedProcess(command_line, process.returncode, stdout, stderr)

        try:
            while not is_stalled.wait(0.01):
                assert process.poll() is None, process.communicate()
            yield continue_tool
        finally:
            process.kill()
            may_continue.set()
            proxy.shutdown()
            proxy.server_close()
