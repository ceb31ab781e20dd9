"""Validates vectors and rounds them to float32."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from snapknn import arrays
from snapknn.errors import InvalidError
from snapknn.ids import Ids

Vectors = NDArray[np.float32]


def convert_matrix(values: arrays.Values, name: str, row_count: int, dimension: int) -> NDArray[Any]:
    """Checks the shape and the dtype, but copies no array: it may be mapped and larger than memory."""
    arrays.check_ordered(values, name)
    array = arrays.convert_array(values, name)
    if array.dtype == object and array.ndim == 1:  # A column of arrays, as data frames return it.
        arrays.check_present(array, name)
        array = arrays.convert_array(array.tolist(), name)
    if array.dtype == object and array.ndim == 2:  # A pandas frame of nullable or Arrow columns.
        array = _convert_components(array, name)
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


def _convert_components(objects: NDArray[Any], name: str) -> NDArray[np.float64]:
    for (row, column), value in np.ndenumerate(objects):
        if arrays.is_missing(value):
            raise InvalidError(f"{name}[{row}, {column}] is missing")
        if isinstance(value, bool | np.timedelta64) or not isinstance(
            value, int | float | np.integer | np.floating
        ):
            raise InvalidError(f"{name}[{row}, {column}] is {value!r:.40}; expected a number")
    try:
        return objects.astype(np.float64)
    except OverflowError:
        raise InvalidError(f"{name} has an integer that overflows float32") from None
