"""Compares KNN.SEARCH with Faiss flat search, and measures how much a flood of searches delays snapshots.

    micromamba create -y -p build/faiss -c conda-forge faiss-cpu=1.10 'libblas=*=*openblas' redis-py
    build/faiss/bin/python bench/compare_search_faiss.py --items 2000000

A batch is that many concurrent calls. snapknn is charged the CPU time of all its nodes, and Faiss that of one
thread with its fastest settings. Every result of snapknn's first batch is checked against Faiss's.
"""

import argparse
import json
import os
import subprocess
import tempfile
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

# OpenBLAS reads these when it is loaded. Forced CPU parameters select slower kernels, and idle threads spin.
os.environ.pop("OPENBLAS_CORETYPE", None)
os.environ.pop("OPENBLAS_L2_SIZE", None)
os.environ.update(OPENBLAS_NUM_THREADS="1", OMP_NUM_THREADS="1")

import faiss
import numpy as np
import redis
from numpy.typing import NDArray

K = 50
USER_COUNT = 8192
INSERTS_PER_SNAPSHOT = 1000
SNAPSHOT_COUNT = 10
MEASURED_SECONDS = 3
# Faiss's candidate settings: the batch size from which it uses BLAS, and its block of database rows.
FAISS_SETTINGS = [(20, 1024), (1, 256), (1, 512), (1, 1024)]

Vectors = NDArray[np.float32]


def get_status(client: redis.Redis) -> Any:
    return json.loads(client.execute_command("KNN.STATUS"))


def get_cpu_seconds(client: redis.Redis) -> float:
    time.sleep(0.3)  # The nodes report their CPU time in heartbeats.
    return float(sum(node["cpu_seconds"] for node in get_status(client)["nodes"]))


def search_batch(client: redis.Redis, queries: Vectors, raise_on_error: bool = False) -> list[Any]:
    pipeline = client.pipeline(transaction=False)
    for query in queries:
        pipeline.execute_command("KNN.SEARCH", "FORMAT", "BLOB", "VECTOR", query.tobytes())
    return list(pipeline.execute(raise_on_error))


def draw_queries(users: Vectors, count: int, seed: int) -> Vectors:
    return np.random.default_rng(seed).choice(users, count, replace=False)


def measure_snapknn(client: redis.Redis, users: Vectors, batch_size: int) -> float:
    """Returns the CPU seconds per answered query."""
    cpu_seconds, end_time = get_cpu_seconds(client), time.monotonic() + MEASURED_SECONDS
    replies: list[Any] = []
    while time.monotonic() < end_time:
        replies += search_batch(client, draw_queries(users, batch_size, len(replies)))
    return (get_cpu_seconds(client) - cpu_seconds) / sum(isinstance(reply, list) for reply in replies)


def measure_faiss(items: Vectors, queries: Vectors) -> float:
    """Returns the CPU seconds per query. The vectors have unit length, so the inner product serves for l2."""

    def time_search(settings: tuple[int, int], rows: Vectors) -> float:
        faiss.cvar.distance_compute_blas_threshold, faiss.cvar.distance_compute_blas_database_bs = settings
        start_time = time.process_time()
        faiss.knn(queries, rows, K, faiss.METRIC_INNER_PRODUCT)
        return time.process_time() - start_time

    best_settings = min(FAISS_SETTINGS, key=lambda settings: time_search(settings, items[:500_000]))
    return time_search(best_settings, items) / len(queries)


def check_results(client: redis.Redis, items: Vectors, queries: Vectors) -> None:
    _, candidates = faiss.knn(queries, items, 2 * K, faiss.METRIC_INNER_PRODUCT)
    for query, ids, (_, entry) in zip(queries, candidates, search_batch(client, queries, True), strict=True):
        scores = np.square(items[ids].astype(np.float64) - query).sum(axis=1)
        if ids[np.lexsort((ids, scores))[:K]].tobytes() != entry:
            raise SystemExit("error: a result differs from brute force")


def flood_node(client: redis.Redis, queries: Vectors, stop: threading.Event) -> Counter[str]:
    outcomes: Counter[str] = Counter()
    while not stop.is_set():
        replies = search_batch(client, queries)
        outcomes.update("refused" if isinstance(reply, Exception) else "answered" for reply in replies)
    return outcomes


