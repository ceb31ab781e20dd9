"""Converts user and item IDs between the caller's integers and the protocol's uint64."""

from dataclasses import dataclass
from typing import Any, SupportsIndex

import numpy as np
from numpy.typing import NDArray

from snapknn import arrays
from snapknn.errors import InvalidError

Id = SupportsIndex | str
Ids = NDArray[np.integer[Any]]
"""uint64, or int64 with `signed_ids`. Both have the same bytes."""


@dataclass(frozen=True)
class IdFormat:
    """A signed ID stands for the unsigned ID with the same bits."""

    is_signed: bool = False

    @property
    def dtype(self) -> str:
        return "<i8" if self.is_signed else "<u8"

    def convert_to_unsigned(self, value: object, name: str) -> int:
        """Returns the ID that a command names in decimal."""
        return self._convert_id(value, name) % 2**64

    def convert_ids(self, values: arrays.Values, name: str) -> Ids:
        array = arrays.convert_column(values, name)
        if array.dtype.kind in "OU":
            ids = self._convert_objects(array, name)
            # The order of a set differs between processes, and a token's contents must not.
            return np.sort(ids) if isinstance(values, set | frozenset) else ids
        if array.size > 0:
            if array.dtype.kind not in "iu":
                raise InvalidError(f"{name} has dtype {array.dtype}; expected integers")
            for row in (array.argmin(), array.argmax()):
                self._convert_id(array[row], f"{name}[{row}]")
        return np.ascontiguousarray(array, self.dtype)

    def parse_blob(self, blob: bytes) -> Ids:
        return np.frombuffer(blob, self.dtype)

    def _convert_objects(self, objects: NDArray[Any], name: str) -> Ids:
        values = objects.tolist()
        if set(map(type, values)) == {int}:  # The common case needs no Python code for each row.
            for value in (min(values), max(values)):
                self._convert_id(value, f"{name}[{values.index(value)}]")
        else:
            arrays.check_present(objects, name)
            values = [self._convert_id(value, f"{name}[{row}]") for row, value in enumerate(values)]
        return np.array(values, self.dtype)

    def _convert_id(self, value: object, name: str) -> int:
        """Accepts an integer or its decimal string."""
        if isinstance(value, str) and value.isascii() and value.removeprefix("-").isdigit():
            value = int(value)
        integer = arrays.convert_integer(value, name, -(2**63), 2**64 - 1)
        if self.is_signed and integer >= 2**63:
            raise InvalidError(f"{name} is {integer}; with signed_ids=True, an ID is below 2**63")
        if not self.is_signed and integer < 0:
            raise InvalidError(f"{name} is {integer}; a negative ID needs signed_ids=True")
        return integer


def check_unique(ids: Ids, name: str) -> None:
    if (duplicate := _find_duplicate(ids)) is not None:
        rows = np.flatnonzero(ids == duplicate)
        raise InvalidError(f"{name}: ID {duplicate} occurs in rows {rows[0]} and {rows[1]}")


def remove_duplicates(ids: Ids) -> Ids:
    return ids if _find_duplicate(ids) is None else np.unique(ids)


def _find_duplicate(ids: Ids) -> Any:
    if (ids[1:] > ids[:-1]).all():
        return None
    sorted_ids = np.sort(ids)
    duplicates = sorted_ids[1:][sorted_ids[1:] == sorted_ids[:-1]]
    return duplicates[0] if len(duplicates) > 0 else None
