"""The values that the client returns. Arrays may be read-only views of a reply."""

from dataclasses import dataclass, fields
from typing import Any

import numpy as np
from numpy.typing import NDArray

from snapknn.arrays import Ids, Vectors

Scores = NDArray[np.float64]


@dataclass(frozen=True, eq=False)
class Neighbors:
    """One user's nearest items, best first."""

    snapshot: int
    cutoff_time_ms: int
    is_present: bool
    """False if the snapshot does not contain the user. The arrays are then empty."""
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
    """Row i is the list of user_ids[i], best first."""
    scores: Scores | None
    """None without `with_scores`."""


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


def parse_record(reply: list[Any]) -> dict[str, Any]:
    """Converts a flat array of names and values."""
    return {name.decode(): value for name, value in zip(reply[::2], reply[1::2], strict=True)}


def parse_snapshot_record(reply: list[Any]) -> SnapshotRecord:
    record = parse_record(reply)
    values = {field.name: int(record.pop(field.name)) for field in fields(SnapshotRecord)[:-1]}
    return SnapshotRecord(**values, statistics=record)


def parse_neighbors(reply: list[Any], with_scores: bool) -> Neighbors:
    snapshot, (entry,), cutoff_time_ms = reply
    ids, scores = (entry or (b"", b"")) if with_scores else (entry or b"", None)
    return Neighbors(
        snapshot,
        int(cutoff_time_ms),
        entry is not None,
        np.frombuffer(ids, "<u8"),
        None if scores is None else np.frombuffer(scores, "<f8"),
    )


def parse_neighbor_batch(reply: list[Any], user_ids: Ids, with_scores: bool) -> NeighborBatch:
    snapshot, entries, cutoff_time_ms = reply
    is_present = np.array([entry is not None for entry in entries], bool)
    lists = [entry for entry in entries if entry is not None]

    def stack_blobs(blobs: list[bytes], dtype: str) -> NDArray[Any]:
        # All lists of one snapshot have the same length.
        values = np.frombuffer(b"".join(blobs), dtype)
        return values.reshape(len(blobs), len(values) // max(len(blobs), 1))

    return NeighborBatch(
        snapshot,
        int(cutoff_time_ms),
        is_present,
        user_ids[is_present],
        stack_blobs([entry[0] for entry in lists] if with_scores else lists, "<u8"),
        stack_blobs([entry[1] for entry in lists], "<f8") if with_scores else None,
    )
