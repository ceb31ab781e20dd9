"""Measures the recall and the CPU time of query-time HNSW search on the vectors of `snapknn bench`.

    sudo apt-get install python3-hnswlib
    /usr/bin/python3 bench/compare_hnswlib.py --workload flat --items 2000000

All cores build the index. One thread then searches it for each value of --ef, and the recall is the share
of the exact top k that the searches return.
"""

import argparse
import os
import subprocess
import tempfile
import time
from pathlib import Path

import hnswlib
import numpy as np
from numpy.typing import NDArray

K = 50
QUERY_COUNT = 1000
QUERY_BLOCK_SIZE = 20
LINK_COUNT = 24
EF_CONSTRUCTION = 120

Vectors = NDArray[np.float32]


def generate_vectors(binary: Path, workload: str, item_count: int) -> tuple[Vectors, Vectors]:
    """Returns QUERY_COUNT users and `item_count` items."""
    flags = [f"--workload={workload}", f"--users={QUERY_COUNT}", f"--items={item_count}"]
    with tempfile.TemporaryDirectory() as directory:
        subprocess.run([str(binary), "bench", *flags, "--write-vectors", directory], check=True)
        return np.load(Path(directory, "users.npy")), np.load(Path(directory, "items.npy"))


def compute_exact_neighbors(users: Vectors, items: Vectors) -> list[set[int]]:
    half_squared_lengths = (items * items).sum(axis=1) / 2
    neighbors: list[set[int]] = []
    for start in range(0, len(users), QUERY_BLOCK_SIZE):
        keys = half_squared_lengths - users[start : start + QUERY_BLOCK_SIZE] @ items.T
        neighbors.extend(set(row) for row in np.argpartition(keys, K, axis=1)[:, :K].tolist())
    return neighbors


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--binary", type=Path, default=Path("build/release/snapknn"))
    parser.add_argument("--workload", default="flat", help="a generator of `snapknn bench` (default: flat)")
    parser.add_argument("--items", type=int, default=2_000_000, help="default: 2,000,000")
    parser.add_argument("--ef", type=int, nargs="+", default=[50, 200, 800, 3200], help="search widths")
    arguments = parser.parse_args()
    if arguments.items <= K:
        parser.error(f"--items is {arguments.items}; it must be above k = {K}")
    users, items = generate_vectors(arguments.binary, arguments.workload, arguments.items)

    index = hnswlib.Index(space="l2", dim=items.shape[1])
    index.init_index(len(items), M=LINK_COUNT, ef_construction=EF_CONSTRUCTION)
    start_time = time.process_time()
    index.add_items(items, num_threads=len(os.sched_getaffinity(0)))
    print(f"insert: {1000 * (time.process_time() - start_time) / len(items):.2f} ms", flush=True)

    results = []
    for ef in arguments.ef:
        index.set_ef(ef)
        start_time = time.process_time()
        item_ids, _ = index.knn_query(users, k=K, num_threads=1)
        results.append((ef, 1000 * (time.process_time() - start_time) / len(users), item_ids.tolist()))
    # This comes last, because the idle threads of a matrix product spin, which inflates CPU time.
    exact_neighbors = compute_exact_neighbors(users, items)
    for ef, query_ms, rows in results:
        hit_count = sum(len(exact & set(row)) for exact, row in zip(exact_neighbors, rows, strict=True))
        print(f"ef {ef}: recall {hit_count / (K * len(users)):.3f}, {query_ms:.2f} ms")


if __name__ == "__main__":
    main()
