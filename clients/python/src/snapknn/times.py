"""Converts times to Unix milliseconds."""

from collections.abc import Callable
from datetime import UTC, datetime, timedelta
from typing import Any

import numpy as np
from numpy.typing import NDArray

from snapknn import arrays
from snapknn.errors import InvalidError

NEVER = -1
"""The expire time of an item that never expires, even in a cluster with a window."""

Times = NDArray[np.int64]
TimeValues = arrays.Values | datetime

_EPOCH = datetime(1970, 1, 1, tzinfo=UTC)
_MAX_TIME_MS = 2**63 - 1
# As in src/protocol/time_limits.h: September 2001, and the end of the year 9999.
MIN_UNIX_TIME_MS, _MAX_EXPIRE_TIME_MS = 10**12, 253_402_300_799_999
# The divisor, minimum and maximum of each field after the year in YYYYMMDDHHMMSS.
_CALENDAR_FIELDS = ((10**8, 1, 12), (10**6, 1, 31), (10**4, 0, 24), (100, 0, 59), (1, 0, 60))


def convert_time(value: object, name: str) -> int:
    """Accepts non-negative Unix milliseconds, an aware datetime, or a datetime64, which is in UTC."""
    arrays.check_scalar_present(value, name)
    if isinstance(value, datetime):
        if value.utcoffset() is None:
            raise InvalidError(f"{name} is {value}, which has no time zone; pass an aware datetime")
        value = (value - _EPOCH) // timedelta(milliseconds=1)
    elif isinstance(value, np.datetime64):
        _check_time_of_day(value.dtype, name)
        value = value.astype("M8[ms]").astype(np.int64)
    elif not hasattr(value, "__index__"):
        raise InvalidError(f"{name} is {value!r}; expected integer Unix milliseconds or a datetime")
    return arrays.convert_integer(value, name, 0, _MAX_TIME_MS)


def convert_expire_times(values: TimeValues, name: str, row_count: int, *, has_window: bool = False) -> Times:
    """Accepts what convert_time does, and NEVER. A scalar applies to every row.

    A missing value means NEVER, but is refused with `has_window`, under which it may also mean the window.
    """
    arrays.check_ordered(values, name)
    column = arrays.get_single_column(values)
    array = arrays.convert_column(column, name)
    if array.dtype.kind == "M":
        is_never = np.isnat(array)
        if has_window and is_never.any():
            raise _create_missing_time_error(f"{name}[{is_never.argmax()}]")
        if (arrays.is_frame_column(column) or hasattr(column, "tz")) and not is_never.all():
            # The conversion to datetime64 hides whether the column has a time zone, or only dates.
            row = int(is_never.argmin())
            value = arrays.list_values(column[row : row + 1])[0]
            if isinstance(value, np.datetime64):  # A sparse column of pandas has no zone.
                value = value.astype("M8[ms]").item()
            convert_time(value, f"{name}[{row}]")
        if not is_never.all():
            _check_time_of_day(array.dtype, name)
        array = array.astype("M8[ms]").astype(np.int64)
    else:
        if array.dtype == object:
            # A narrower float has already rounded a Unix time by about a minute.
            accepts_floats = (
                arrays.is_frame_column(column) and arrays.convert_array(column, name).itemsize == 8
            )
            array = _convert_objects(array, name, accepts_floats=accepts_floats, has_window=has_window)
        if array.dtype.kind not in "iu" and array.size > 0:
            raise InvalidError(
                f"{name} has dtype {array.dtype}; expected integer Unix milliseconds or datetime64"
            )
        is_never = array == NEVER
    if len(rows := np.flatnonzero(~is_never)) > 0:
        for row in rows[[array[rows].argmin(), array[rows].argmax()]]:
            convert_time(array[row], f"{name}[{row}]")

    times: Times = np.where(is_never, NEVER, array.astype("<i8"))
    if len(rows := np.flatnonzero(is_calendar_number(times))) > 0:
        raise InvalidError(
            f"{name}[{rows[0]}] is {times[rows[0]]}, which is probably YYYYMMDDHHMMSS; "
            "expected Unix milliseconds"
        )
    if not np.iterable(values):
        return np.repeat(times, row_count)
    if len(times) != row_count:
        raise InvalidError(f"{name} has {len(times)} rows, but there are {row_count} IDs")
    return times


def is_calendar_number(numbers: Times | int) -> NDArray[np.bool_]:
    """Recognizes YYYYMMDDHHMMSS from the year 2000 to 2099, as src/tools/import/row_batch.cc does."""
    matches = np.asarray(numbers // 10**12 == 20)
    if matches.any():
        for divisor, minimum, maximum in _CALENDAR_FIELDS:
            field = numbers // divisor % 100
            matches &= (field >= minimum) & (field <= maximum)
    return matches


def check_unit(expire_times: Times, name: str, is_on_unix_time: Callable[[], bool]) -> None:
    """Applies the server's rule to all rows, of which the server sees only one batch at a time."""
    is_wrong = (expire_times != NEVER) & (expire_times < MIN_UNIX_TIME_MS)
    is_wrong &= is_wrong.any() and is_on_unix_time()
    is_wrong |= (expire_times != _MAX_TIME_MS) & (expire_times > _MAX_EXPIRE_TIME_MS)
    if is_wrong.any():
        row = is_wrong.argmax()
        raise InvalidError(
            f"{name}[{row}] is {expire_times[row]}, which is in another unit or a duration; "
            "expected Unix milliseconds"
        )


def _check_time_of_day(dtype: np.dtype[Any], name: str) -> None:
    if np.datetime_data(dtype)[0] in ("Y", "M", "W", "D"):
        raise InvalidError(
            f"{name} has dtype {dtype}, which has only dates; convert it to datetime64[ms] for midnight UTC"
        )


def _create_missing_time_error(name: str) -> InvalidError:
    return InvalidError(
        f"{name} is missing, and the cluster has a window: pass snapknn.NEVER for an item that never "
        "expires, or send the item without expire_times to apply the window"
    )


def _convert_objects(array: NDArray[Any], name: str, *, accepts_floats: bool, has_window: bool) -> Times:
    def convert_object(row: int, value: Any) -> int:
        # pandas stores a column of integers as float64 if a value is missing.
        if accepts_floats and isinstance(value, float) and value.is_integer() and abs(value) < 2**53:
            value = int(value)
        is_missing = bool(np.isnat(value)) if isinstance(value, np.datetime64) else arrays.is_missing(value)
        if is_missing and has_window:
            raise _create_missing_time_error(f"{name}[{row}]")
        is_never = is_missing or (isinstance(value, int | np.integer) and value == NEVER)
        return NEVER if is_never else convert_time(value, f"{name}[{row}]")

    return np.array([convert_object(row, value) for row, value in enumerate(array)], np.int64)
