"""Count the pairs that cones and boxes leave to scan. journal/design/cones.md has the results."""

import argparse
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

Vectors = NDArray[np.float32]
Rows = NDArray[np.intp]

BLOCK_SIZE = 64
BOX_WIDTH = 8
BALL_ITEM_COUNT = 82
USER_COUNT = 256


def normalize_rows(rows: Vectors) -> Vectors:
    return np.asarray(rows / np.maximum(np.linalg.norm(rows, axis=1, keepdims=True), 1e-30))


def estimate_squared_radii(users: Vectors, items: Vectors, item_count: float) -> Vectors:
    """Return each ball's squared radius among item_count items, by a power law of ranks 1 to 82."""
    distances = np.maximum(2 - 2 * users @ items.T, 1e-9)
    logs = np.log(np.sort(np.partition(distances, BALL_ITEM_COUNT)[:, :BALL_ITEM_COUNT]))
    slope = np.polyfit(np.log(np.arange(BALL_ITEM_COUNT) + 0.5), logs.mean(axis=0), 1)[0]
    return np.asarray(np.exp(logs[:, -1:] + slope * np.log(len(items) / item_count)))


def split_into_blocks(features: Vectors, rows: Rows) -> list[Rows]:
    if len(rows) <= BLOCK_SIZE:
        return [rows]
    rows = rows[np.argsort(features[rows, np.argmax(features[rows].var(axis=0))])]
    middle = (len(rows) + BLOCK_SIZE - 1) // (2 * BLOCK_SIZE) * BLOCK_SIZE
    return split_into_blocks(features, rows[:middle]) + split_into_blocks(features, rows[middle:])


def compute_box_distances(users: Vectors, items: Vectors) -> Vectors:
    """Return the squared distance from each user to the box of each item's block."""
    distances = np.empty((len(users), len(items)), np.float32)
    for rows in split_into_blocks(items, np.arange(len(items))):
        gaps = users - np.clip(users, items[rows].min(axis=0), items[rows].max(axis=0))
        distances[:, rows] = (gaps**2).sum(axis=1, keepdims=True)
    return distances


def project_onto_axis(vectors: Vectors, axis: Vectors) -> Vectors:
    cosines = vectors @ axis
    return np.column_stack([cosines, np.sqrt(np.maximum(1 - cosines**2, 0))])


def compute_cone_distances(users: Vectors, items: Vectors, cell_count: int) -> Vectors:
    axes = items[np.random.default_rng(1).choice(len(items), cell_count, replace=False)]
    for _ in range(8):
        labels = np.concatenate([(part @ axes.T).argmax(axis=1) for part in np.array_split(items, 64)])
        np.add.at(axes, labels, items)
        axes = normalize_rows(axes)
    return np.hstack(
        [
            compute_box_distances(
                project_onto_axis(users, axes[cell]), project_onto_axis(items[labels == cell], axes[cell])
            )
            for cell in np.unique(labels)
        ]
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="contains users.npy and items.npy; the metric is cosine")
    directory = parser.parse_args().directory
    users, items = (normalize_rows(np.load(directory / name)) for name in ("users.npy", "items.npy"))
    users = users[np.random.default_rng(1).permutation(len(users))[:USER_COUNT]]
    radii = {count: estimate_squared_radii(users, items, count) for count in (len(items), 2e7, 2e9)}
    print("squared radius:", {count: round(float(np.median(values)), 3) for count, values in radii.items()})

    def print_pass_rates(name: str, distances: Vectors) -> None:
        print(f"{name}:", {count: f"{(distances <= values).mean():.1%}" for count, values in radii.items()})

    components = np.linalg.eigh(np.cov(items.T))[1][:, ::-1].astype(np.float32)
    users, items = users @ components, items @ components
    print_pass_rates("boxes", compute_box_distances(users[:, :BOX_WIDTH], items[:, :BOX_WIDTH]))
    for cell_count in (64, 256, 1024):
        print_pass_rates(f"{cell_count} cones", compute_cone_distances(users, items, cell_count))


if __name__ == "__main__":
    main()
