"""Converts the labels of items and the filters of users to the JSON of a command."""

import json
from collections.abc import Callable, Iterable, Mapping
from dataclasses import dataclass
from typing import Any

import numpy as np
from numpy.typing import NDArray

from snapknn import arrays
from snapknn.errors import InvalidError
from snapknn.ids import Ids

Labels = Iterable[str]
Filter = Mapping[str, Any]
"""{"any_of": [["lang:de", "lang:en"]], "none_of": ["creator:7"]}. Both keys are optional."""
LabelRows = Iterable[Labels | None]
FilterRows = Filter | Iterable[Filter | None]

_MAX_LABEL_BYTES = 128
_MAX_ITEM_LABEL_COUNT = 256
_MAX_CLAUSE_COUNT = 8
_MAX_CLAUSE_LABEL_COUNT = 256
_MAX_NONE_OF_LABEL_COUNT = 1024
_MAX_CACHED_LABEL_COUNT = 1 << 16
_STRING_ENCODER = json.JSONEncoder(ensure_ascii=False)


@dataclass(frozen=True, eq=False)
class JsonColumn:
    rows: list[bytes]
    offsets: NDArray[np.int64]
    """offsets[i] is the size of the rows before row i, with their separators."""

    def build_array(self, rows: slice) -> memoryview:
        return memoryview(b"[%b]" % b",".join(self.rows[rows]))


def convert_labels(values: LabelRows, ids: Ids, name: str) -> JsonColumn:
    """A missing row has no labels."""
    return _convert_rows(values, ids, name, _Encoder().encode_item_labels)


def convert_filters(values: FilterRows, ids: Ids, name: str) -> JsonColumn:
    """A missing row passes every item. A single filter is for every ID."""
    if isinstance(values, Mapping):
        return _create_column([convert_filter(values, name)] * len(ids))
    return _convert_rows(values, ids, name, _Encoder().encode_filter)


def convert_item_labels(value: object, name: str) -> bytes:
    return _convert_value(value, name, _Encoder().encode_item_labels)


def convert_filter(value: object, name: str) -> bytes:
    return _convert_value(value, name, _Encoder().encode_filter)


def _convert_value(value: object, name: str, encode_value: Callable[[Any], bytes]) -> bytes:
    try:
        return encode_value(value)
    except InvalidError as error:
        raise InvalidError(f"{name}: {error}") from None


def _create_column(rows: list[bytes]) -> JsonColumn:
    offsets = np.zeros(len(rows) + 1, np.int64)
    np.cumsum(np.fromiter(map(len, rows), np.int64, len(rows)) + 1, out=offsets[1:])
    return JsonColumn(rows, offsets)


def _convert_rows(values: Any, ids: Ids, name: str, encode_row: Callable[[Any], bytes]) -> JsonColumn:
    arrays.check_ordered(values, name)
    values = arrays.get_single_column(values)
    if hasattr(type(values), "columns"):
        raise InvalidError(f"{name} is a table of several columns; expected one column")
    rows = _list_elements(values, name, "one row per ID")
    if len(rows) != len(ids):
        raise InvalidError(f"{name} has {len(rows)} rows, but there are {len(ids)} IDs")
    encoded_rows: list[bytes] = []
    try:
        encoded_rows.extend(map(encode_row, rows))  # It keeps the rows before an invalid one.
    except InvalidError as error:
        raise InvalidError(f"{name}[{len(encoded_rows)}] (ID {ids[len(encoded_rows)]}): {error}") from None
    return _create_column(encoded_rows)


def _list_elements(values: Any, name: str, expected: str) -> Any:
    """Returns a list or tuple. A string is refused, since its characters would become the elements."""
    if type(values) is list or type(values) is tuple:
        return values
    if hasattr(type(values), "as_py"):
        values = values.as_py()
    if isinstance(values, str | bytes | Mapping) or not np.iterable(values):
        raise InvalidError(f"{name} is {values!r:.60}; expected {expected}")
    arrays.check_unmasked(values, name)  # `tolist` would turn a masked value into None.
    for method in ("to_pylist", "to_list", "tolist"):
        if hasattr(values, method):
            return getattr(values, method)()
    return list(values)


class _Encoder:
    """Equal values have equal JSON, whatever their order, so that a token's contents are reproducible."""

    def __init__(self) -> None:
        self._json_by_label: dict[str, bytes] = {}

    def encode_item_labels(self, labels: Any) -> bytes:
        if type(labels) is not list and arrays.is_missing(labels):
            return b"[]"
        return self._encode_set(labels, "the item", _MAX_ITEM_LABEL_COUNT)

    def encode_filter(self, value: Any) -> bytes:
        if type(value) is not dict:
            if arrays.is_missing(value):
                return b"{}"
            value = value.as_py() if hasattr(type(value), "as_py") else value
            if not isinstance(value, Mapping):
                raise InvalidError(f"the filter is {value!r:.60}; expected a dict")
        for key in value:
            if key not in ("any_of", "none_of"):
                raise InvalidError(f"the filter has the key {key!r:.60}, but takes only any_of and none_of")
        members = []
        if (clauses := value.get("any_of")) is not None:
            members.append(b'"any_of":' + self._encode_clauses(clauses))
        if (labels := value.get("none_of")) is not None:
            members.append(b'"none_of":' + self._encode_set(labels, "none_of", _MAX_NONE_OF_LABEL_COUNT))
        return b"{%b}" % b",".join(members)

    def _encode_clauses(self, values: Any) -> bytes:
        clauses = {
            self._encode_set(clause, "a clause of any_of", _MAX_CLAUSE_LABEL_COUNT)
            for clause in _list_elements(values, "any_of", "a list of lists of strings")
        }
        if b"[]" in clauses:
            raise InvalidError("any_of has an empty clause, which no item would pass")
        if len(clauses) > _MAX_CLAUSE_COUNT:
            raise InvalidError(
                f"any_of has {len(clauses)} distinct clauses; the limit is {_MAX_CLAUSE_COUNT}"
            )
        return b"[%b]" % b",".join(sorted(clauses))

    def _encode_set(self, values: Any, name: str, max_count: int) -> bytes:
        labels = _list_elements(values, name, "a list of strings")
        try:
            encoded_labels = set(map(self._json_by_label.__getitem__, labels))
        except (KeyError, TypeError):
            encoded_labels = {self._encode_label(label, name) for label in labels}
        if len(encoded_labels) > max_count:
            raise InvalidError(f"{name} has {len(encoded_labels)} distinct labels; the limit is {max_count}")
        return b"[%b]" % b",".join(sorted(encoded_labels))

    def _encode_label(self, label: object, name: str) -> bytes:
        if not isinstance(label, str):
            raise InvalidError(f"{name} has the label {label!r:.60}; expected a string")
        try:
            byte_count = len(label.encode())
        except UnicodeEncodeError:
            raise InvalidError(f"{name} has the label {label!r:.60}, which is not valid Unicode") from None
        if not 1 <= byte_count <= _MAX_LABEL_BYTES:
            raise InvalidError(
                f"{name} has the label {label!r:.60} of {byte_count} bytes; expected 1 to {_MAX_LABEL_BYTES}"
            )
        text = _STRING_ENCODER.encode(label).encode()
        if len(self._json_by_label) < _MAX_CACHED_LABEL_COUNT:
            self._json_by_label[label] = text
        return text
