"""The values that the client returns. Arrays may be read-only views of a reply."""

from dataclasses import dataclass, fields
from typing import Any

import numpy as np
from numpy.typing import NDArray

from snapknn.ids import IdFormat, Ids
from snapknn.vectors import Vectors

Scores = NDArray[np.float64]


@dataclass(frozen=True, eq=False)
class Neighbors:
    """The nearest items of one user or search, best first."""

    snapshot: int
    cutoff_time_ms: int
    is_present: bool
    """False if the snapshot does not contain the user, or the item of a search. The arrays are then empty."""
    item_ids: Ids
    scores: Scores | None
    """None without `with_scores`."""


@dataclass(frozen=True, eq=False)
class NeighborBatch:
    """The nearest items of several users in one snapshot. An absent user has no row."""

    snapshot: int
    cutoff_time_ms: int
    is_present: NDArray[np.bool_]
    """One value for each requested user."""
    user_ids: Ids
    """The users that are present, in the order of the request."""
    item_ids: Ids
    """Row i is the list of user_ids[i], best first. If filters or exclusions make the lists differ in length,
    this and `scores` are masked arrays, in which the entries after the end of each list are masked."""
    scores: Scores | None
    """None without `with_scores`."""
    lengths: NDArray[np.uint32]
    """The length of each row's list."""


@dataclass(frozen=True, eq=False)
class Changes:
    """The users whose lists or scores differ from the previous snapshot, new and deleted users included."""

    snapshot: int
    user_ids: Ids


@dataclass(frozen=True)
class SnapshotRecord:
    snapshot: int
    cutoff_position: int
    cutoff_time_ms: int
    user_count: int
    item_count: int
    statistics: dict[str, int]
    """Every other field of the record, such as `lag_ms`."""


@dataclass(frozen=True, eq=False)
class StoredItem:
    vector: Vectors
    expire_time_ms: int | None
    """NEVER, a Unix time, or None until a snapshot starts the item's window."""
    labels: tuple[str, ...] = ()
    """Distinct, and in the order of their UTF-8 bytes."""


def parse_record(reply: list[Any]) -> dict[str, Any]:
    """Converts a flat array of names and values."""
    return {name.decode(): value for name, value in zip(reply[::2], reply[1::2], strict=True)}


def parse_snapshot_record(reply: list[Any]) -> SnapshotRecord:
    record = parse_record(reply)
    values = {field.name: int(record.pop(field.name)) for field in fields(SnapshotRecord)[:-1]}
    return SnapshotRecord(**values, statistics=record)


def parse_neighbors(reply: list[Any], id_format: IdFormat) -> Neighbors:
    """Converts the reply to KNN.GET FORMAT PACKED WITHCUTOFF for one user."""
    snapshot, (presence, ids, *scores), cutoff_time_ms = reply
    return Neighbors(
        snapshot,
        int(cutoff_time_ms),
        bool(presence[0]),
        id_format.parse_blob(ids),
        np.frombuffer(scores[0], "<f8") if scores else None,
    )


def parse_search_result(reply: list[Any], id_format: IdFormat) -> Neighbors:
    """Converts the reply to KNN.SEARCH WITHSCORES WITHCUTOFF."""
    snapshot, entry, cutoff_time_ms = reply
    ids, scores = entry or (b"", b"")
    return Neighbors(
        snapshot,
        int(cutoff_time_ms),
        entry is not None,
        id_format.parse_blob(ids),
        np.frombuffer(scores, "<f8"),
    )


def parse_neighbor_batch(replies: list[Any], user_ids: Ids, with_scores: bool) -> NeighborBatch:
    """Concatenates replies to KNN.GET FORMAT PACKED WITHCUTOFF that have one snapshot."""

    def concatenate_blobs(index: int, dtype: Any) -> NDArray[Any]:
        return np.frombuffer(b"".join(reply[1][index] for reply in replies), dtype)

    snapshot, _, cutoff_time_ms = replies[0]
    is_present = concatenate_blobs(0, np.bool_)
    lengths = np.concatenate([_parse_lengths(reply[1], with_scores) for reply in replies])
    return NeighborBatch(
        snapshot,
        int(cutoff_time_ms),
        is_present,
        user_ids[is_present],
        _split_lists(concatenate_blobs(1, user_ids.dtype), lengths),
        _split_lists(concatenate_blobs(2, "<f8"), lengths) if with_scores else None,
        lengths,
    )


def _parse_lengths(blobs: list[bytes], with_scores: bool) -> NDArray[np.uint32]:
    """A reply ends with a blob of lengths only if its lists differ in length."""
    if len(blobs) > (3 if with_scores else 2):
        return np.frombuffer(blobs[-1], "<u4")
    present_count = blobs[0].count(1)
    return np.full(present_count, len(blobs[1]) // 8 // max(present_count, 1), np.uint32)


def _split_lists(values: NDArray[Any], lengths: NDArray[np.uint32]) -> NDArray[Any]:
    """Returns a matrix with one row for each of the concatenated lists in `values`."""
    shape = len(lengths), int(lengths.max(initial=0))
    if values.size == shape[0] * shape[1]:
        return values.reshape(shape)
    is_entry = np.arange(shape[1]) < lengths[:, np.newaxis]
    matrix = np.zeros(shape, values.dtype)
    matrix[is_entry] = values
    return np.ma.MaskedArray(matrix, ~is_entry)  # type: ignore[no-untyped-call]
