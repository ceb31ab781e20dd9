"""The data model of docs/manual/api.md, by brute force. It shares no code with the engine."""

import itertools
from collections import defaultdict
from collections.abc import Collection, Iterable, Iterator, Sequence
from dataclasses import dataclass, replace
from typing import Any

import numpy as np
from numpy.typing import ArrayLike, NDArray

from tests.support.search import Search
from tests.support.write import NEVER, Filter, Write

METRICS = ("l2", "inner_product", "cosine")
LANE_COUNT = 8
DEFAULT_EXCLUSION_LIMIT = 4096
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


@dataclass(kw_only=True)
class _Lifetime:
    """The user, item or exclusion with this ID is live in the snapshots [first_snapshot, end_snapshot)."""

    id: int
    first_snapshot: int
    end_snapshot: int = _INFINITY

    def is_live(self, snapshot: int) -> bool:
        return self.first_snapshot <= snapshot < self.end_snapshot


@dataclass(kw_only=True)
class _Version(_Lifetime):
    """One write of a user or an item."""

    vector: NDArray[np.float32]
    expire_time_ms: int | None = None
    labels: Sequence[str] = ()
    filter: Filter | None = None


class _ItemTable:
    """The columns of a set of item versions."""

    def __init__(self, items: list[_Version], metric: str, dimension: int) -> None:
        self.vectors = np.reshape([item.vector for item in items], (-1, dimension))
        self.scorer = _Scorer(metric, self.vectors)
        self.ids = np.array([item.id for item in items], np.uint64)
        self.first_snapshots = np.array([item.first_snapshot for item in items], np.int64)
        self.end_snapshots = np.array([item.end_snapshot for item in items], np.int64)
        rows_by_label = defaultdict(list)
        for row, item in enumerate(items):
            for label in item.labels:
                rows_by_label[label].append(row)
        self._rows_by_label = {label: np.array(rows) for label, rows in rows_by_label.items()}

    def apply_filter(self, item_filter: Filter | None) -> NDArray[np.bool_]:
        """Returns whether each item passes."""
        passes = ~self._find_labels((item_filter or {}).get("none_of", ()))
        for clause in (item_filter or {}).get("any_of", ()):
            passes &= self._find_labels(clause)
        return passes

    def _find_labels(self, labels: Iterable[str]) -> NDArray[np.bool_]:
        """Returns whether each item has one of `labels`."""
        has_label = np.zeros(len(self.ids), np.bool_)
        for label in self._rows_by_label.keys() & labels:
            has_label[self._rows_by_label[label]] = True
        return has_label


def _list_integers(values: ArrayLike | None, dtype: type[np.integer[Any]] = np.uint64) -> list[int]:
    return [] if values is None else list(np.asarray(values, dtype).tolist())


def _drop_rows(rows: NDArray[np.intp], items: _ItemTable, item_ids: set[int]) -> NDArray[np.intp]:
    """Returns those of `rows` whose item is not in `item_ids`."""
    if not item_ids:
        return rows
    return rows[~np.isin(items.ids[rows], np.array(list(item_ids), np.uint64), kind="sort")]


