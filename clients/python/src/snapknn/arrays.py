"""Conversion of the caller's values to the packed arrays of the protocol.

Every function refuses a value that the conversion would change, other than by rounding to float32.
`name` is the caller's parameter, for the error message.
"""

import operator
import warnings
from typing import Any

import numpy as np
from numpy.typing import ArrayLike, NDArray

from snapknn.errors import InvalidError

NEVER = -1
"""The expire time of an item that never expires, even in a cluster with a window."""

Ids = NDArray[np.uint64]
Vectors = NDArray[np.float32]
Times = NDArray[np.int64]


def view_bytes(array: NDArray[Any]) -> memoryview:
    """Returns the blob of a C-contiguous array without a copy."""
    return array.reshape(-1).view(np.uint8).data


def convert_id(value: object, name: str) -> int:
    """Accepts an integer or a string of decimal digits."""
    if isinstance(value, str) and value.isascii() and value.isdigit():
        value = int(value)
    return _convert_integer(value, name, 0, 2**64 - 1)


def convert_ids(values: ArrayLike, name: str) -> Ids:
    # NumPy infers float64 for a list such as [1, 2**63], which would round the IDs.
    array = _convert_column(values if hasattr(values, "__array__") else np.array(values, object), name)
    if array.dtype.kind in "OU":
        return np.array(
            [convert_id(value, f"{name}[{row}]") for row, value in enumerate(array.tolist())], "<u8"
        )
    _check_integers(array, name, 0, 2**64 - 1)
    return np.ascontiguousarray(array, "<u8")


def convert_times(values: ArrayLike, name: str, row_count: int) -> Times:
    """Accepts Unix milliseconds or datetime64, where NaT means NEVER. A scalar applies to every row."""
    array = _convert_column(values, name)
    if np.ndim(values) == 0:
        array = np.repeat(array, row_count)
    if len(array) != row_count:
        raise InvalidError(f"{name} has {len(array)} rows, but there are {row_count} IDs")
    if array.dtype.kind == "M":
        array = np.where(np.isnat(array), NEVER, array.astype("M8[ms]").astype(np.int64))
    _check_integers(array, name, NEVER, 2**63 - 1, "integer Unix milliseconds or datetime64")
    # Each range is the years 2001 to 2096 in its unit. A replay may use any times, so it is not an error.
    for unit, minimum in (("seconds", 10**9), ("nanoseconds", 10**18)):
        if len(rows := np.flatnonzero((array >= minimum) & (array < 4 * minimum))) > 0:
            message = f"{name}[{rows[0]}] is {array[rows[0]]}, probably {unit}; the unit is Unix milliseconds"
            warnings.warn(message, stacklevel=4)
    return np.ascontiguousarray(array, "<i8")


def convert_matrix(values: ArrayLike, name: str, row_count: int, dimension: int) -> NDArray[Any]:
    """Checks the shape and the dtype, but copies no array: it may be mapped and larger than memory."""
    array = _convert_array(values, name)
    if array.dtype == object and array.ndim == 1:  # A column of arrays, as pandas and Arrow return it.
        array = _convert_array(array.tolist(), name)
    if array.ndim == 1 and array.size == row_count * dimension and row_count <= 1:
        array = array.reshape(row_count, dimension)
    if array.shape != (row_count, dimension):
        raise InvalidError(
            f"{name} has shape {array.shape}; expected ({row_count}, {dimension}): "
            f"{row_count} IDs and the cluster's dimension {dimension}"
        )
    if array.dtype.kind not in "fiu":
        raise InvalidError(f"{name} has dtype {array.dtype}; expected floating-point numbers or integers")
    return array


def round_vectors(matrix: NDArray[Any]) -> Vectors:
    with np.errstate(over="ignore"):
        return np.ascontiguousarray(matrix, "<f4")


def check_vectors(matrix: NDArray[Any], ids: Ids, name: str, metric: str) -> None:
    """Refuses NaN, infinity, float32 overflow and, under cosine, a zero vector."""
    block_row_count = 4096
    for start in range(0, len(matrix), block_row_count):
        vectors = round_vectors(matrix[start : start + block_row_count])
        if not (is_finite := np.isfinite(vectors)).all():
            row, column = np.argwhere(~is_finite)[0] + (start, 0)
            value = matrix[row, column]
            problem = "overflows float32" if np.isfinite(value) else "is not finite"
            raise InvalidError(f"{name}: row {row} (ID {ids[row]}), column {column}: {value} {problem}")
        if metric == "cosine" and not (is_nonzero := vectors.any(axis=1)).all():
            row = start + np.argmin(is_nonzero)
            raise InvalidError(
                f"{name}: row {row} (ID {ids[row]}) is a zero vector, which cosine cannot score"
            )


def check_unique(ids: Ids, name: str) -> None:
    if (ids[1:] > ids[:-1]).all():
        return
    sorted_ids = np.sort(ids)
    duplicates = sorted_ids[1:][sorted_ids[1:] == sorted_ids[:-1]]
    if len(duplicates) > 0:
        rows = np.flatnonzero(ids == duplicates[0])
        raise InvalidError(f"{name}: ID {duplicates[0]} occurs in rows {rows[0]} and {rows[1]}")


def _convert_array(values: ArrayLike, name: str) -> NDArray[Any]:
    if isinstance(values, np.ma.MaskedArray) and np.ma.getmask(values).any():  # type: ignore[no-untyped-call]
        raise InvalidError(f"{name} has masked values")
    try:
        return np.asarray(values)
    except ValueError as error:
        raise InvalidError(f"{name} is not a rectangular array: {error}") from None


def _convert_column(values: ArrayLike, name: str) -> NDArray[Any]:
    array = _convert_array(values, name)
    if array.shape[1:] not in ((), (1,)):
        raise InvalidError(f"{name} has shape {array.shape}; expected one column")
    return array.reshape(-1)


def _convert_integer(value: Any, name: str, minimum: int, maximum: int) -> int:
    is_array = getattr(value, "ndim", 0) > 0
    if is_array or isinstance(value, bool | np.bool_) or not hasattr(value, "__index__"):
        raise InvalidError(f"{name} is {value!r}; expected an integer")
    integer = operator.index(value)
    if not minimum <= integer <= maximum:
        raise InvalidError(f"{name} is {integer}; expected {minimum} to {maximum}")
    return integer


def _check_integers(
    array: NDArray[Any], name: str, minimum: int, maximum: int, expected: str = "integers"
) -> None:
    if array.size == 0:
        return
    if array.dtype.kind not in "iu":
        raise InvalidError(f"{name} has dtype {array.dtype}; expected {expected}")
    for row in (array.argmin(), array.argmax()):
        _convert_integer(array[row], f"{name}[{row}]", minimum, maximum)
