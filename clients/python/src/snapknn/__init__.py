"""Client for snapknn, a cluster engine that keeps every user's k nearest items exactly up to date."""

from snapknn.client import Client
from snapknn.errors import (
    AccessDeniedError,
    ConflictError,
    GoneError,
    InvalidError,
    MovedError,
    SnapknnError,
    UnavailableError,
    UnknownOutcomeError,
    WrongClusterError,
)
from snapknn.local_cluster import start_local_cluster
from snapknn.results import Changes, NeighborBatch, Neighbors, SnapshotRecord, StoredItem
from snapknn.times import NEVER
from snapknn.writes import Source

__all__ = [
    "NEVER",
    "AccessDeniedError",
    "Changes",
    "Client",
    "ConflictError",
    "GoneError",
    "InvalidError",
    "MovedError",
    "NeighborBatch",
    "Neighbors",
    "SnapknnError",
    "SnapshotRecord",
    "Source",
    "StoredItem",
    "UnavailableError",
    "UnknownOutcomeError",
    "WrongClusterError",
    "start_local_cluster",
]
