"""Conversion and validation of the caller's arrays."""

import collections
import re
from datetime import datetime, timedelta, timezone

import numpy as np
import pytest

from snapknn import NEVER, InvalidError
from snapknn.ids import IdFormat
from snapknn.labels import convert_filters, convert_labels
from snapknn.times import convert_expire_times
from snapknn.writes import SectionFactory

SECTIONS = SectionFactory(dimension=2, metric="cosine", id_format=IdFormat())
CLEAN = np.array([[1, 2], [3, 4], [5, 6]], np.float32)


def build_blobs(ids, vectors, expire_times=None):
    section = SECTIONS.create_upsert("ITEMS", ids, vectors, expire_times)
    return [bytes(blob) for blob in section.build_arguments() if isinstance(blob, memoryview)]


@pytest.mark.parametrize(
    "vectors",
    [
        np.asfortranarray(CLEAN),
        np.repeat(CLEAN, 2, axis=1)[:, ::2],
        CLEAN[::-1].copy()[::-1],
        *(CLEAN.astype(dtype) for dtype in (">f4", "f2", ">f8", "i1")),
        CLEAN.tolist(),
        dict(enumerate(CLEAN)).values(),
        np.array([*CLEAN, None], object)[:3],
    ],
)
def test_any_layout_gives_the_clean_blob(vectors):
    assert build_blobs([1, 2, 3], vectors)[1] == CLEAN.tobytes()


@pytest.mark.parametrize(
    ("ids", "expected"),
    [
        ([1, 2**63 + 1, 2**64 - 1], [1, 2**63 + 1, 2**64 - 1]),
        ([np.uint64(2**53 + 1), 0], [2**53 + 1, 0]),
        (["9007199254740993", "007"], [2**53 + 1, 7]),
        (np.array([[5], [6]], ">i4"), [5, 6]),
        (np.arange(6, dtype=np.uint8)[::3], [0, 3]),
        (range(2), [0, 1]),
        ({0, 1}, [0, 1]),
        ({5: 0, 2**63: 0}.keys(), [5, 2**63]),
        (9, [9]),
        ([], []),
    ],
)
def test_ids_are_unchanged(ids, expected):
    assert IdFormat().convert_ids(ids, "ids").tolist() == expected


@pytest.mark.parametrize(
    ("times", "expected"),
    [
        (5, [5, 5]),
        (np.array(5), [5, 5]),
        ([None, datetime(1970, 1, 1, 1, 0, 2, tzinfo=timezone(timedelta(hours=1)))], [NEVER, 2000]),
        ([np.datetime64("NaT", "s"), np.datetime64(2, "s")], [NEVER, 2000]),
        ([NEVER, 2**62], [NEVER, 2**62]),
        (np.array(["NaT", "1970-01-01T00:00:02"], "M8[ns]"), [NEVER, 2000]),
    ],
)
def test_times_become_milliseconds(times, expected):
    assert convert_expire_times(times, "times", 2).tolist() == expected


def test_signed_ids_have_the_same_bits():
    signed_format = IdFormat(is_signed=True)
    assert signed_format.convert_ids([-1, "-2", 3], "ids").view("u8").tolist() == [2**64 - 1, 2**64 - 2, 3]
    assert signed_format.convert_to_unsigned(-(2**63), "id") == 2**63
    with pytest.raises(InvalidError, match="with signed_ids=True"):
        signed_format.convert_ids(np.array([2**63], "u8"), "ids")


def test_removal_accepts_repeated_ids():
    assert SECTIONS.create_removal("EXPIRE", [7, 3, 7], "ids").ids.tolist() == [3, 7]


def test_array_is_refused_as_one_id():
    with pytest.raises(InvalidError, match=re.escape("user_id is array([7, 8]); expected an integer")):
        IdFormat().convert_to_unsigned(np.array([7, 8]), "user_id")


