"""The data model of docs/api.md, by brute force. It shares no code with the engine."""

from collections import defaultdict
from collections.abc import Iterable
from dataclasses import dataclass
from typing import Any

import numpy as np
from numpy.typing import ArrayLike, NDArray

from tests.support.write import NEVER, Write

METRICS = ("l2", "inner_product", "cosine")
LANE_COUNT = 8
_INFINITY = 2**63 - 1

Floats = NDArray[np.float64]


@dataclass(frozen=True, eq=False)
class Neighbors:
    """One user's list, best first. Two lists are equal if their IDs and scores have the same bits."""

    ids: NDArray[np.uint64]
    scores: Floats | None = None

    def __eq__(self, other: object) -> bool:
        return isinstance(other, Neighbors) and self._pack() == other._pack()

    def _pack(self) -> tuple[bytes, bytes | None]:
        return self.ids.tobytes(), None if self.scores is None else self.scores.tobytes()

    def select(self, count: int | None, with_scores: bool) -> "Neighbors":
        """Returns the entry of a lookup with the options COUNT and WITHSCORES."""
        return Neighbors(
            self.ids[:count], self.scores[:count] if with_scores and self.scores is not None else None
        )


def _convert_to_lanes(vectors: ArrayLike) -> Floats:
    """Returns float32 rows as float64 of shape (ceil(dimension / 8), 8, row_count), padded with zeros."""
    rows = np.asarray(vectors, np.float32)
    columns = np.zeros((-(-rows.shape[1] // LANE_COUNT) * LANE_COUNT, len(rows)))
    columns[: rows.shape[1]] = rows.T
    return columns.reshape(len(columns) // LANE_COUNT, LANE_COUNT, len(rows))


def _sum_terms(terms: Floats) -> Floats:
    sums = np.zeros(terms.shape[1:])
    for block in terms:  # np.sum would add in a different order.
        sums += block
    total: Floats = ((sums[0] + sums[4]) + (sums[2] + sums[6])) + ((sums[1] + sums[5]) + (sums[3] + sums[7]))
    return total


class _Scorer:
    """Computes canonical scores against a fixed matrix of items."""

    def __init__(self, metric: str, item_vectors: ArrayLike) -> None:
        self._metric = metric
        self._items = _convert_to_lanes(item_vectors)
        self._item_norms = np.sqrt(_sum_terms(self._items * self._items))

    def compute_scores(self, user_vector: ArrayLike) -> Floats:
        user = _convert_to_lanes(np.reshape(user_vector, (1, -1)))
        if self._metric == "l2":
            differences = user - self._items
            return _sum_terms(np.square(differences, out=differences))
        products = _sum_terms(user * self._items)
        if self._metric == "inner_product":
            return products
        cosines: Floats = products / (np.sqrt(_sum_terms(user * user)) * self._item_norms)
        return cosines


def compute_scores(metric: str, user_vector: ArrayLike, item_vectors: ArrayLike) -> Floats:
    """Returns the canonical score of `user_vector` against each row of `item_vectors`."""
    return _Scorer(metric, item_vectors).compute_scores(user_vector)


@dataclass
class _Version:
    """One write of a user or an item. It is live in the snapshots [first_snapshot, end_snapshot)."""

    id: int
    vector: NDArray[np.float32]
    first_snapshot: int
    end_snapshot: int = _INFINITY
    expire_time_ms: int | None = None


def _list_integers(values: ArrayLike | None, dtype: type[np.integer[Any]] = np.uint64) -> list[int]:
    return [] if values is None else list(np.asarray(values, dtype).tolist())


class Oracle:
    """Replays writes and cutoffs in position order, and computes any user's list in any snapshot so far."""

    def __init__(self, dimension: int, k: int, metric: str, window_ms: int = 0) -> None:
        self.dimension, self.k, self.metric, self.window_ms = dimension, k, metric, window_ms
        self.snapshot = 0
        self._item_count = 0  # In the newest snapshot.
        self._item_versions: list[_Version] = []
        self._user_versions: dict[int, list[_Version]] = defaultdict(list)
        self._live_items: dict[int, _Version] = {}
        self._live_users: dict[int, _Version] = {}

    def list_item_ids(self) -> list[int]:
        return list(self._live_items)

    def list_user_ids(self, with_deleted: bool = False) -> list[int]:
        return list(self._user_versions if with_deleted else self._live_users)

    def apply_write(self, write: Write) -> None:
        items = self._create_versions(write.item_ids, write.item_vectors)
        users = self._create_versions(write.user_ids, write.user_vectors)
        for item, expire_time_ms in zip(items, _list_integers(write.expire_times, np.int64), strict=False):
            item.expire_time_ms = _INFINITY if expire_time_ms == NEVER else expire_time_ms
        self._end_versions(
            self._live_items, _list_integers(write.item_ids) + _list_integers(write.expired_item_ids)
        )
        self._end_versions(
            self._live_users, _list_integers(write.user_ids) + _list_integers(write.deleted_user_ids)
        )
        self._item_versions += items
        self._live_items.update((item.id, item) for item in items)
        for user in users:
            self._user_versions[user.id].append(user)
            self._live_users[user.id] = user

    def take_snapshot(self, cutoff_time_ms: int) -> dict[str, int]:
        """Ends the next snapshot, and returns the fields of its record that the data model determines."""
        expired_ids = []
        for item in self._live_items.values():
            if item.expire_time_ms is None:
                item.expire_time_ms = cutoff_time_ms + self.window_ms if self.window_ms else _INFINITY
            if item.expire_time_ms <= cutoff_time_ms:
                expired_ids.append(item.id)
        self._end_versions(self._live_items, expired_ids)
        self.snapshot += 1
        inserted_count = sum(item.first_snapshot == self.snapshot for item in self._live_items.values())
        previous_count, self._item_count = self._item_count, len(self._live_items)
        return {
            "snapshot": self.snapshot,
            "user_count": len(self._live_users),
            "item_count": self._item_count,
            "inserted_item_count": inserted_count,
            "removed_item_count": previous_count + inserted_count - self._item_count,
        }

    def compute_lists(self, queries: Iterable[tuple[int, int]]) -> dict[tuple[int, int], Neighbors | None]:
        """Returns the list for each (snapshot, user_id) in `queries`; None for an absent user."""
        lists: dict[tuple[int, int], Neighbors | None] = dict.fromkeys(queries)
        snapshots_by_user = defaultdict(list)
        for snapshot, user_id in lists:
            assert snapshot <= self.snapshot, (
                f"snapshot {snapshot} is after the oracle's newest, {self.snapshot}"
            )
            snapshots_by_user[user_id].append(snapshot)
        oldest_snapshot = min((snapshot for snapshot, _ in lists), default=0)
        items = [item for item in self._item_versions if item.end_snapshot > oldest_snapshot]
        scorer = _Scorer(self.metric, np.reshape([item.vector for item in items], (-1, self.dimension)))
        item_ids = np.array([item.id for item in items], np.uint64)
        firsts = np.array([item.first_snapshot for item in items], np.int64)
        ends = np.array([item.end_snapshot for item in items], np.int64)

        for user_id, all_snapshots in snapshots_by_user.items():
            for user in self._user_versions.get(user_id, ()):
                snapshots = [
                    number for number in all_snapshots if user.first_snapshot <= number < user.end_snapshot
                ]
                if not snapshots:
                    continue
                scores = scorer.compute_scores(user.vector)
                keys = scores if self.metric == "l2" else -scores
                # No list reaches past the k-th of the items that are live in all of `snapshots`.
                stable_keys = keys[(firsts <= min(snapshots)) & (max(snapshots) < ends)]
                limit = (
                    np.partition(stable_keys, self.k - 1)[self.k - 1]
                    if len(stable_keys) >= self.k
                    else np.inf
                )
                order = np.flatnonzero(keys <= limit)
                order = order[np.lexsort((item_ids[order], keys[order]))]
                for snapshot in snapshots:
                    best = order[(firsts[order] <= snapshot) & (snapshot < ends[order])][: self.k]
                    lists[snapshot, user_id] = Neighbors(item_ids[best], scores[best])
        return lists

    def _create_versions(self, ids: ArrayLike | None, vectors: ArrayLike) -> list[_Version]:
        rows = np.array(vectors, np.float32).reshape(-1, self.dimension)
        return [
            _Version(row_id, row, self.snapshot + 1)
            for row_id, row in zip(_list_integers(ids), rows, strict=True)
        ]

    def _end_versions(self, live_versions: dict[int, _Version], ids: list[int]) -> None:
        for ended_id in ids:
            if version := live_versions.pop(ended_id, None):
                version.end_snapshot = self.snapshot + 1
