"""Compares snapknn's lookups per server core-second with Redis's GETs, under redis-benchmark.

    sudo apt-get install redis-server redis-tools python3-numpy python3-psutil
    /usr/bin/python3 bench/compare_redis.py --repeats 3
    /usr/bin/python3 bench/compare_redis.py --own-get  # Compares with snapknn's own GET instead.

Each server is pinned to one core, and redis-benchmark runs on the others. Both servers hold --users keys,
which are drawn uniformly, and their replies have the same size. The contenders alternate. The metadata
members take no part in a lookup, so their constant CPU use is reported apart.
"""

import argparse
import contextlib
import dataclasses
import json
import os
import socket
import statistics
import subprocess
import tempfile
import time
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

import numpy as np
import psutil

DIMENSION, K, ITEM_COUNT = 16, 50, 10_000
# The bytes that `*2 :1 *1` adds to the reply of a KNN.GET, compared with that of a GET.
ENVELOPE_BYTES = 12
CONNECTION_COUNT = 50
# redis-benchmark substitutes 12 digits. The first one keeps a key of GET free of leading zeros.
KEY_PATTERN, FIRST_KEY = "1__rand_int__", 10**12
# A run alternates between the servers in slices of about a second, since the machine's speed drifts.
SLICE_COUNT = 8
UNPIPELINED_SLICE_REQUEST_COUNT = 50_000


@dataclass(frozen=True)
class Server:
    name: str
    client_flags: list[str]  # For redis-cli and redis-benchmark.
    command: list[str]
    processes: list[psutil.Process]
    metadata_processes: list[psutil.Process]


@dataclass(frozen=True)
class Usage:
    core_seconds: float
    seconds: float
    metadata_core_seconds: float


@dataclass(frozen=True)
class Security:
    """The credentials of a cluster that was started with --secure. Redis uses them too."""

    authority_file: Path
    password: str


def run_command(*arguments: object, stdin: bytes | None = None) -> bytes:
    command = [str(argument) for argument in arguments]
    return subprocess.run(command, input=stdin, stdout=subprocess.PIPE, check=True).stdout


def get_cpu_seconds(processes: list[psutil.Process]) -> float:
    return float(sum(sum(process.cpu_times()[:2]) for process in processes))


def create_client_flags(port: int, security: Security | None) -> list[str]:
    flags = ["-h", "127.0.0.1", "-p", str(port)]
    if security is None:
        return flags
    return [*flags, "--tls", "--cacert", str(security.authority_file), "-a", security.password]


def pin_process(process: psutil.Process, core: int) -> None:
    for thread in process.threads():
        with contextlib.suppress(ProcessLookupError):
            os.sched_setaffinity(thread.id, {core})


@contextlib.contextmanager
def start_snapknn(
    options: argparse.Namespace, directory: Path, core: int
) -> Iterator[tuple[Server, Security | None]]:
    generator = np.random.default_rng(1)
    for name, row_count in [("users", options.users), ("items", ITEM_COUNT)]:
        np.save(directory / name, generator.standard_normal((row_count, DIMENSION), dtype=np.float32))
    np.save(directory / "user-ids", FIRST_KEY + np.arange(options.users, dtype=np.uint64))
    cluster_flags = ["--directory", directory / "cluster"]
    try:
        run_command(
            *(options.binary, "cluster", "up", *cluster_flags, "--nodes", options.nodes),
            *("--dimension", DIMENSION, "--k", K, "--snapshot-interval", 0),
            *(["--secure"] if options.secure else []),
        )
        cluster = json.loads((directory / "cluster/cluster.json").read_text())
        endpoint = next(entry["endpoint"] for entry in cluster["processes"] if entry["role"] == "node")
        security, security_flags = None, []
        if options.secure:
            authority_file, password_file = Path(cluster["tls_ca_file"]), Path(cluster["password_file"])
            security = Security(authority_file, password_file.read_text().strip())
            security_flags = ["--tls-ca-file", authority_file, "--password-file", password_file]
        run_command(
            *(options.binary, "import", "--endpoint", endpoint, *security_flags, "--wait"),
            *("--users", directory / "users.npy", "--items", directory / "items.npy"),
            *("--user-ids", directory / "user-ids.npy"),
        )
        nodes, members = (
            [psutil.Process(entry["pid"]) for entry in cluster["processes"] if entry["role"] == role]
            for role in ("node", "metadata")
        )
        members += [child for member in members for child in member.children()]
        for node in nodes:
            pin_process(node, core)
        client_flags = create_client_flags(int(endpoint.rsplit(":", 1)[1]), security)
        yield Server("snapknn", client_flags, ["KNN.GET", "USERS", KEY_PATTERN], nodes, members), security
    finally:
        run_command(options.binary, "cluster", "down", *cluster_flags)


