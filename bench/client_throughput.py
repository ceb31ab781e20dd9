"""Compares the write and lookup throughput of the Python client and the command line with the raw protocol.

The raw protocol sends prebuilt commands from sockets, with the clients' batch size and connection count.
Each run uses a new local cluster. The contenders alternate. It needs pyarrow in the first python3 on PATH.
"""

import argparse
import concurrent.futures
import functools
import gzip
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
import pyarrow as pa
import pyarrow.compute
import pyarrow.csv
import pyarrow.parquet
from numpy.typing import NDArray

REPOSITORY_DIRECTORY = Path(__file__).resolve().parents[1]
sys.path.insert(0, str(REPOSITORY_DIRECTORY / "clients/python/src"))

import snapknn  # noqa: E402

BINARY = os.environ.get("SNAPKNN_BINARY", str(REPOSITORY_DIRECTORY / "build/release/snapknn"))
DIMENSION, K = 64, 50
CONNECTION_COUNT = 4
BATCH_ROW_COUNT = (4 << 20) // (4 * DIMENSION + 16)
PART_COUNT = 8
WRITE_COMMAND = (b"KNN.WRITE", b"FORMAT", b"BLOB")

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
                *WRITE_COMMAND,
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


def create_table(vectors: Vectors, first_id: int) -> pa.Table:
    lists = pa.FixedSizeListArray.from_arrays(vectors.reshape(-1), DIMENSION).cast(pa.list_(pa.float32()))
    return pa.table({"id": first_id + np.arange(len(vectors)), "vector": lists})


def write_npy(path: Path, vectors: Vectors, _: int) -> None:
    np.save(path, vectors)


def write_parquet(path: Path, vectors: Vectors, first_id: int) -> None:
    pyarrow.parquet.write_table(create_table(vectors, first_id), path)


def write_csv(path: Path, vectors: Vectors, first_id: int) -> None:
    """Writes the shortest digits of each float32, as pgvector does."""
    table = create_table(vectors, first_id)
    with pyarrow.csv.CSVWriter(path, pa.schema({"id": pa.int64(), "vector": pa.string()})) as writer:
        for batch in table.to_batches(BATCH_ROW_COUNT):
            values = pyarrow.compute.binary_join(batch["vector"].cast(pa.list_(pa.string())), ",")
            text = pyarrow.compute.binary_join_element_wise("[", values, "]", "")
            writer.write(pa.table({"id": batch["id"], "vector": text}))


def write_json_lines(path: Path, vectors: Vectors, first_id: int) -> None:
    """Writes about 17 digits per value, as json.dumps does."""
    with (
        gzip.open(path, "wb", compresslevel=1)
        if path.suffix == ".gz"
        else pa.output_stream(path, buffer_size=1 << 20) as file
    ):
        for row_id, vector in enumerate(vectors, first_id):
            file.write(json.dumps({"id": row_id, "vector": vector.tolist()}).encode() + b"\n")


# An input whose name starts with "parts" is a directory of PART_COUNT files.
INPUT_WRITERS = {
    "file.npy": write_npy,
    "file.parquet": write_parquet,
    "parts.parquet": write_parquet,
    "file.csv": write_csv,
    "file.jsonl": write_json_lines,
    "file.jsonl.zst": write_json_lines,
    "parts.jsonl.gz": write_json_lines,
}
# Each statement decodes the file `path` with the library that the import uses, and checks no row.
DECODERS = {
    ".parquet": "import pyarrow.parquet as p; sum(map(len, p.ParquetFile(path).iter_batches(16_384)))",
    ".zst": "import pyarrow; file = pyarrow.input_stream(path); all(iter(lambda: file.read(1 << 20), b''))",
    ".gz": "import gzip; file = gzip.open(path); all(iter(lambda: file.read(1 << 20), b''))",
}
DECODER_SCRIPT = """
import concurrent.futures, sys
def decode_file(path): {}
list(concurrent.futures.ThreadPoolExecutor().map(decode_file, sys.argv[1:]))
"""


def create_input(name: str, vectors: Vectors, directory: Path) -> Path:
    path = directory / f"{len(vectors)}-{name}"
    if path.exists():
        return path
    if name.startswith("parts"):
        path.mkdir()
        for rows in np.array_split(np.arange(len(vectors)), PART_COUNT):
            INPUT_WRITERS[name](path / f"{rows[0]}-{name}", vectors[rows], int(rows[0]))
    else:
        INPUT_WRITERS[name](path, vectors, 0)
    os.sync()
    return path


