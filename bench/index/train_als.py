"""Train implicit ALS embeddings, and write users.npy and items.npy for join_benchmark.

journal/design/cones.md names the interactions that were used.
"""

import argparse
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

Vectors = NDArray[np.float32]

FACTOR_COUNT = 64
CONFIDENCE = 21
REGULARIZATION = 1
ITERATION_COUNT = 5


def solve_rows(neighbors: list[list[int]], factors: Vectors, copy_count: int = 1) -> Vectors:
    """Return copy_count vectors per row. Each further copy weights the row's interactions at random."""
    random = np.random.default_rng(1)
    gram = factors.T @ factors + REGULARIZATION * np.eye(FACTOR_COUNT, dtype=np.float32)
    rows = np.empty((len(neighbors), copy_count, FACTOR_COUNT), np.float32)
    for row, indices in zip(rows, neighbors, strict=True):
        selected = factors[indices]
        weights = random.standard_exponential((len(indices), copy_count), np.float32)
        weights[:, 0] = 1
        row[:] = np.linalg.solve(
            gram + (CONFIDENCE - 1) * selected.T @ selected, CONFIDENCE * selected.T @ weights
        ).T
    return rows.reshape(-1, FACTOR_COUNT)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "interactions", type=Path, help="each line has a user's number and those of its items"
    )
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--user-copies", type=int, default=1, help="resampled vectors per user")
    parser.add_argument("--item-copies", type=int, default=1, help="resampled vectors per item")
    arguments = parser.parse_args()
    user_items = [
        list(map(int, line.split()[1:])) for line in arguments.interactions.read_text().splitlines()
    ]
    item_users: list[list[int]] = [[] for _ in range(1 + max(max(indices) for indices in user_items))]
    for user, indices in enumerate(user_items):
        for item in indices:
            item_users[item].append(user)
    items = 0.01 * np.random.default_rng(1).standard_normal((len(item_users), FACTOR_COUNT), np.float32)
    for _ in range(ITERATION_COUNT):
        users = solve_rows(user_items, items)
        items = solve_rows(item_users, users)
    arguments.output_directory.mkdir(parents=True, exist_ok=True)
    np.save(arguments.output_directory / "users.npy", solve_rows(user_items, items, arguments.user_copies))
    np.save(arguments.output_directory / "items.npy", solve_rows(item_users, users, arguments.item_copies))


if __name__ == "__main__":
    main()
