"""Client for snapknn, a cluster engine that keeps every user's k nearest items exactly up to date."""

from snapknn.arrays import NEVER
from snapknn.client import Client
from snapknn.errors import (
    AccessDeniedError,
    GoneError,
    InvalidError,
    SnapknnError,
    UnavailableError,
    UnknownOutcomeError,
)
from snapknn.local_cluster import start_local_cluster
from snapknn.results import NeighborBatch, Neighbors, SnapshotRecord, StoredItem

__all__ = [
    "NEVER",
    "AccessDeniedError",
    "Client",
    "GoneError",
    "InvalidError",
    "NeighborBatch",
    "Neighbors",
    "SnapknnError",
    "SnapshotRecord",
    "StoredItem",
    "UnavailableError",
    "UnknownOutcomeError",
    "start_local_cluster",
]
