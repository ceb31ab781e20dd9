"""Real `snapknn metadata` members, and a minimal client for etcd's JSON gateway."""

import base64
import contextlib
import http.client
import json
import os
import random
import shutil
import signal
import subprocess
from collections.abc import Iterable
from pathlib import Path
from typing import Any

from tests.support.client import wait_until
from tests.support.cluster import BINARY, list_group_members

CLIENT_PORT, PEER_PORT, SUPERVISOR_PORT = 12379, 12380, 12381
# Without TLS, a member answers only requests with this header, which no web page can send.
INTERNAL_HEADERS = {"Host": "snapknn%.invalid"}
REQUEST_ERRORS = (OSError, http.client.HTTPException)


def create_hosts(count: int) -> list[str]:
    """Returns random loopback addresses, so that parallel tests can use the same ports."""
    generator = random.SystemRandom()
    prefix = f"127.{generator.randrange(1, 255)}.{generator.randrange(256)}"
    first = generator.randrange(1, 255 - count)
    return [f"{prefix}.{first + index}" for index in range(count)]


def encode_text(text: str) -> str:
    return base64.b64encode(text.encode()).decode()


def send_request(host: str, port: int, path: str, body: object = None, timeout_s: float = 2) -> Any:
    with contextlib.closing(http.client.HTTPConnection(host, port, timeout=timeout_s)) as connection:
        payload = None if body is None else json.dumps(body)
        connection.request(
            "GET" if body is None else "POST",
            path,
            payload,
            INTERNAL_HEADERS | {"Grpc-Metadata-hasleader": "true"},
        )
        response = connection.getresponse()
        if response.status != 200:
            raise http.client.HTTPException(f"{host}:{port}{path}: {response.read()!r}")
        return json.load(response)


def get_state(host: str, port: int = SUPERVISOR_PORT) -> dict[str, Any]:
    try:
        return send_request(host, port, "/state")
    except REQUEST_ERRORS:
        return {"phase": "UNREACHABLE", "obstacle": ""}


class Member:
    """One member's process group and data directory. `command` lacks only the data directory."""

    def __init__(self, directory: Path, host: str, command: list[str]) -> None:
        self.host = host
        self.command = command
        self.data_directory = directory / host / "data"
        self.log_file = directory / f"{host}.log"
        self.process: subprocess.Popen[bytes] | None = None
        self.data_directory.parent.mkdir(exist_ok=True)

    def start(self, etcd_directory: Path | None = None) -> None:
        """Runs the etcd in `etcd_directory`, or else the one on the PATH."""
        assert self.process is None
        path = f"{etcd_directory}:{os.environ['PATH']}" if etcd_directory else os.environ["PATH"]
        with self.log_file.open("ab") as log:
            self.process = subprocess.Popen(
                [*self.command, str(self.data_directory)],
                env=os.environ | {"PATH": path},
                stdout=log,
                stderr=log,
                start_new_session=True,
            )

    def send_signal(self, signal_number: int) -> None:
        if self.process is not None:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(self.process.pid, signal_number)

    def kill(self) -> None:
        if self.process is None:
            return
        self.send_signal(signal.SIGKILL)
        wait_until(lambda: not list_group_members(self.process.pid), f"{self.host} exits")
        self.process.wait()
        self.process = None

    def copy_disk(self, destination: Path) -> Path:
        self.data_directory.mkdir(exist_ok=True)
        copy_directory(self.data_directory, destination)
        return destination

    def replace_disk(self, source: Path | None) -> None:
        """Replaces the data directory with a copy of `source`, or with nothing."""
        shutil.rmtree(self.data_directory, ignore_errors=True)
        if source is not None:
            copy_directory(source, self.data_directory)

    def wait_for_refusal(self) -> str:
        """Waits until the process has exited with an error, and returns the last line of its log."""
        assert self.process.wait(60) == 1
        self.process = None
        return self.log_file.read_text().splitlines()[-1]

    def call_etcd(self, path: str, request: object, timeout_s: float = 2) -> Any:
        return send_request(self.host, CLIENT_PORT, f"/v3/{path}", request, timeout_s)

    def try_write(self, key: str, value: str) -> bool:
        try:
            self.call_etcd("kv/put", {"key": encode_text(key), "value": encode_text(value)})
        except REQUEST_ERRORS:
            return False
        return True

    def write_keys(self, prefix: str, count: int) -> dict[str, str]:
        """Returns the pairs once all of them are acknowledged."""
        pairs = {f"{prefix}/{index}": f"value {index}" for index in range(count)}
        for key, value in pairs.items():
            wait_until(
                lambda key=key, value=value: self.try_write(key, value), f"{self.host} accepts a write"
            )
        return pairs

    def read_all(self) -> dict[str, str]:
        """Retries a linearizable read of every key."""
        responses = []

        def try_read() -> bool:
            with contextlib.suppress(*REQUEST_ERRORS):
                responses.append(self.call_etcd("kv/range", {"key": "AA==", "range_end": "AA=="}, 30))
            return bool(responses)

        wait_until(try_read, f"{self.host} answers a read")
        pairs = responses[0].get("kvs", [])
        return {
            base64.b64decode(pair["key"]).decode(): base64.b64decode(pair["value"]).decode(errors="replace")
            for pair in pairs
        }


def is_leader(member: Member) -> bool:
    status = member.call_etcd("maintenance/status", {}, 30)
    return bool(status.get("leader") == status["header"]["member_id"])


def copy_directory(source: Path, destination: Path) -> None:
    # etcd preallocates its WAL files.
    subprocess.run(["cp", "--archive", "--sparse=always", source, destination], check=True)


def create_etcd_script(directory: Path, script: str) -> Path:
    """Writes a shell script named etcd, and returns its directory."""
    (directory / "etcd").write_text(f"#!/bin/sh\n{script}\n")
    (directory / "etcd").chmod(0o755)
    return directory


def create_supervised_member(directory: Path, host: str, hosts: list[str]) -> Member:
    command = [
        *(str(BINARY), "metadata"),
        "--snapshot-entry-count=20",  # Short logs then have snapshots too.
        f"--listen={host}:{CLIENT_PORT}",
        f"--peer-listen={host}:{PEER_PORT}",
        f"--supervisor-listen={host}:{SUPERVISOR_PORT}",
        "--members=" + ",".join(f"{other}:{SUPERVISOR_PORT}" for other in hosts),
        "--data-directory",
    ]
    return Member(directory, host, command)


def create_unsupervised_member(directory: Path, host: str, hosts: list[str]) -> Member:
    command = [
        *("etcd", f"--name={host}", "--election-timeout=500", "--heartbeat-interval=50"),
        *(f"--{flag}-client-urls=http://{host}:{CLIENT_PORT}" for flag in ("listen", "advertise")),
        *(f"--{flag}-peer-urls=http://{host}:{PEER_PORT}" for flag in ("listen", "initial-advertise")),
        "--initial-cluster=" + ",".join(f"{other}=http://{other}:{PEER_PORT}" for other in hosts),
        "--data-dir",
    ]
    return Member(directory, host, command)


def start_members(members: Iterable[Member]) -> None:
    for member in members:
        member.start()


def kill_members(members: Iterable[Member]) -> None:
    """Signals all of `members` before it waits for any."""
    members = list(members)
    for member in members:
        member.send_signal(signal.SIGKILL)
    for member in members:
        member.kill()


def wait_for_phase(members: Iterable[Member], phase: str = "SERVING") -> None:
    for member in members:
        wait_until(
            lambda member=member: get_state(member.host)["phase"] == phase, f"{member.host} is {phase}"
        )