class Oracle:
    """Replays writes and cutoffs in position order, and computes any user's list in any snapshot so far."""

    def __init__(
        self,
        dimension: int,
        k: int,
        metric: str,
        window_ms: int = 0,
        exclusion_limit: int = DEFAULT_EXCLUSION_LIMIT,
    ) -> None:
        self.dimension, self.k, self.metric, self.window_ms = dimension, k, metric, window_ms
        self.exclusion_limit = exclusion_limit
        self.snapshot = 0
        self.offsets: dict[str, int] = defaultdict(int)  # By source name.
        self._sign = 1 if metric == "l2" else -1  # Lists ascend by the score times this.
        self._item_count = 0  # In the newest snapshot.
        self._item_versions: list[_Version] = []
        self._user_versions: dict[int, list[_Version]] = defaultdict(list)
        self._live_items: dict[int, _Version] = {}
        self._live_users: dict[int, _Version] = {}
        # Both are keyed by user ID. A user's live exclusions are keyed by item ID, oldest first.
        self._exclusions: dict[int, list[_Lifetime]] = defaultdict(list)
        self._live_exclusions: dict[int, dict[int, _Lifetime]] = defaultdict(dict)

    def list_item_ids(self) -> list[int]:
        return list(self._live_items)

    def list_user_ids(self, with_deleted: bool = False) -> list[int]:
        return list(self._user_versions if with_deleted else self._live_users)

    def apply_write(self, write: Write) -> None:
        """Applies an accepted write. It does not compare the expected offset of SOURCE."""
        self._apply_item_changes(write)
        self._apply_user_changes(write)
        self._apply_exclusions(write)
        if write.source:
            name, _, next_offset = write.source
            self.offsets[name] = next_offset

    def take_snapshot(self, cutoff_time_ms: int, window_start_ms: int | None = None) -> dict[str, int]:
        """Ends the next snapshot, and returns the fields of its record that the data model determines.

        The windows of new items start at `window_start_ms`, or by default at the cutoff time.
        """
        if window_start_ms is None:
            window_start_ms = cutoff_time_ms
        expired_ids = []
        for item in self._live_items.values():
            if item.expire_time_ms is None:
                item.expire_time_ms = window_start_ms + self.window_ms if self.window_ms else _INFINITY
            if item.expire_time_ms <= cutoff_time_ms:
                expired_ids.append(item.id)
        self._end_lifetimes(self._live_items, expired_ids)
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
        versions = [item for item in self._item_versions if item.end_snapshot > oldest_snapshot]
        items = _ItemTable(versions, self.metric, self.dimension)
        for user_id, all_snapshots in snapshots_by_user.items():
            for user in self._user_versions.get(user_id, ()):
                if snapshots := list(filter(user.is_live, all_snapshots)):
                    for snapshot, neighbors in self._compute_user_lists(user, snapshots, items):
                        lists[snapshot, user_id] = neighbors
        return lists

    def compute_changed_users(self, snapshots: Collection[int]) -> dict[int, list[int]]:
        """Maps each snapshot to the sorted IDs of the users whose entry differs from the previous one."""
        user_ids = sorted(self._user_versions)
        compared_snapshots = {*snapshots, *(snapshot - 1 for snapshot in snapshots)}
        lists = self.compute_lists(itertools.product(compared_snapshots, user_ids))
        return {
            snapshot: [
                user_id for user_id in user_ids if lists[snapshot, user_id] != lists[snapshot - 1, user_id]
            ]
            for snapshot in snapshots
        }

    def search_items(self, snapshot: int, searches: Iterable[Search]) -> list[Neighbors | None]:
        """Returns the entry of each search in `snapshot`; None if its user or item is absent."""
        versions = [item for item in self._item_versions if item.is_live(snapshot)]
        items = _ItemTable(versions, self.metric, self.dimension)
        return [self._run_search(search, snapshot, items) for search in searches]

    def _compute_user_lists(
        self, user: _Version, snapshots: list[int], items: _ItemTable
    ) -> Iterator[tuple[int, Neighbors]]:
        scores = items.scorer.compute_scores(user.vector)
        keys = self._sign * scores
        excluded_ids = {snapshot: self._list_excluded_ids(user.id, snapshot) for snapshot in snapshots}
        passes = items.apply_filter(user.filter)
        # No list reaches past the k-th of the items that are eligible in all of `snapshots`.
        is_stable = (items.first_snapshots <= min(snapshots)) & (max(snapshots) < items.end_snapshots)
        stable_rows = _drop_rows(
            np.flatnonzero(is_stable & passes), items, set().union(*excluded_ids.values())
        )
        limit = (
            np.partition(keys[stable_rows], self.k - 1)[self.k - 1] if len(stable_rows) >= self.k else np.inf
        )
        order = np.flatnonzero((keys <= limit) & passes)
        order = order[np.lexsort((items.ids[order], keys[order]))]
        for snapshot in snapshots:
            rows = order[(items.first_snapshots[order] <= snapshot) & (snapshot < items.end_snapshots[order])]
            rows = _drop_rows(rows, items, excluded_ids[snapshot])[: self.k]
            yield snapshot, Neighbors(items.ids[rows], scores[rows])

    def _run_search(self, search: Search, snapshot: int, items: _ItemTable) -> Neighbors | None:
        vector, excluded_ids = search.vector, set(_list_integers(search.excluded_ids))
        passes = items.apply_filter(search.filter)
        if search.user_id is not None:
            for user in self._user_versions.get(search.user_id, ()):
                if user.is_live(snapshot):
                    vector, passes = user.vector, passes & items.apply_filter(user.filter)
            excluded_ids |= self._list_excluded_ids(search.user_id, snapshot)
        if search.item_id is not None:
            vector = next(iter(items.vectors[items.ids == np.uint64(search.item_id)]), None)
            excluded_ids.add(search.item_id)
        if vector is None:
            return None
        scores = items.scorer.compute_scores(vector)
        keys = self._sign * scores
        rows = _drop_rows(np.lexsort((items.ids, keys)), items, excluded_ids)
        rows = rows[passes[rows]]
        if search.after:
            last_key, last_id = self._sign * search.after[0], np.uint64(search.after[1])
            rows = rows[(keys[rows] > last_key) | ((keys[rows] == last_key) & (items.ids[rows] > last_id))]
        return Neighbors(items.ids[rows], scores[rows]).select(search.count or self.k, search.with_scores)

    def _list_excluded_ids(self, user_id: int, snapshot: int) -> set[int]:
        return {
            exclusion.id for exclusion in self._exclusions.get(user_id, ()) if exclusion.is_live(snapshot)
        }

    def _apply_item_changes(self, write: Write) -> None:
        items = self._create_versions(write.item_ids, write.item_vectors)
        for item, expire_time_ms in zip(items, _list_integers(write.expire_times, np.int64), strict=False):
            item.expire_time_ms = _INFINITY if expire_time_ms == NEVER else expire_time_ms
        for item, labels in zip(items, write.labels or (), strict=False):
            item.labels = labels
        for item in self._create_versions(write.updated_item_ids, write.updated_item_vectors):
            if previous := self._live_items.get(item.id):
                item.expire_time_ms, item.labels = previous.expire_time_ms, previous.labels
                items.append(item)
        for item_id, labels in zip(
            _list_integers(write.relabeled_item_ids), write.relabeled_labels, strict=True
        ):
            if previous := self._live_items.get(item_id):
                items.append(replace(previous, first_snapshot=self.snapshot + 1, labels=labels))
        self._end_lifetimes(
            self._live_items, [item.id for item in items] + _list_integers(write.expired_item_ids)
        )
        self._item_versions += items
        self._live_items.update((item.id, item) for item in items)

    def _apply_user_changes(self, write: Write) -> None:
        deleted_ids = _list_integers(write.deleted_user_ids)
        self._end_lifetimes(self._live_users, deleted_ids)
        for user_id in deleted_ids:
            self._end_lifetimes(self._live_exclusions[user_id], list(self._live_exclusions[user_id]))
        for user in self._create_versions(write.user_ids, write.user_vectors):
            if previous := self._live_users.get(user.id):
                user.filter = previous.filter
            self._replace_user(user)
        for user_id, user_filter in zip(_list_integers(write.filtered_user_ids), write.filters, strict=True):
            if previous := self._live_users.get(user_id):
                self._replace_user(replace(previous, first_snapshot=self.snapshot + 1, filter=user_filter))

    def _replace_user(self, user: _Version) -> None:
        self._end_lifetimes(self._live_users, [user.id])
        self._user_versions[user.id].append(user)
        self._live_users[user.id] = user

    def _apply_exclusions(self, write: Write) -> None:
        pairs = zip(
            _list_integers(write.excluded_user_ids), _list_integers(write.excluded_item_ids), strict=True
        )
        for user_id, item_id in pairs:
            if user_id not in self._live_users:
                continue
            live_exclusions = self._live_exclusions[user_id]
            self._end_lifetimes(live_exclusions, [item_id])
            live_exclusions[item_id] = _Lifetime(id=item_id, first_snapshot=self.snapshot + 1)
            self._exclusions[user_id].append(live_exclusions[item_id])
            if len(live_exclusions) > self.exclusion_limit:
                self._end_lifetimes(live_exclusions, [next(iter(live_exclusions))])

    def _create_versions(self, ids: ArrayLike | None, vectors: ArrayLike) -> list[_Version]:
        rows = np.array(vectors, np.float32).reshape(-1, self.dimension)
        return [
            _Version(id=row_id, first_snapshot=self.snapshot + 1, vector=row)
            for row_id, row in zip(_list_integers(ids), rows, strict=True)
        ]

    def _end_lifetimes(
        self, live_entries: dict[int, _Lifetime] | dict[int, _Version], ids: list[int]
    ) -> None:
        for ended_id in ids:
            if entry := live_entries.pop(ended_id, None):
                entry.end_snapshot = self.snapshot + 1
