"""Converts the caller's containers to NumPy arrays, without importing pandas, polars, pyarrow or torch.

The functions here and in ids.py, times.py and vectors.py refuse a value that the conversion would change,
other than by rounding to float32. `name` is the caller's parameter, for the error message.
"""

import math
import mmap
import operator
from collections.abc import Iterable, Iterator, Sequence, Set, ValuesView
from typing import Any

import numpy as np
from numpy.ma import MaskedArray
from numpy.typing import ArrayLike, NDArray

from snapknn.errors import InvalidError

Values = ArrayLike | Iterable[Any]


def view_bytes(array: NDArray[Any]) -> memoryview:
    """Returns the blob of a C-contiguous array without a copy."""
    return array.reshape(-1).view(np.uint8).data


def convert_array(values: Any, name: str, *, keeps_objects: bool = False) -> NDArray[Any]:
    """With `keeps_objects`, the elements of a Python container are not converted to a common dtype."""
    if isinstance(values, Set | ValuesView | Iterator):
        values = list(values)
    try:
        values = _unwrap_values(values, name)
        array = np.asarray(values, object if keeps_objects and not hasattr(values, "__array__") else None)
    except InvalidError:
        raise
    except (ValueError, TypeError, NotImplementedError) as error:
        raise InvalidError(f"{name} is not a rectangular array: {error}") from None
    # A pandas frame casts the NaN of a categorical or sparse integer column to an integer.
    if array.dtype.kind in "iu" and hasattr(values, "isna") and np.asarray(values.isna()).any():
        raise InvalidError(f"{name} has missing values")
    return array


def convert_column(values: Any, name: str) -> NDArray[Any]:
    """Returns a one-dimensional array in which no integer is rounded."""
    values = get_single_column(values)
    # NumPy would infer float64 for a list such as [1, 2**63].
    array = convert_array(values, name, keeps_objects=True)
    if array.dtype.kind == "f" and is_frame_column(values):
        # An integer column with a missing value also converts itself to float64.
        array = np.array(list_values(values), object)
    if array.shape[1:] not in ((), (1,)):
        raise InvalidError(f"{name} has shape {array.shape}; expected one column")
    return array.reshape(-1)


def get_single_column(values: Any) -> Any:
    """Returns the column of a pandas, polars or pyarrow table that has only one, and otherwise `values`."""
    if not hasattr(type(values), "columns") or getattr(values, "shape", ())[1:] != (1,):
        return values
    return values.column(0) if _is_arrow_table(values) else values[values.columns[0]]


def list_values(column: Any) -> list[Any]:
    return list(column.to_pylist() if hasattr(column, "to_pylist") else column)


def is_frame_column(values: object) -> bool:
    """Returns whether `values` is a column of pandas, polars or pyarrow."""
    return any(hasattr(values, attribute) for attribute in ("to_list", "to_pylist", "isna"))


def is_missing(value: object) -> bool:
    """Returns whether `value` is None, NaN, pandas.NA, pandas.NaT or a null pyarrow scalar."""
    if isinstance(value, float):
        return math.isnan(value)
    if hasattr(value, "as_py"):
        return value.as_py() is None
    return value is None or type(value).__name__ in ("NAType", "NaTType")


def check_present(objects: NDArray[Any], name: str) -> None:
    for row, value in enumerate(objects):
        if is_missing(value):
            raise InvalidError(f"{name}[{row}] is missing")


def check_scalar_present(value: object, name: str) -> None:
    check_unmasked(value, name)
    if is_missing(value):
        raise InvalidError(f"{name} is missing")


def check_ordered(values: object, name: str) -> None:
    """Refuses a set where the rows are paired with those of another parameter."""
    if isinstance(values, set | frozenset) and len(values) > 1:
        raise InvalidError(f"{name} is a set, which has no order to pair its rows by; pass a list")


def convert_integer(value: Any, name: str, minimum: int, maximum: int) -> int:
    if type(value) is not int:
        check_scalar_present(value, name)
    is_array = getattr(value, "ndim", 0) > 0
    if is_array or isinstance(value, bool | np.bool_) or not hasattr(value, "__index__"):
        raise InvalidError(f"{name} is {value!r}; expected an integer")
    integer = operator.index(value)
    if not minimum <= integer <= maximum:
        raise InvalidError(f"{name} is {integer}; expected {minimum} to {maximum}")
    return integer


def _unwrap_values(values: Any, name: str) -> Any:
    """Returns what np.asarray converts without replacing a null. Refuses masked values at any depth."""
    check_unmasked(values, name)
    # NumPy reads a pyarrow string, and any other buffer of bytes, as one integer per byte.
    if hasattr(type(values), "as_py"):
        return values.as_py()
    if _is_byte_buffer(values):
        raise InvalidError(
            f"{name} is a {type(values).__name__} of bytes; decode it, as with numpy.frombuffer"
        )
    if _is_tensor(values):
        return _convert_tensor(values)[()]
    if _is_arrow_table(values) and any(column.null_count for column in values.columns):
        return np.stack([np.asarray(_unwrap_values(column, name)) for column in values.columns], axis=1)
    if hasattr(type(values), "num_chunks") and values.null_count > 0:
        # pyarrow converts a null in a dictionary-encoded ChunkedArray, but not Array, to another row's value.
        return values.combine_chunks()
    if hasattr(type(values), "to_arrow") and hasattr(type(values), "n_chunks"):
        _check_polars_rows(values, name)
        if str(getattr(values, "dtype", "")) in ("Int128", "UInt128"):  # NumPy has no such dtype.
            return np.array(values.to_list(), object)
    is_nested = isinstance(values, Sequence) and not isinstance(values, str | bytes | memoryview | range)
    if is_nested and not all(map(_is_plain_type, set(map(type, values)))):
        return [_unwrap_values(value, f"{name}[{index}]") for index, value in enumerate(values)]
    return values


def _is_plain_type(value_type: type) -> bool:
    return value_type is np.ndarray or issubclass(value_type, int | float | str | np.generic)


def check_unmasked(value: Any, name: str) -> None:
    is_masked_array = isinstance(value, MaskedArray) and value.mask.any()
    if is_masked_array or (hasattr(type(value), "get_mask") and not value.get_mask().all()):
        raise InvalidError(f"{name} has masked values")


def _check_polars_rows(values: Any, name: str) -> None:
    """polars converts a null row of an Array column to the values that its memory holds."""
    for column in values.get_columns() if hasattr(values, "get_columns") else [values]:
        if column.dtype.is_nested() and column.null_count() > 0:
            raise InvalidError(f"{name}[{column.is_null().arg_max()}] is missing")


def _is_byte_buffer(value: Any) -> bool:
    if isinstance(value, memoryview):
        return value.itemsize == 1 and (isinstance(value.obj, bytes) or _is_byte_buffer(value.obj))
    return isinstance(value, bytearray | mmap.mmap) or hasattr(type(value), "to_pybytes")


def _is_arrow_table(value: object) -> bool:
    return hasattr(type(value), "itercolumns")


def _is_tensor(value: object) -> bool:
    return hasattr(value, "requires_grad")


def _convert_tensor(tensor: Any) -> NDArray[Any]:
    tensor = tensor.detach().cpu()
    # NumPy has no bfloat16 or 8-bit floats. float32 represents their values exactly.
    is_narrow_float = tensor.is_floating_point() and tensor.element_size() < 4
    return np.asarray((tensor.float() if is_narrow_float else tensor).numpy())