def prepare_program(*command: object) -> Action:
    arguments = list(map(str, command))
    return lambda: subprocess.run(arguments, check=True, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE)


def prepare_import(name: str, client: snapknn.Client, vectors: Vectors, directory: Path) -> Action:
    return prepare_program(
        BINARY,
        "import",
        "--endpoint",
        ",".join(client.endpoints),
        "--replace",
        "--items",
        create_input(name, vectors, directory),
    )


def measure_seconds(action: Action) -> float:
    start_time = time.perf_counter()
    action()
    return time.perf_counter() - start_time


def print_times(title: str, row_count: int, times: dict[str, list[float]]) -> None:
    print(f"\n{title}, {row_count:,} rows")
    print(f"{'':28} {'median ms':>10} {'worst ms':>10} {'rows/s':>12} {'of raw':>7}")
    for name, seconds in times.items():
        median, worst = statistics.median(seconds), max(seconds)
        share = statistics.median(times["raw"]) / median
        print(f"{name:28} {median * 1e3:10.3f} {worst * 1e3:10.3f} {row_count / median:12,.0f} {share:7.0%}")


def compare_writes(vectors: Vectors, repeat_count: int, directory: Path) -> None:
    contenders: dict[str, Callable[[snapknn.Client, Vectors, Path], Action]] = {
        "raw": prepare_raw_write,
        "python": prepare_python_write,
        **{name: functools.partial(prepare_import, name) for name in INPUT_WRITERS},
    }
    times = defaultdict(list)
    for _ in range(repeat_count):
        for name, prepare_write in contenders.items():
            with snapknn.start_local_cluster(node_count=3, dimension=DIMENSION, binary=BINARY) as client:
                client.upsert_items([0], vectors[0])  # Opens the connections between the nodes.
                times[name].append(measure_seconds(prepare_write(client, vectors, directory)))
                assert client.take_snapshot().item_count == len(vectors)
            if decoder := DECODERS.get(Path(name).suffix):
                path = create_input(name, vectors, directory)
                files = list(path.iterdir()) if path.is_dir() else [path]
                decode_input = prepare_program("python3", "-c", DECODER_SCRIPT.format(decoder), *files)
                times[f"  decoder of {name}"].append(measure_seconds(decode_input))
    print_times("Write", len(vectors), times)


def compare_single_writes(client: snapknn.Client, vector: Vectors, repeat_count: int) -> None:
    times = defaultdict(list)
    with open_socket(client.endpoints[0]) as connection, connection.makefile("rb") as replies:

        def send_raw_write(command: bytes) -> None:
            connection.sendall(command)
            assert replies.readline().startswith(b":")

        for index in range(repeat_count):
            command = encode_command(
                *WRITE_COMMAND, b"REQUEST", b"%d" % index, b"ITEMS", bytes(8), vector.tobytes()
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
        for flags in [list[str](), ["--json"]] * 10:
            run_lookup = prepare_program(
                BINARY, "lookup", "--endpoint", client.endpoints[0], *flags, *user_ids.tolist()
            )
            times[" ".join(["lookup", *flags])].append(measure_seconds(run_lookup))
            times["python with scores"].append(
                measure_seconds(lambda: client.get_neighbor_batch(user_ids, with_scores=True))
            )
    print_times("Lookup", user_count, times)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rows", type=int, default=1_000_000, help="row count of the large write")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--input-directory", type=Path, help="keeps the generated files for later runs")
    arguments = parser.parse_args()
    vectors = np.random.default_rng(0).standard_normal((arguments.rows, DIMENSION), np.float32)
    with tempfile.TemporaryDirectory() as directory:
        for row_count in (arguments.rows, 100):
            compare_writes(
                vectors[:row_count], arguments.repeats, arguments.input_directory or Path(directory)
            )
    with snapknn.start_local_cluster(node_count=3, dimension=DIMENSION, k=K, binary=BINARY) as client:
        client.upsert_items(np.arange(10_000), vectors[:10_000])
        client.wait_until_visible(client.upsert_users(np.arange(10_000), vectors[:10_000]))
        compare_lookups(client, 10_000, 100)
        compare_lookups(client, 1, 2000)
        compare_single_writes(client, vectors[0], 500)


if __name__ == "__main__":
    main()
