"""Starts a local cluster, loads users and items, streams changes, looks up a user and verifies the lists."""

import argparse
import os
import subprocess
import sys
import tempfile
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

import snapknn

CLUSTER_SIZE = 4
DIMENSION = 64
K = 50
SNAPSHOT_COUNT = 5

generator = np.random.default_rng(1)
topics = generator.standard_normal((200, DIMENSION), np.float32)


def generate_vectors(row_count: int) -> NDArray[np.float32]:
    """Returns unit vectors around overlapping topics."""
    vectors = topics[generator.integers(len(topics), size=row_count)]
    vectors += generator.standard_normal(vectors.shape, np.float32)
    unit_vectors: NDArray[np.float32] = vectors / np.linalg.norm(vectors, axis=1, keepdims=True)
    return unit_vectors


def print_step(title: str) -> None:
    print(f"\n== {title}", flush=True)


def run_snapknn(client: snapknn.Client, command: str, *arguments: str | Path) -> None:
    binary = os.environ.get("SNAPKNN_BINARY", "snapknn")
    sys.stdout.flush()
    subprocess.run([binary, command, "--endpoint", ",".join(client.endpoints), *arguments], check=True)


def load_data(client: snapknn.Client, user_count: int, item_count: int) -> None:
    with tempfile.TemporaryDirectory() as directory:
        users_file, items_file = Path(directory, "users.npy"), Path(directory, "items.npy")
        np.save(users_file, generate_vectors(user_count))
        np.save(items_file, generate_vectors(item_count))
        run_snapknn(client, "import", "--users", users_file, "--items", items_file, "--wait")


def stream_changes(client: snapknn.Client, item_count: int, change_count: int) -> None:
    print(f"{'snapshot':>8} {'inserted':>9} {'expired':>8} {'users searched':>15} {'lag (ms)':>9}")
    for index in range(SNAPSHOT_COUNT):
        oldest_ids = np.arange(index * change_count, (index + 1) * change_count)
        position = client.write_atomically(
            item_ids=oldest_ids + item_count,
            item_vectors=generate_vectors(change_count),
            expired_item_ids=oldest_ids,
        )
        record = client.wait_until_visible(position)
        print(
            "{0:8} {inserted_item_count:9} {removed_item_count:8} {search_count:15} {lag_ms:9}".format(
                record.snapshot, **record.statistics
            ),
            flush=True,
        )


def show_new_neighbor(client: snapknn.Client, user_id: int, item_id: int) -> None:
    def print_neighbors() -> None:
        neighbors = client.get_neighbors(user_id, count=5)
        print(f"snapshot {neighbors.snapshot}: the best items of user {user_id} are {neighbors.item_ids}")

    print_neighbors()
    print(f"Inserting item {item_id} with that user's own vector.")
    user_vector = client.get_user_vector(user_id)
    assert user_vector is not None
    client.wait_until_visible(client.upsert_items(item_id, user_vector))
    print_neighbors()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "--items", type=int, default=300_000, help="item count; there are a tenth as many users"
    )
    item_count = parser.parse_args().items
    user_count, change_count = item_count // 10, item_count // 300

    print_step(f"Starting {CLUSTER_SIZE} nodes and 3 metadata members (dimension {DIMENSION}, k {K})")
    with snapknn.start_local_cluster(node_count=CLUSTER_SIZE, dimension=DIMENSION, k=K) as client:
        print("Endpoints:", ", ".join(client.endpoints))
        print_step(f"Loading {user_count:,} users and {item_count:,} items, and computing every list")
        load_data(client, user_count, item_count)
        print_step(f"Sliding the window by {change_count:,} items per snapshot")
        stream_changes(client, item_count, change_count)
        print_step("Looking up a user")
        show_new_neighbor(client, user_id=0, item_id=9_999_999)
        print_step("Comparing sampled lists with brute force")
        run_snapknn(client, "verify")
        print_step("Stopping the cluster")
    print("Done. docs/manual/quick-start.md does the same with your own data.")


if __name__ == "__main__":
    main()