@contextlib.contextmanager
def start_redis(key_count: int, security: Security | None, directory: Path, core: int) -> Iterator[Server]:
    with socket.create_server(("127.0.0.1", 0)) as listener:
        port = listener.getsockname()[1]
    settings: dict[str, object] = {"bind": "127.0.0.1", "port": port, "dir": directory, "save": '""'}
    if security is not None:
        certificate_file = next(security.authority_file.parent.rglob("node.pem"))
        settings |= {"port": 0, "tls-port": port, "tls-auth-clients": "no", "requirepass": security.password}
        settings |= {"tls-cert-file": certificate_file}
        settings |= {"tls-key-file": certificate_file.with_name("node-key.pem")}
    config_file = directory / "redis.conf"
    config_file.write_text("".join(f"{name} {value}\n" for name, value in settings.items()))
    with subprocess.Popen(["redis-server", config_file], stdout=subprocess.DEVNULL) as child:
        try:
            process = psutil.Process(child.pid)
            while not process.connections():
                if child.poll() is not None:
                    raise OSError(f"redis-server exited with code {child.returncode}")
                time.sleep(0.01)
            pin_process(process, core)
            client_flags = create_client_flags(port, security)
            value = b"x" * (8 * K + ENVELOPE_BYTES)
            commands = b"".join(b"SET %d %s\r\n" % (FIRST_KEY + key, value) for key in range(key_count))
            run_command("redis-cli", "--no-auth-warning", *client_flags, "--pipe", stdin=commands)
            yield Server("Redis", client_flags, ["GET", KEY_PATTERN], [process], [])
        finally:
            child.terminate()


def check_reply(server: Server, key_count: int) -> None:
    """redis-benchmark exits on an error reply, but does not notice a nil."""
    command = [*server.command[:-1], str(FIRST_KEY + key_count - 1)]
    reply = run_command("redis-cli", "--no-auth-warning", *server.client_flags, *command)
    if len(reply) < 8 * K:
        raise OSError(f"{server.name} answered {command} with {reply!r}")


def measure_slice(server: Server, depth: int, request_count: int, key_count: int) -> Usage:
    start_cpu_seconds, start_time = get_cpu_seconds(server.processes), time.monotonic()
    start_metadata_seconds = get_cpu_seconds(server.metadata_processes)
    run_command(
        *("redis-benchmark", *server.client_flags, "-q", "-c", CONNECTION_COUNT, "-P", depth),
        *("--threads", min(len(os.sched_getaffinity(0)), 8), "-n", request_count, "-r", key_count),
        *server.command,
    )
    return Usage(
        get_cpu_seconds(server.processes) - start_cpu_seconds,
        time.monotonic() - start_time,
        get_cpu_seconds(server.metadata_processes) - start_metadata_seconds,
    )


def compare_servers(servers: list[Server], depth: int, options: argparse.Namespace) -> None:
    request_count = int(UNPIPELINED_SLICE_REQUEST_COUNT * min(depth, 64) ** 0.6)
    pairs = [
        [measure_slice(server, depth, request_count, options.users) for server in servers]
        for _ in range(options.repeats * SLICE_COUNT)
    ]
    print(f"pipeline depth {depth}")
    rates = []
    for server, slices in zip(servers, zip(*pairs, strict=True), strict=True):
        run_core_seconds = np.reshape([usage.core_seconds for usage in slices], (-1, SLICE_COUNT)).sum(axis=1)
        rates.append(SLICE_COUNT * request_count / run_core_seconds)
        metadata_cores = statistics.median(usage.metadata_core_seconds / usage.seconds for usage in slices)
        rate_text = " ".join(f"{rate:>9,.0f}" for rate in rates[-1])
        print(f"  {server.name:<8} per core-second: {rate_text}   metadata cores: {metadata_cores:.2f}")
    ratios, names = rates[0] / rates[1], " / ".join(server.name for server in servers)
    print(f"  {names}: median {np.median(ratios):.2f}, worst {min(ratios):.2f}", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--binary", type=Path, default=Path("build/release/snapknn"))
    parser.add_argument("--repeats", type=int, default=3, help="alternating runs per depth (default: 3)")
    parser.add_argument("--depths", type=int, nargs="+", default=[1, 16, 64], help="default: 1 16 64")
    parser.add_argument("--users", type=int, default=200_000, help="users and keys (default: 200000)")
    parser.add_argument("--nodes", type=int, default=1, help="above 2, the first node forwards some lookups")
    parser.add_argument("--secure", action="store_true", help="use TLS and a password on both servers")
    parser.add_argument("--own-get", action="store_true", help="compare snapknn's GET with its KNN.GET")
    options = parser.parse_args()
    if options.own_get and options.nodes > 2:
        parser.error("--own-get needs at most 2 nodes, since redis-benchmark follows no redirect")
    if min(options.repeats, options.users, *options.depths) < 1:
        parser.error("--repeats, --users and --depths must be at least 1")
    server_core, *client_cores = sorted(os.sched_getaffinity(0))
    if not client_cores:
        parser.error("the comparison needs at least 2 cores")
    try:
        with (
            tempfile.TemporaryDirectory() as directory,
            start_snapknn(options, Path(directory), server_core) as (snapknn, security),
            contextlib.ExitStack() as stack,
        ):
            if options.own_get:
                servers = [
                    dataclasses.replace(snapknn, name="GET", command=["GET", KEY_PATTERN]),
                    dataclasses.replace(snapknn, name="KNN.GET"),
                ]
            else:
                redis = start_redis(options.users, security, Path(directory), server_core)
                servers = [snapknn, stack.enter_context(redis)]
            os.sched_setaffinity(0, client_cores)
            for server in servers:
                check_reply(server, options.users)
            for depth in options.depths:
                compare_servers(servers, depth, options)
    except (OSError, subprocess.CalledProcessError) as error:
        raise SystemExit(f"error: {error}") from error


if __name__ == "__main__":
    main()
