"""Finds the rows in which an unread Parquet field with an expire time name is not null.

Only such fields and the keys of maps are decoded. The schema has every other name.
"""

import re
import string
from collections.abc import Iterable, Iterator
from typing import NamedTuple

import pyarrow as pa
import pyarrow.compute as pc
from encode_columns import Frame, encode_text, get_values_buffer, is_text

# HasExpireTimeName in expire_names.cc prepares a name in the same way.
MAX_NAME_LENGTH = 200
SEPARATOR_TABLE = str.maketrans("", "", string.punctuation + string.whitespace)


class Leaf(NamedTuple):
    """A column of the Parquet schema. Its name is the path of struct fields, without lists and maps."""

    name: str
    has_map_keys: bool = False


def has_expire_time_name(column: str, pattern: re.Pattern[str]) -> bool:
    names = {column, *column.split(".")}
    return any(
        pattern.fullmatch(name[-MAX_NAME_LENGTH:].translate(SEPARATOR_TABLE).lower()) for name in names
    )


def list_leaves(name: str, data_type: pa.DataType) -> Iterator[Leaf]:
    data_type = getattr(data_type, "storage_type", data_type)
    if pa.types.is_map(data_type):
        yield from (leaf._replace(has_map_keys=True) for leaf in list_leaves(name, data_type.key_type))
        yield from list_leaves(name, data_type.item_type)
    elif pa.types.is_struct(data_type):
        for field in data_type:
            yield from list_leaves(f"{name}.{field.name}", field.type)
    elif hasattr(data_type, "value_type"):
        yield from list_leaves(name, data_type.value_type)
    else:
        yield Leaf(name)


def select_leaves(schema: pa.Schema, excluded_names: list[str], pattern: re.Pattern[str]) -> dict[int, Leaf]:
    """Returns the leaves that may have an expire time name, by their indices in the Parquet schema."""
    prefixes = tuple(f"{name.lower()}." for name in excluded_names)
    leaves = (leaf for field in schema for leaf in list_leaves(field.name, field.type))
    return {
        index: leaf
        for index, leaf in enumerate(leaves)
        if (leaf.has_map_keys or has_expire_time_name(leaf.name, pattern))
        and not f"{leaf.name.lower()}.".startswith(prefixes)
    }


def find_filled_fields(
    leaf: Leaf, array: pa.Array, pattern: re.Pattern[str], expire_column: str | None
) -> tuple[pa.Array, pa.Array]:
    """Returns the row indices and the names of the fields in `array`, which has no other leaf."""
    rows = pc.indices_nonzero(pa.repeat(True, len(array)))
    while pa.types.is_nested(array.type):
        if pa.types.is_struct(array.type):
            (array,) = array.flatten()
        else:
            rows, array = rows.take(pc.list_parent_indices(array)), array.flatten()
    if leaf.has_map_keys:
        keys = array.cast(pa.string()) if is_text(array.type) else pa.nulls(len(array), pa.string())
        matches = [key for key in pc.unique(keys).to_pylist() if key and has_expire_time_name(key, pattern)]
        matches = [key for key in matches if f"{leaf.name}.{key}".lower() != (expire_column or "").lower()]
        mask = pc.is_in(keys, pa.array(matches, pa.string()))
        return rows.filter(mask), pc.binary_join_element_wise(leaf.name, keys.filter(mask), ".")
    mask = (
        pc.not_equal(array, "")
        if pa.types.is_string(array.type)
        else pc.invert(array.is_null(nan_is_null=True))
    )
    rows = rows.filter(mask)
    return rows, pa.repeat(leaf.name, len(rows))


def encode_filled_fields(
    arrays: Iterable[tuple[Leaf, pa.Array]], pattern: re.Pattern[str], expire_column: str | None
) -> Frame:
    """Returns the ascending row indices of the fields as uint64, and a pair of buffers for their names."""
    fields = [find_filled_fields(leaf, array, pattern, expire_column) for leaf, array in arrays]
    if not fields:
        return [b""] * 3
    rows, names = map(pa.concat_arrays, zip(*fields, strict=True))
    order = pc.sort_indices(rows)
    return [get_values_buffer(rows.take(order)), *encode_text(names.take(order))]
