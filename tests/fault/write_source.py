"""The contents of the load's writes: a base population, steady changes and the storms."""

from collections.abc import Iterator
from dataclasses import replace
from typing import Any

import numpy as np
from numpy.typing import NDArray

from tests.fault.recording_client import get_time_ms
from tests.support.labels import LabelSource
from tests.support.vectors import VectorSource
from tests.support.write import MAX_ID, NEVER, Write

Ids = NDArray[np.uint64]

ITEMS_PER_USER = 4
BULK_WRITE_SIZE = 1000
VIRAL_USER_PERIOD = 8  # Every eighth user has the viral topic inside its ball.


def convert_indices_to_ids(indices: NDArray[np.int64]) -> Ids:
    """Spreads indices over all 64 bits. The multiplier is odd, so distinct indices give distinct IDs."""
    return indices.astype(np.uint64) * np.uint64(0x9E3779B97F4A7C15)


class WriteSource:
    """All sources draw from the same IDs, so the result depends on the order of concurrent writes."""

    def __init__(self, dimension: int, user_count: int, generator: np.random.Generator) -> None:
        self._generator = generator
        self._vectors = VectorSource(dimension, generator)
        # The other values of a seed do not depend on these draws.
        self._label_generator = np.random.Generator(generator.bit_generator.jumped())
        self._labels = LabelSource(self._label_generator)
        self._user_count, self._item_count = user_count, ITEMS_PER_USER * user_count

    def create_population(self, write_count: int = 8) -> Iterator[Write]:
        item_batches = np.array_split(np.arange(self._item_count), write_count)
        user_batches = np.array_split(np.arange(self._user_count), write_count)
        for item_indices, user_indices in zip(item_batches, user_batches, strict=True):
            yield Write(
                item_ids=convert_indices_to_ids(item_indices),
                item_vectors=self._vectors.draw_vectors(len(item_indices)),
                expire_times=np.full(len(item_indices), NEVER),
                user_ids=convert_indices_to_ids(user_indices),
                user_vectors=self._draw_users(user_indices),
                labels=self._labels.draw_labels(len(item_indices)),
                filtered_user_ids=convert_indices_to_ids(user_indices),
                filters=self._labels.draw_filters(len(user_indices)),
            )

    def create_bulk_items(self, count: int) -> Iterator[Write]:
        """No later write changes these items."""
        for start in range(0, count, BULK_WRITE_SIZE):
            ids = self._draw_new_ids(min(BULK_WRITE_SIZE, count - start))
            yield Write(ids, self._vectors.draw_vectors(len(ids)), np.full(len(ids), NEVER))

    def create_user_toggles(self) -> Iterator[Write]:
        """Deletes and writes all users in turn."""
        indices = np.arange(self._user_count)
        user_ids = convert_indices_to_ids(indices)
        while True:
            yield Write(deleted_user_ids=user_ids)
            yield Write(user_ids=user_ids, user_vectors=self._draw_users(indices))

    def create_new_item(self) -> Write:
        return Write(self._draw_new_ids(1), self._vectors.draw_vectors(1))

    def create_change(self) -> Write:
        """Includes an item with a new ID, so that the loss of any write changes a record's counts."""
        item_ids = convert_indices_to_ids(self._generator.choice(self._item_count, 9, replace=False))
        user_indices = self._generator.choice(self._user_count, 2, replace=False)
        user_ids = convert_indices_to_ids(user_indices)
        expire_times = [NEVER] * 5 + [int(get_time_ms()) + int(self._generator.integers(2000, 20_000))]
        write = Write(
            item_ids=np.concatenate([item_ids[:5], self._draw_new_ids(1)]),
            item_vectors=self._vectors.draw_vectors(6),
            expire_times=expire_times if self._generator.random() < 0.8 else None,
            expired_item_ids=item_ids[5:7],
            user_ids=user_ids[:1],
            user_vectors=self._draw_users(user_indices[:1]),
            deleted_user_ids=user_ids[1:] if self._generator.random() < 0.1 else None,
            updated_item_ids=item_ids[7:],
            updated_item_vectors=self._vectors.draw_vectors(2),
            labels=self._labels.draw_labels(6),
        )
        return self._add_label_changes(write, item_ids, user_ids)

    def create_storms(self, lifetime_ms: int) -> Iterator[Write]:
        """Cycles through a viral burst, its takedown in two parts, a burst that expires and a window edge."""
        count = self._user_count // 2
        while True:
            burst_ids = self._draw_new_ids(count)
            labels = self._labels.draw_labels(count)
            yield Write(burst_ids, self._vectors.draw_viral_items(count), labels=labels)
            yield Write(expired_item_ids=burst_ids[: count * 9 // 10])
            yield Write(expired_item_ids=burst_ids)
            for draw_items in (self._vectors.draw_viral_items, self._vectors.draw_vectors):
                expire_times = np.full(count, int(get_time_ms()) + lifetime_ms)
                yield Write(self._draw_new_ids(count), draw_items(count), expire_times, labels=labels)

    def draw_search_subject(self) -> dict[str, Any]:
        """Returns one of the fields `vector`, `user_id` and `item_id` of Search, and often `filter`."""
        row_id = convert_indices_to_ids(self._generator.zipf(1.1, 1) % self._user_count).item()
        subjects = [
            {"vector": self._vectors.draw_vectors(1)[0].tolist()},
            {"user_id": row_id},
            {"item_id": row_id},
        ]
        return subjects[self._generator.integers(len(subjects))] | {
            "filter": self._labels.draw_filter() or None
        }

    def _add_label_changes(self, write: Write, item_ids: Ids, user_ids: Ids) -> Write:
        """Relabels an item outside `item_ids`, and may filter a written, deleted or other user."""
        item_id = convert_indices_to_ids(self._label_generator.integers(self._item_count, size=1))
        if item_id[0] not in item_ids:
            write = replace(write, relabeled_item_ids=item_id, relabeled_labels=self._labels.draw_labels(1))
        choice = self._label_generator.integers(4)
        filtered_ids = user_ids[choice : choice + 1]
        return replace(
            write, filtered_user_ids=filtered_ids, filters=self._labels.draw_filters(len(filtered_ids))
        )

    def _draw_new_ids(self, count: int) -> Ids:
        return self._generator.integers(0, MAX_ID, count, np.uint64)

    def _draw_users(self, indices: NDArray[np.int64]) -> NDArray[np.float32]:
        is_viral = (indices % VIRAL_USER_PERIOD == 0)[:, None]
        count = len(indices)
        return np.where(is_viral, self._vectors.draw_viral_users(count), self._vectors.draw_vectors(count))
