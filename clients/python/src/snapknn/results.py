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


def parse_neighbors(reply: list[Any]) -> Neighbors:
    """Converts the reply to KNN.GET FORMAT PACKED WITHCUTOFF for one user."""
    snapshot, (presence, ids, *scores), cutoff_time_ms = reply
    return Neighbors(
        snapshot,
        int(cutoff_time_ms),
        bool(presence[0]),
        np.frombuffer(ids, "<u8"),
        np.frombuffer(scores[0], "<f8") if scores else None,
    )


def parse_neighbor_batch(replies: list[Any], user_ids: Ids) -> NeighborBatch:
    """Concatenates replies to KNN.GET FORMAT PACKED WITHCUTOFF that have one snapshot."""
    snapshot, _, cutoff_time_ms = replies[0]
    presence, ids, *scores = map(b"".join, zip(*(reply[1] for reply in replies), strict=True))
    is_present = np.frombuffer(presence, np.bool_)
    present_ids = user_ids[is_present]
    # All lists of one snapshot have the same length.
    shape = len(present_ids), len(ids) // 8 // max(len(present_ids), 1)
    return NeighborBatch(
        snapshot,
        int(cutoff_time_ms),
        is_present,
        present_ids,
        np.frombuffer(ids, "<u8").reshape(shape),
        np.frombuffer(scores[0], "<f8").reshape(shape) if scores else None,
    )
