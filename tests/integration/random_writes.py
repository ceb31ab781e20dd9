"""Random writes that use every section of KNN.WRITE."""

import numpy as np

from tests.support.checked_cluster import CheckedCluster
from tests.support.vectors import VectorSource
from tests.support.write import MAX_ID, NEVER, Write

TICK_MS = 1000  # The step of the cutoff time between snapshots.


class RandomWriter:
    """Drives a CheckedCluster on a virtual clock."""

    def __init__(self, checked: CheckedCluster, seed: int = 1) -> None:
        self.checked = checked
        self.generator = np.random.default_rng(seed)
        self.source = VectorSource(checked.cluster.dimension, self.generator)
        self.time_ms = 1_000_000

    def draw_new_ids(self, count: int) -> list[int]:
        return self.generator.integers(0, MAX_ID, count, np.uint64, endpoint=True).tolist()

    def draw_existing_ids(self, ids: list[int], count: int) -> list[int]:
        return [ids[index] for index in self.generator.permutation(len(ids))[:count]]

    def insert_rows(self, user_count: int, item_count: int) -> None:
        self.checked.send_write(
            Write(
                item_ids=self.draw_new_ids(item_count),
                item_vectors=self.source.draw_vectors(item_count),
                user_ids=self.draw_new_ids(user_count),
                user_vectors=self.source.draw_vectors(user_count),
            )
        )

    def send_changes(self, size: int) -> None:
        """Sends three writes, each with up to `size` rows of each kind of item change and fewer of users."""
        oracle = self.checked.oracle
        for _ in range(3):
            item_ids, expired_ids = self._draw_changes(oracle.list_item_ids(), size)
            user_ids, deleted_ids = self._draw_changes(oracle.list_user_ids(with_deleted=True), size // 4)
            # Multiples of the tick, so that some expire times equal a cutoff time and some are in the past.
            times = self.time_ms + TICK_MS * self.generator.integers(-1, 6, len(item_ids))
            times[self.generator.random(len(times)) < 0.3] = NEVER
            self.checked.send_write(
                Write(
                    item_ids=item_ids,
                    item_vectors=self.source.draw_vectors(len(item_ids)),
                    expire_times=times if self.generator.random() < 0.5 else None,
                    expired_item_ids=expired_ids,
                    user_ids=user_ids,
                    user_vectors=self.source.draw_vectors(len(user_ids)),
                    deleted_user_ids=deleted_ids,
                )
            )

    def check_next_snapshot(self) -> dict[str, int]:
        self.time_ms += TICK_MS
        return self.checked.check_snapshot(self.time_ms)

    def run_snapshots(self, snapshot_count: int, size: int) -> None:
        for _ in range(snapshot_count):
            self.send_changes(size)
            self.check_next_snapshot()

    def _draw_changes(self, existing_ids: list[int], size: int) -> tuple[list[int], list[int]]:
        """Returns the IDs to insert or replace, and the IDs to remove, one of which is unknown."""
        new_count, replaced_count, removed_count = self.generator.integers(1, size + 2, 3).tolist()
        chosen_ids = self.draw_existing_ids(existing_ids, replaced_count + removed_count)
        written_ids = self.draw_new_ids(new_count) + chosen_ids[:replaced_count]
        return written_ids, chosen_ids[replaced_count:] + self.draw_new_ids(1)