@pytest.mark.parametrize(
    ("ids", "vectors", "expire_times", "message"),
    [
        (np.array([1, -2, 3]), CLEAN, None, "item_ids[1] is -2"),
        ([1, 2, 2**64], CLEAN, None, "item_ids[2] is 18446744073709551616"),
        ([1, 2.0, 3], CLEAN, None, "item_ids[1] is 2.0; expected an integer"),
        (np.ones(3), CLEAN, None, "item_ids has dtype float64"),
        ([True, 2, 3], CLEAN, None, "item_ids[0] is True"),
        ([4, 2, 4], CLEAN, None, "item_ids: ID 4 occurs in rows 0 and 2"),
        ([1, 2], CLEAN, None, "item_vectors has shape (3, 2); expected (2, 2)"),
        ([1, 2], CLEAN.T, None, "item_vectors has shape (2, 3); expected (2, 2)"),
        ([1, 2], [[1, 2], [3]], None, "item_vectors is not a rectangular array"),
        ([1, 2, 3], CLEAN.astype(complex), None, "item_vectors has dtype complex128"),
        ([1, 2, 3], np.ma.masked_equal(CLEAN, 4), None, "item_vectors has masked values"),
        ([8, 9], [[1, 1], [1, np.nan]], None, "row 1 (ID 9), column 1: nan is not finite"),
        ([8, 9], [[1, 1], [1e39, 1]], None, "row 1 (ID 9), column 0: 1e+39 overflows float32"),
        ([8, 9], [[1, 1], [1e-60, 0]], None, "row 1 (ID 9) is a zero vector"),
        ([1, 2, 3], CLEAN, [1, 2], "expire_times has 2 rows, but there are 3 IDs"),
        (
            [1, 2, 3],
            CLEAN,
            np.full(3, 1.7e9),
            "expire_times has dtype float64; expected integer Unix milliseconds",
        ),
        ([1, 2, 3], CLEAN, [1, -2, 3], "expire_times[1] is -2"),
        ([1, 2, 3], CLEAN, 1.7e9, "expire_times[0] is 1700000000.0; expected integer Unix milliseconds"),
        ([1, 2, 3], CLEAN, np.full(3, -1, "M8[ms]"), "expire_times[0] is -1"),
        ([1, 2, 3], CLEAN, datetime(2030, 1, 1), "has no time zone"),
        ([1, 2, 3], CLEAN, timedelta(days=7), "expected integer Unix milliseconds"),
        ([1, 2, 3], CLEAN, np.timedelta64(7, "D"), "expected integer Unix milliseconds"),
        ({1, 2, 3}, CLEAN, None, "item_ids is a set"),
    ],
)
def test_unsafe_input_is_refused_by_name(ids, vectors, expire_times, message):
    with pytest.raises(InvalidError, match=re.escape(message)):
        build_blobs(ids, vectors, expire_times)


MASKED_MATRIX = np.ma.masked_equal(CLEAN, 4)
MASKED_INTEGER = np.ma.array(2, mask=True)


@pytest.mark.parametrize(
    ("ids", "vectors", "expire_times"),
    [
        *(([1, 2, 3], wrap(MASKED_MATRIX), None) for wrap in (list, tuple, iter, collections.deque)),
        ([1, 2, 3], dict(enumerate(MASKED_MATRIX)).values(), None),
        ([1, 2, 3], np.fromiter(MASKED_MATRIX, object), None),
        ([1, 2, 3], [CLEAN[0], MASKED_MATRIX[1], [5, 6]], None),
        ([1, 2, 3], [list(row) for row in MASKED_MATRIX], None),
        ([1, 2, 3], [[1, 2], [3, MASKED_INTEGER], [5, 6]], None),
        ([1, MASKED_INTEGER, 3], CLEAN, None),
        (np.fromiter([1, MASKED_INTEGER, 3], object), CLEAN, None),
        (list(np.ma.masked_equal([[1], [2], [3]], 2)), CLEAN, None),
        ([1, 2, 3], CLEAN, [1, MASKED_INTEGER, 3]),
        ([1, 2, 3], CLEAN, [1, np.ma.masked, 3]),
    ],
)
def test_masked_value_is_refused_at_any_depth(ids, vectors, expire_times):
    with pytest.raises(InvalidError, match=r"\[1\] has masked values"):
        build_blobs(ids, vectors, expire_times)


def test_rows_with_empty_masks_give_the_clean_blob():
    assert build_blobs([1, 2, 3], list(np.ma.masked_invalid(CLEAN)))[1] == CLEAN.tobytes()


def test_masked_filters_and_labels_are_refused():
    ids = np.arange(1)
    with pytest.raises(InvalidError, match="masked"):
        convert_filters(np.ma.array([{"none_of": ["blocked"]}], mask=[True]), ids, "filters")
    with pytest.raises(InvalidError, match="masked"):
        convert_labels(np.ma.array([{"blocked"}], mask=[True]), ids, "labels")
    column = convert_labels(np.ma.array([{"blocked"}], mask=[False]), ids, "labels")
    assert column.rows == [b'["blocked"]']


@pytest.mark.parametrize("unit", ["Y", "M", "W", "D"])
def test_numpy_dates_are_refused(unit):
    date = np.datetime64("2090-01-01", unit)
    for values in (date, np.array([date]), [date, None]):
        with pytest.raises(InvalidError, match="only dates"):
            convert_expire_times(values, "expire_times", np.size(values))
