"""Converts the caller's containers to NumPy arrays, without importing pandas, polars, pyarrow or torch.

The functions here and in ids.py, times.py and vectors.py refuse a value that the conversion would change,
other than by rounding to float32. `name` is the caller's parameter, for the error message.
"""

import math
import operator
from collections.abc import Iterable, Iterator, Set, ValuesView
from typing import Any

import numpy as np
from numpy.typing import ArrayLike, NDArray

from snapknn.errors import InvalidError

Values = ArrayLike | Iterable[Any]


def view_bytes(array: NDArray[Any]) -> memoryview:
    """Returns the blob of a C-contiguous array without a copy."""
    return array.reshape(-1).view(np.uint8).data


def convert_array(values: Any, name: str, *, keeps_objects: bool = False) -> NDArray[Any]:
    """With `keeps_objects`, the elements of a Python container are not converted to a common dtype."""
    if isinstance(values, np.ma.MaskedArray) and np.ma.getmask(values).any():  # type: ignore[no-untyped-call]
        raise InvalidError(f"{name} has masked values")
    if isinstance(values, Set | ValuesView | Iterator):
        values = list(values)
    if isinstance(values, list | tuple) and values and _is_tensor(values[0]):
        values = [_convert_tensor(value)[()] if _is_tensor(value) else value for value in values]
    if _is_tensor(values):
        return _convert_tensor(values)
    try:
        return np.asarray(values, object if keeps_objects and not hasattr(values, "__array__") else None)
    except ValueError as error:
        raise InvalidError(f"{name} is not a rectangular array: {error}") from None


def convert_column(values: Any, name: str) -> NDArray[Any]:
    """Returns a one-dimensional array in which no integer is rounded."""
    # NumPy would infer float64 for a list such as [1, 2**63].
    array = convert_array(values, name, keeps_objects=True)
    if array.dtype.kind == "f" and is_frame_column(values):
        # An integer column with a missing value also converts itself to float64.
        array = np.array(values.to_pylist() if hasattr(values, "to_pylist") else values.to_list(), object)
    if array.shape[1:] not in ((), (1,)):
        raise InvalidError(f"{name} has shape {array.shape}; expected one column")
    return array.reshape(-1)


def is_frame_column(values: object) -> bool:
    """Returns whether `values` is a column of pandas, polars or pyarrow."""
    return hasattr(values, "to_list") or hasattr(values, "to_pylist")


def is_missing(value: object) -> bool:
    """Returns whether `value` is None, NaN, pandas.NA or pandas.NaT."""
    if isinstance(value, float):
        return math.isnan(value)
    return value is None or type(value).__name__ in ("NAType", "NaTType")


def check_present(objects: NDArray[Any], name: str) -> None:
    for row, value in enumerate(objects):
        if is_missing(value):
            raise InvalidError(f"{name}[{row}] is missing")


def check_ordered(values: object, name: str) -> None:
    """Refuses a set where the rows are paired with those of another parameter."""
    if isinstance(values, set | frozenset) and len(values) > 1:
        raise InvalidError(f"{name} is a set, which has no order to pair its rows by; pass a list")


def convert_integer(value: Any, name: str, minimum: int, maximum: int) -> int:
    is_array = getattr(value, "ndim", 0) > 0
    if is_array or isinstance(value, bool | np.bool_) or not hasattr(value, "__index__"):
        raise InvalidError(f"{name} is {value!r}; expected an integer")
    integer = operator.index(value)
    if not minimum <= integer <= maximum:
        raise InvalidError(f"{name} is {integer}; expected {minimum} to {maximum}")
    return integer


def _is_tensor(value: object) -> bool:
    return hasattr(value, "requires_grad")


def _convert_tensor(tensor: Any) -> NDArray[Any]:
    tensor = tensor.detach().cpu()
    # NumPy has no bfloat16 or 8-bit floats. float32 represents their values exactly.
    is_narrow_float = tensor.is_floating_point() and tensor.element_size() < 4
    return np.asarray((tensor.float() if is_narrow_float else tensor).numpy())
