"""The validated sections of a KNN.WRITE request."""

from dataclasses import dataclass, replace
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from snapknn import arrays, labels, times, vectors
from snapknn.connections import Argument
from snapknn.errors import InvalidError
from snapknn.ids import IdFormat, Ids, check_unique, remove_duplicates

_PARAMETER_PREFIXES = {"ITEMS": "item", "USERS": "user", "UPDATEITEMS": "updated_item"}


class Source(NamedTuple):
    """Makes a write apply only if the offset of `name` is `expected_offset`, and then store `next_offset`."""

    name: str
    expected_offset: int
    next_offset: int

    def build_arguments(self) -> list[Argument]:
        arrays.check_scalar_present(self.name, "the name of source")
        return [
            "SOURCE",
            self.name,
            arrays.convert_integer(self.expected_offset, "expected_offset", 0, 2**53 - 1),
            arrays.convert_integer(self.next_offset, "next_offset", 0, 2**53 - 1),
        ]


@dataclass(frozen=True, eq=False)
class Section:
    keyword: str
    ids: Ids
    matrix: NDArray[Any] | None = None
    """In the caller's dtype and layout. It is converted one batch at a time."""
    expire_times: times.Times | None = None
    excluded_item_ids: Ids | None = None
    json_column: labels.JsonColumn | None = None
    """The labels of ITEMS and RELABEL, or the filters of USERS and FILTERS."""

    def add_labels(self, rows: labels.LabelRows | None, name: str) -> "Section":
        """Returns a section of ITEMS with these labels."""
        return (
            self if rows is None else replace(self, json_column=labels.convert_labels(rows, self.ids, name))
        )

    def add_filters(self, rows: labels.FilterRows | None, name: str) -> "Section":
        """Returns a section of USERS with these filters."""
        return (
            self if rows is None else replace(self, json_column=labels.convert_filters(rows, self.ids, name))
        )

    def find_batch_end(self, start: int, max_bytes: int) -> int:
        """Returns the end of the rows from `start` on that fit `max_bytes`, which any one row does."""
        row_bytes = 16 + (0 if self.matrix is None else 4 * self.matrix.shape[1])
        if self.json_column is None:
            return start + max_bytes // row_bytes
        offsets = self.json_column.offsets[start : start + max_bytes // row_bytes + 1]
        sizes = offsets - offsets[0] + row_bytes * np.arange(len(offsets))
        return start + max(int(np.searchsorted(sizes, max_bytes, "right")) - 1, 1)

    def build_arguments(self, rows: slice = slice(None)) -> list[Argument]:
        arguments: list[Argument] = [self.keyword, arrays.view_bytes(self.ids[rows])]
        if self.matrix is not None:
            arguments.append(arrays.view_bytes(vectors.round_vectors(self.matrix[rows])))
        if self.expire_times is not None:
            arguments += ["EXPIREAT", arrays.view_bytes(self.expire_times[rows])]
        if self.excluded_item_ids is not None:
            arguments.append(arrays.view_bytes(self.excluded_item_ids[rows]))
        if self.json_column is not None:
            if self.keyword == "ITEMS":
                arguments.append("LABELS")
            elif self.keyword == "USERS":
                arguments += ["FILTERS", arguments[1]]
            arguments.append(self.json_column.build_array(rows))
        return arguments


@dataclass(frozen=True)
class SectionFactory:
    """Validates the caller's values against the cluster's settings."""

    dimension: int
    metric: str
    id_format: IdFormat
    has_window: bool = False

    def create_removal(self, keyword: str, ids: arrays.Values, name: str) -> Section:
        return Section(keyword, remove_duplicates(self.id_format.convert_ids(ids, name)))

    def create_upsert(
        self,
        keyword: str,
        id_values: arrays.Values,
        vector_values: arrays.Values,
        expire_times: times.TimeValues | None = None,
    ) -> Section:
        """`keyword` is ITEMS, USERS or UPDATEITEMS."""
        prefix = _PARAMETER_PREFIXES[keyword]
        ids = self._convert_row_ids(id_values, f"{prefix}_ids")
        matrix = vectors.convert_matrix(vector_values, f"{prefix}_vectors", len(ids), self.dimension)
        vectors.check_vectors(matrix, ids, f"{prefix}_vectors", self.metric)
        if expire_times is None:
            return Section(keyword, ids, matrix)
        column = times.convert_expire_times(
            expire_times, "expire_times", len(ids), has_window=self.has_window
        )
        return Section(keyword, ids, matrix, column)

    def create_relabeling(
        self, id_values: arrays.Values, rows: labels.LabelRows, names: tuple[str, str]
    ) -> Section:
        """`names` are the caller's two parameters."""
        ids = self._convert_row_ids(id_values, names[0])
        return Section("RELABEL", ids, json_column=labels.convert_labels(rows, ids, names[1]))

    def create_filtering(
        self, id_values: arrays.Values, rows: labels.FilterRows, names: tuple[str, str]
    ) -> Section:
        """`names` are the caller's two parameters."""
        ids = self._convert_row_ids(id_values, names[0])
        return Section("FILTERS", ids, json_column=labels.convert_filters(rows, ids, names[1]))

    def create_exclusion(
        self, user_values: arrays.Values, item_values: arrays.Values, names: tuple[str, str]
    ) -> Section:
        """A scalar `user_values` is paired with every item."""
        user_ids = self.id_format.convert_ids(user_values, names[0])
        item_ids = self.id_format.convert_ids(item_values, names[1])
        if np.iterable(user_values) and not isinstance(user_values, str):
            arrays.check_ordered(user_values, names[0])
            arrays.check_ordered(item_values, names[1])
        else:
            user_ids = np.repeat(user_ids, len(item_ids))
        if len(user_ids) != len(item_ids):
            raise InvalidError(f"{names[0]} has {len(user_ids)} rows, but {names[1]} has {len(item_ids)}")
        return Section("EXCLUDE", user_ids, excluded_item_ids=item_ids)

    def _convert_row_ids(self, values: arrays.Values, name: str) -> Ids:
        arrays.check_ordered(values, name)
        ids = self.id_format.convert_ids(values, name)
        check_unique(ids, name)
        return ids
