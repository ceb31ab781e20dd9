"""Selects the values of unread Parquet columns in which the importer looks for expire times.

Sending every value would be slow. For each column, the sample has its first value in a row with an expire
time, its first in a row without one, and all text that may be JSON in the rows without one.
"""

from collections.abc import Iterator

import pyarrow as pa
import pyarrow.compute as pc
from encode_columns import Frame, encode_text, get_plain_array, get_values_buffer, is_text

# A sample is a column name, row indices and the text of those rows.
Sample = tuple[str, pa.Array, pa.Array]


def is_list(data_type: pa.DataType) -> bool:
    return isinstance(data_type, (pa.ListType, pa.LargeListType, pa.FixedSizeListType))


def may_have_fields(data_type: pa.DataType) -> bool:
    """Returns whether a value of this type can be a map, a struct or JSON text, or can contain one."""
    data_type = getattr(data_type, "storage_type", data_type)
    if pa.types.is_map(data_type):
        return is_text(data_type.key_type)
    if is_list(data_type) or pa.types.is_dictionary(data_type):
        return may_have_fields(data_type.value_type)
    return is_text(data_type) or bool(pa.types.is_struct(data_type))


def may_be_time(data_type: pa.DataType) -> bool:
    checks = (pa.types.is_integer, pa.types.is_float32, pa.types.is_float64, pa.types.is_decimal)
    checks_of_times = (pa.types.is_timestamp, pa.types.is_date, pa.types.is_duration)
    return is_text(data_type) or any(check(data_type) for check in checks + checks_of_times)


def find_filled_rows(array: pa.Array) -> pa.Array:
    """Returns a mask that is false for each spelling of a missing time."""
    if is_text(array.type):
        return pc.match_substring_regex(array.cast(pa.string()), r"^.{0,40}(\d|infinity)").fill_null(False)
    return pc.invert(pc.is_null(array, nan_is_null=True))


def format_values(array: pa.Array) -> pa.Array:
    if pa.types.is_timestamp(array.type):
        array = array.cast(pa.timestamp(array.type.unit))  # Without a zone, no time zone database is needed.
    return (array.cast(pa.int64()) if pa.types.is_duration(array.type) else array).cast(pa.string())


def sample_scalars(name: str, array: pa.Array, mask: pa.Array, with_json: bool) -> Iterator[Sample]:
    if not pc.any(mask).as_py():
        return
    rows = pc.indices_nonzero(pc.and_(mask, find_filled_rows(array)))[:1]
    yield name, rows, format_values(array.take(rows))
    if with_json and is_text(array.type):
        rows = pc.indices_nonzero(pc.and_(mask, pc.match_substring_regex(array, r'^[\s"]*[\[{]')))
        yield name, rows, array.take(rows)


def list_nested_values(array: pa.Array, mask: pa.Array) -> Iterator[pa.Array]:
    """Samples the fields within the lists and maps that `mask` selects, as the text {"KEY": VALUE}."""
    array = get_searchable_array(array)
    if pa.types.is_map(array.type):
        entries = pa.ListArray.from_arrays(array.offsets, array.values)
        mask = mask.take(pc.list_parent_indices(entries))
        keys, items = map(get_searchable_array, entries.flatten().flatten())
        yield from list_nested_values(items, mask)
        if is_text(keys.type) and may_be_time(items.type):
            mask = pc.and_(mask, find_filled_rows(items))
            keys, items = keys.filter(mask), items.filter(mask)
            unique_keys = pc.unique(keys)
            text = format_values(items.take(pc.index_in(unique_keys, keys)))
            yield pc.binary_join_element_wise('{"', unique_keys, '": ', text, "}", "")
    elif is_list(array.type):
        mask = mask.take(pc.list_parent_indices(array))
        yield from list_nested_values(array.flatten(), mask)
    elif pa.types.is_struct(array.type):
        for field, child in zip(array.type, array.flatten(), strict=True):
            for text in list_nested_values(child, mask):
                yield pc.binary_join_element_wise('{"', field.name, '": ', text, "}", "")
    elif may_be_time(array.type):
        for _, _, text in sample_scalars("", array, mask, with_json=True):
            yield text


def get_searchable_array(array: pa.Array) -> pa.Array:
    array = get_plain_array(array)
    return array.cast(pa.string()) if is_text(array.type) else array


def encode_samples(arrays: dict[str, pa.Array], times: pa.Array) -> Frame:
    """Returns the ascending row indices as uint64, and a buffer pair each for the names and the values."""
    has_time = find_filled_rows(times)
    has_no_time = pc.invert(has_time)
    rows_without_time = pc.indices_nonzero(has_no_time)
    samples: list[Sample] = []
    for name, stored_array in arrays.items():
        array = get_searchable_array(stored_array)
        if may_be_time(array.type):
            samples += sample_scalars(name, array, has_time, with_json=False)
            samples += sample_scalars(name, array, has_no_time, with_json=True)
        elif len(rows_without_time) > 0:
            for text in list_nested_values(array, has_no_time):
                samples.append((name, pa.repeat(rows_without_time[0], len(text)), text))
    if not samples:
        return [b""] * 5
    rows = pa.concat_arrays([rows for _, rows, _ in samples])
    names = pa.concat_arrays([pa.repeat(name, len(rows)) for name, rows, _ in samples])
    values = pa.concat_arrays([text for _, _, text in samples])
    order = pc.sort_indices(rows)
    return [
        get_values_buffer(rows.take(order)),
        *encode_text(names.take(order)),
        *encode_text(values.take(order)),
    ]
