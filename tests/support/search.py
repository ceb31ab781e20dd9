"""The arguments of one KNN.SEARCH request."""

import json
from dataclasses import dataclass

from numpy.typing import ArrayLike

from tests.support.write import Argument, Filter, pack_ids, pack_vectors


@dataclass(frozen=True, eq=False)
class Search:
    """Exactly one of `vector`, `user_id` and `item_id` is set. An option that is None is omitted."""

    vector: ArrayLike | None = None
    user_id: int | None = None
    item_id: int | None = None
    min_snapshot: int | None = None
    count: int | None = None
    with_scores: bool = True
    after: tuple[float, int] | None = None  # A score and an item ID.
    excluded_ids: ArrayLike | None = None
    filter: Filter | None = None

    def build_command(self) -> list[Argument]:
        command: list[Argument] = ["KNN.SEARCH"]
        if self.min_snapshot is not None:
            command += ["MINSNAPSHOT", self.min_snapshot]
        if self.count is not None:
            command += ["COUNT", self.count]
        if self.with_scores:
            command += ["WITHSCORES"]
        command += ["FORMAT", "BLOB"]
        if self.after is not None:
            command += ["AFTER", repr(self.after[0]), self.after[1]]
        if self.excluded_ids is not None:
            command += ["EXCLUDE", pack_ids(self.excluded_ids)]
        if self.filter is not None:
            command += ["FILTER", json.dumps(self.filter)]
        if self.vector is not None:
            command += ["VECTOR", pack_vectors(self.vector)]
        if self.user_id is not None:
            command += ["USER", self.user_id]
        if self.item_id is not None:
            command += ["ITEM", self.item_id]
        return command
