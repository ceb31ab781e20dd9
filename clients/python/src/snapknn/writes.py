"""The validated sections of a KNN.WRITE request."""

from dataclasses import dataclass
from typing import Any

from numpy.typing import ArrayLike, NDArray

from snapknn import arrays
from snapknn.connections import Argument


@dataclass(frozen=True)
class Space:
    dimension: int
    metric: str


@dataclass(frozen=True, eq=False)
class Section:
    keyword: str
    ids: arrays.Ids
    matrix: NDArray[Any] | None = None
    """In the caller's dtype and layout. It is converted one batch at a time."""
    expire_times: arrays.Times | None = None

    def split_rows(self, batch_bytes: int) -> list[slice]:
        """Returns at least one range, so that an empty section is also a request with a position."""
        row_bytes = 8 if self.matrix is None else 16 + 4 * self.matrix.shape[1]
        row_count = max(batch_bytes // row_bytes, 1)
        return [slice(start, start + row_count) for start in range(0, max(len(self.ids), 1), row_count)]

    def build_arguments(self, rows: slice = slice(None)) -> list[Argument]:
        arguments: list[Argument] = [self.keyword, arrays.view_bytes(self.ids[rows])]
        if self.matrix is not None:
            arguments.append(arrays.view_bytes(arrays.round_vectors(self.matrix[rows])))
        if self.expire_times is not None:
            arguments += ["EXPIREAT", arrays.view_bytes(self.expire_times[rows])]
        return arguments


def create_removal(keyword: str, ids: ArrayLike, name: str) -> Section:
    converted_ids = arrays.convert_ids(ids, name)
    arrays.check_unique(converted_ids, name)
    return Section(keyword, converted_ids)


def create_upsert(
    kind: str, ids: ArrayLike, vectors: ArrayLike, space: Space, expire_times: ArrayLike | None = None
) -> Section:
    """`kind` is "item" or "user"."""
    converted_ids = arrays.convert_ids(ids, f"{kind}_ids")
    arrays.check_unique(converted_ids, f"{kind}_ids")
    row_count = len(converted_ids)
    matrix = arrays.convert_matrix(vectors, f"{kind}_vectors", row_count, space.dimension)
    arrays.check_vectors(matrix, converted_ids, f"{kind}_vectors", space.metric)
    times = None if expire_times is None else arrays.convert_times(expire_times, "expire_times", row_count)
    return Section(f"{kind.upper()}S", converted_ids, matrix, times)