def measure_lags(client: redis.Redis, new_items: Vectors, first_id: int) -> list[int]:
    lags_ms = []
    for rows in np.split(np.arange(len(new_items)), SNAPSHOT_COUNT):
        time.sleep(1)
        ids = (first_id + rows).astype("<u8")
        client.execute_command(
            "KNN.WRITE", "FORMAT", "BLOB", "ITEMS", ids.tobytes(), new_items[rows].tobytes()
        )
        record = client.execute_command("KNN.SNAPSHOT")
        lags_ms.append(record[record.index(b"lag_ms") + 1])
    return sorted(lags_ms)


def compare_searches(clients: list[redis.Redis], directory: Path, arguments: argparse.Namespace) -> None:
    users, items, new_items = (np.load(directory / f"{name}.npy") for name in ("users", "items", "new_items"))
    (directory / "items.npy").unlink()
    client = clients[0]
    while get_status(client)["phase"] != "idle":
        time.sleep(1)
    check_results(client, items, draw_queries(users, 64, 0))
    for batch_size in arguments.batch_sizes:
        for repeat in range(arguments.repeats):
            own = 1000 * measure_snapknn(client, users, batch_size)
            peer = 1000 * measure_faiss(items, draw_queries(users, batch_size, repeat))
            print(
                f"batch {batch_size:4}: {own:7.3f} CPU ms per query, Faiss {peer:7.3f}",
                flush=True,
            )
    idle_items, flood_items = np.split(new_items, 2)
    print("lag without searches (ms):", measure_lags(client, idle_items, len(items)))
    stop = threading.Event()
    with ThreadPoolExecutor(len(clients)) as pool:
        floods = [pool.submit(flood_node, node, users, stop) for node in clients]
        try:
            print(
                "lag during the flood (ms):", measure_lags(client, flood_items, len(items) + len(idle_items))
            )
        finally:
            stop.set()
    print("replies to the flood:", dict(sum((flood.result() for flood in floods), Counter[str]())))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--binary", type=Path, default=Path("build/release/snapknn"))
    parser.add_argument("--items", type=int, default=2_000_000, help="default: 2,000,000")
    parser.add_argument("--nodes", type=int, default=4, help="nodes of one thread each (default: 4)")
    parser.add_argument("--workload", default="overlapping", help="a generator of unit vectors")
    parser.add_argument("--batch-sizes", type=int, nargs="+", default=[1, 16, 64, 256])
    parser.add_argument("--repeats", type=int, default=3, help="alternating runs (default: 3)")
    arguments = parser.parse_args()

    def run_snapknn(*words: object) -> None:
        subprocess.run([arguments.binary, *map(str, words)], check=True, stdout=subprocess.DEVNULL)

    with tempfile.TemporaryDirectory() as root:
        vectors, cluster = Path(root, "vectors"), Path(root, "cluster")
        counts = {
            "users": USER_COUNT,
            "items": arguments.items,
            "inserts": 2 * SNAPSHOT_COUNT * INSERTS_PER_SNAPSHOT,
        }
        count_flags = [f"--{name}={count}" for name, count in counts.items()]
        run_snapknn("bench", "--workload", arguments.workload, *count_flags, "--write-vectors", vectors)
        try:
            node_flags = [f"--nodes={arguments.nodes}", "--threads-per-node=1", "--snapshot-interval=0"]
            run_snapknn("cluster", "up", "--directory", cluster, *node_flags)
            processes = json.loads((cluster / "cluster.json").read_text())["processes"]
            endpoints = [process["endpoint"] for process in processes if process["role"] == "node"]
            files = [f"--{name}={vectors / name}.npy" for name in ("items", "users")]
            run_snapknn("import", "--endpoint", endpoints[0], *files, "--wait")
            compare_searches(
                [redis.Redis.from_url(f"redis://{name}") for name in endpoints], vectors, arguments
            )
        finally:
            run_snapknn("cluster", "down", "--directory", cluster)


if __name__ == "__main__":
    main()
