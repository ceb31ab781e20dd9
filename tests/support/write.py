"""The contents of one KNN.WRITE request."""

import json
from collections.abc import Sequence
from dataclasses import dataclass
from typing import Any

import numpy as np
from numpy.typing import ArrayLike

Argument = bytes | str | int
Filter = dict[str, Any]

NEVER = -1  # The expire time of an item that outlives the cluster's window.
MAX_ID = 2**64 - 1


def pack_ids(ids: ArrayLike) -> bytes:
    return np.asarray(ids, "<u8").tobytes()


def pack_vectors(vectors: ArrayLike) -> bytes:
    return np.asarray(vectors, "<f4").tobytes()


def pack_times(times: ArrayLike) -> bytes:
    return np.asarray(times, "<i8").tobytes()


@dataclass(frozen=True, eq=False)
class Write:
    """A section whose IDs are None is omitted from the request."""

    item_ids: ArrayLike | None = None
    item_vectors: ArrayLike = ()
    expire_times: ArrayLike | None = None
    expired_item_ids: ArrayLike | None = None
    user_ids: ArrayLike | None = None
    user_vectors: ArrayLike = ()
    deleted_user_ids: ArrayLike | None = None
    excluded_user_ids: ArrayLike | None = None
    excluded_item_ids: ArrayLike = ()
    updated_item_ids: ArrayLike | None = None
    updated_item_vectors: ArrayLike = ()
    source: tuple[str, int, int] | None = None  # The name, the expected offset and the next offset.
    labels: Sequence[Sequence[str]] | None = None  # Of `item_ids`.
    relabeled_item_ids: ArrayLike | None = None
    relabeled_labels: Sequence[Sequence[str]] = ()
    filtered_user_ids: ArrayLike | None = None
    filters: Sequence[Filter] = ()

    def build_command(self, token: bytes | str | None = None) -> list[Argument]:
        command: list[Argument] = ["KNN.WRITE", "FORMAT", "BLOB"]
        if token is not None:
            command += ["REQUEST", token]
        if self.item_ids is not None:
            command += ["ITEMS", pack_ids(self.item_ids), pack_vectors(self.item_vectors)]
        if self.expire_times is not None:
            command += ["EXPIREAT", pack_times(self.expire_times)]
        if self.expired_item_ids is not None:
            command += ["EXPIRE", pack_ids(self.expired_item_ids)]
        if self.user_ids is not None:
            command += ["USERS", pack_ids(self.user_ids), pack_vectors(self.user_vectors)]
        if self.deleted_user_ids is not None:
            command += ["DELUSERS", pack_ids(self.deleted_user_ids)]
        if self.excluded_user_ids is not None:
            command += ["EXCLUDE", pack_ids(self.excluded_user_ids), pack_ids(self.excluded_item_ids)]
        if self.updated_item_ids is not None:
            command += [
                "UPDATEITEMS",
                pack_ids(self.updated_item_ids),
                pack_vectors(self.updated_item_vectors),
            ]
        if self.labels is not None:
            command += ["LABELS", json.dumps(self.labels)]
        if self.relabeled_item_ids is not None:
            command += ["RELABEL", pack_ids(self.relabeled_item_ids), json.dumps(self.relabeled_labels)]
        if self.filtered_user_ids is not None:
            command += ["FILTERS", pack_ids(self.filtered_user_ids), json.dumps(self.filters)]
        if self.source is not None:
            command += ["SOURCE", *self.source]
        return command
