"""Times one bulk write over RESP and over HTTP, on a local cluster of three nodes.

The requests are encoded beforehand, so the times are those of the transfer and the nodes.
"""

import argparse
import http.client
import json
import socket
import statistics
import subprocess
import tempfile
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path

import numpy as np
import redis


def send_command(endpoint: str, request: bytes) -> None:
    host, port = endpoint.split(":")
    with socket.create_connection((host, int(port))) as connection:
        connection.sendall(request)
        if (reply := connection.recv(4096)).startswith(b"-"):
            raise SystemExit(f"error: {reply.decode()}")


def post_write(endpoint: str, body: bytes) -> None:
    connection = http.client.HTTPConnection(endpoint)
    connection.request("POST", "/v1/write", body, {"Content-Type": "application/json"})
    if (response := connection.getresponse()).status != 200:
        raise SystemExit(f"error: {response.read().decode()}")


def encode_json(rows: list[list[str]]) -> bytes:
    items = (f'{{"id":{index},"vector":[{",".join(row)}]}}' for index, row in enumerate(rows))
    return f'{{"items":[{",".join(items)}]}}'.encode()


def measure_writes(node: dict[str, str], item_count: int, repeat_count: int) -> None:
    vectors = np.random.default_rng(0).standard_normal((item_count, 64), np.float32)
    command = ("KNN.WRITE", "ITEMS", np.arange(item_count, dtype="<u8").tobytes(), vectors.tobytes())
    send_resp, send_http = partial(send_command, node["endpoint"]), partial(post_write, node["http_endpoint"])
    cases: dict[str, tuple[Callable[[bytes], None], bytes]] = {
        "RESP": (send_resp, b"".join(redis.Connection().pack_command(*command))),
        "HTTP, float32 digits": (send_http, encode_json(vectors.astype(str).tolist())),
        "HTTP, float64 digits": (send_http, encode_json(vectors.astype(float).astype(str).tolist())),
    }
    times_ms: dict[str, list[float]] = {name: [] for name in cases}
    for _ in range(repeat_count):
        for name, (send_request, request) in cases.items():
            start_time = time.perf_counter()
            send_request(request)
            times_ms[name].append(1000 * (time.perf_counter() - start_time))
            send_resp(b"KNN.SNAPSHOT\r\n")
            time.sleep(0.3)  # The round's commit and checkpoints follow its publication.
    for name, values in times_ms.items():
        summary = f"{statistics.median(values):.0f} ms ({min(values):.0f} to {max(values):.0f})"
        print(f"{name:<22}{len(cases[name][1]) / 1e6:6.1f} MB  {summary}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", type=Path, default=Path("build/release/snapknn"))
    parser.add_argument("--items", type=int, default=50_000, help="items per write (default: 50,000)")
    parser.add_argument("--repeats", type=int, default=7, help="alternating writes per case (default: 7)")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        up = [arguments.binary, "cluster", "up", "--directory", directory, "--snapshot-interval=0"]
        try:
            subprocess.run([*up, "--nodes=3", "--threads-per-node=1"], check=True, stdout=subprocess.DEVNULL)
            processes = json.loads(Path(directory, "cluster.json").read_text())["processes"]
            node = next(process for process in processes if process["role"] == "node")
            measure_writes(node, arguments.items, arguments.repeats)
        finally:
            down = [arguments.binary, "cluster", "down", "--directory", directory]
            subprocess.run(down, check=True, stdout=subprocess.DEVNULL)


if __name__ == "__main__":
    main()
