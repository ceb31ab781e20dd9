"""Compares the write and lookup throughput of the Python client and `snapknn import` with the raw protocol.

The raw protocol sends prebuilt commands from sockets, with the clients' batch size and connection count.
Each run uses a new local cluster. The contenders alternate.
"""

import argparse
import concurrent.futures
import functools
import json
import os
import socket
import statistics
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from collections.abc import Callable
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

REPOSITORY_DIRECTORY = Path(__file__).resolve().parents[1]
sys.path.insert(0, str(REPOSITORY_DIRECTORY / "clients/python/src"))

import snapknn  # noqa: E402

BINARY = os.environ.get("SNAPKNN_BINARY", str(REPOSITORY_DIRECTORY / "build/release/snapknn"))
DIMENSION, K = 64, 50
CONNECTION_COUNT = 4
BATCH_ROW_COUNT = (4 << 20) // (4 * DIMENSION + 16)

Vectors = NDArray[np.float32]
Action = Callable[[], object]


def encode_command(*arguments: bytes) -> bytes:
    return b"*%d\r\n" % len(arguments) + b"".join(
        b"$%d\r\n%s\r\n" % (len(value), value) for value in arguments
    )


def open_socket(endpoint: str) -> socket.socket:
    host, port = endpoint.rsplit(":", 1)
    connection = socket.create_connection((host, int(port)))
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    return connection


def prepare_raw_write(client: snapknn.Client, vectors: Vectors, _: Path) -> Action:
    ids = np.arange(len(vectors), dtype="<u8")
    batches = [slice(start, start + BATCH_ROW_COUNT) for start in range(0, len(ids), BATCH_ROW_COUNT)]
    commands = iter(
        [
            encode_command(
                b"KNN.WRITE",
                b"REQUEST",
                b"%d" % rows.start,
                b"ITEMS",
                ids[rows].tobytes(),
                vectors[rows].tobytes(),
            )
            for rows in batches
        ]
    )

    def send_commands(index: int) -> None:
        with open_socket(client.endpoints[index % len(client.endpoints)]) as connection:
            replies = connection.makefile("rb")
            for command in commands:
                connection.sendall(command)
                while (reply := replies.readline()).startswith(b"-BUSY"):
                    time.sleep(0.01)
                    connection.sendall(command)
                assert reply.startswith(b":"), reply

    return lambda: list(concurrent.futures.ThreadPoolExecutor().map(send_commands, range(CONNECTION_COUNT)))


def prepare_python_write(client: snapknn.Client, vectors: Vectors, _: Path) -> Action:
    return lambda: client.upsert_items(np.arange(len(vectors)), vectors)


def prepare_import(client: snapknn.Client, path: Path) -> Action:
    command = [BINARY, "import", "--endpoint", ",".join(client.endpoints), "--items", str(path)]
    return lambda: subprocess.run(command, check=True, capture_output=True)


def prepare_npy_import(client: snapknn.Client, vectors: Vectors, directory: Path) -> Action:
    if not (path := directory / f"{len(vectors)}.npy").exists():
        np.save(path, vectors)
        os.sync()
    return prepare_import(client, path)


def prepare_json_import(client: snapknn.Client, vectors: Vectors, directory: Path) -> Action:
    if not (path := directory / f"{len(vectors)}.jsonl").exists():
        with path.open("w") as file:
            for row, vector in enumerate(vectors):
                print(json.dumps({"id": row, "vector": vector.tolist()}), file=file)
        os.sync()
    return prepare_import(client, path)


def measure_seconds(action: Action) -> float:
    start_time = time.perf_counter()
    action()
    return time.perf_counter() - start_time


def print_times(title: str, row_count: int, times: dict[str, list[float]]) -> None:
    print(f"\n{title}, {row_count:,} rows")
    print(f"{'':14} {'median ms':>10} {'worst ms':>10} {'rows/s':>12} {'of raw':>7}")
    for name, seconds in times.items():
        median, worst = statistics.median(seconds), max(seconds)
        share = statistics.median(times["raw"]) / median
        print(f"{name:14} {median * 1e3:10.3f} {worst * 1e3:10.3f} {row_count / median:12,.0f} {share:7.0%}")


def compare_writes(vectors: Vectors, repeat_count: int, directory: Path) -> None:
    contenders = {
        "raw": prepare_raw_write,
        "python": prepare_python_write,
        "import .npy": prepare_npy_import,
        "import .jsonl": prepare_json_import,
    }
    times = defaultdict(list)
    for _ in range(repeat_count):
        for name, prepare_write in contenders.items():
            with snapknn.start_local_cluster(node_count=3, dimension=DIMENSION, binary=BINARY) as client:
                client.upsert_items([0], vectors[0])  # Opens the connections between the nodes.
                times[name].append(measure_seconds(prepare_write(client, vectors, directory)))
                assert client.take_snapshot().item_count == len(vectors)
    print_times("Write", len(vectors), times)


def compare_single_writes(client: snapknn.Client, vector: Vectors, repeat_count: int) -> None:
    times = defaultdict(list)
    with open_socket(client.endpoints[0]) as connection, connection.makefile("rb") as replies:

        def send_raw_write(command: bytes) -> None:
            connection.sendall(command)
            assert replies.readline().startswith(b":")

        for index in range(repeat_count):
            command = encode_command(
                b"KNN.WRITE", b"REQUEST", b"%d" % index, b"ITEMS", bytes(8), vector.tobytes()
            )
            times["raw"].append(measure_seconds(functools.partial(send_raw_write, command)))
            times["python"].append(measure_seconds(lambda: client.upsert_items(0, vector)))
    print_times("Write", 1, times)


def compare_lookups(client: snapknn.Client, user_count: int, repeat_count: int) -> None:
    user_ids = np.arange(user_count)
    snapshot = b"%d" % client.get_snapshot_record().snapshot
    options = (b"MINSNAPSHOT", snapshot, b"FORMAT", b"PACKED", b"USERS")
    command = encode_command(b"KNN.GET", *options, *(b"%d" % user_id for user_id in user_ids))
    reply_size = len(
        b"*2\r\n:%s\r\n" % snapshot + encode_command(bytes(user_count), bytes(user_count * 8 * K))
    )
    times = defaultdict(list)
    with open_socket(client.endpoints[0]) as connection:

        def send_raw_lookup() -> None:
            connection.sendall(command)
            connection.recv(reply_size, socket.MSG_WAITALL)

        def send_python_lookup() -> object:
            return client.get_neighbors(0) if user_count == 1 else client.get_neighbor_batch(user_ids)

        for _ in range(repeat_count):
            times["raw"].append(measure_seconds(send_raw_lookup))
            times["python"].append(measure_seconds(send_python_lookup))
    print_times("Lookup", user_count, times)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rows", type=int, default=1_000_000, help="row count of the large write")
    parser.add_argument("--repeats", type=int, default=3)
    arguments = parser.parse_args()
    vectors = np.random.default_rng(0).standard_normal((arguments.rows, DIMENSION), np.float32)
    with tempfile.TemporaryDirectory() as directory:
        for row_count in (arguments.rows, 100):
            compare_writes(vectors[:row_count], arguments.repeats, Path(directory))
    with snapknn.start_local_cluster(node_count=3, dimension=DIMENSION, k=K, binary=BINARY) as client:
        client.upsert_items(np.arange(4000), vectors[:4000])
        client.wait_until_visible(client.upsert_users(np.arange(4000), vectors[:4000]))
        compare_lookups(client, 4000, 100)
        compare_lookups(client, 1, 2000)
        compare_single_writes(client, vectors[0], 500)


if __name__ == "__main__":
    main()
