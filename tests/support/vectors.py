"""Seeded vectors with topics, outliers and duplicates, so that pruning, wide balls and ties all occur."""

import numpy as np
from numpy.typing import NDArray

Vectors = NDArray[np.float32]

TOPIC_COUNT = 24
VIRAL_TOPIC = 0  # The most popular topic: about a quarter of all vectors.


class VectorSource:
    """Sources with the same `dimension` share their topics, whatever their generator."""

    def __init__(self, dimension: int, generator: np.random.Generator) -> None:
        self._generator = generator
        self._centers = np.random.default_rng(dimension).normal(size=(TOPIC_COUNT, dimension))

    def draw_vectors(self, count: int) -> Vectors:
        """Zipf-sized topics; 5% of the rows are far from every topic, and 5% repeat another row."""
        weights = 1 / np.arange(1, TOPIC_COUNT + 1)
        centers = self._centers[self._generator.choice(TOPIC_COUNT, count, p=weights / weights.sum())]
        spreads = np.where(self._generator.random((count, 1)) < 0.05, 3, 0.15)
        vectors = centers + spreads * self._generator.normal(size=centers.shape)
        duplicates = np.flatnonzero(self._generator.random(count) < 0.05)
        vectors[duplicates] = vectors[self._generator.permutation(count)[: len(duplicates)]]
        return vectors.astype(np.float32)

    def draw_viral_users(self, count: int) -> Vectors:
        """Users so close to the viral topic's center that it is inside all their balls."""
        return self._draw_near(self._centers[VIRAL_TOPIC], 0.01, count)

    def draw_viral_items(self, count: int, spread: float = 1e-3) -> Vectors:
        return self._draw_near(self._centers[VIRAL_TOPIC], spread, count)

    def _draw_near(self, center: NDArray[np.float64], spread: float, count: int) -> Vectors:
        return (center + spread * self._generator.normal(size=(count, len(center)))).astype(np.float32)
