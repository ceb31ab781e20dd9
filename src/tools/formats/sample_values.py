"""Selects the values of unread Parquet columns in which the importer looks for expire times.

Sending every value would be slow. For each column, the sample has its first value and its first time, both
among the rows with an expire time and among those without one. Of the latter, it also has all text that may
have fields, and all values if one may be a future time. Otherwise one value represents each stratum of
values that FutureTimeCounter in time_columns.cc counts alike, with the size of the stratum as its weight.
"""

import functools
import time
from collections.abc import Callable, Iterable, Iterator
from typing import NamedTuple

import pyarrow as pa
import pyarrow.compute as pc
from encode_columns import Frame, encode_text, get_plain_array, get_values_buffer, is_text

SEARCHED_PREFIX_ROW_COUNT = 256
FIELD_PATTERN = r"""^[\s"]*[\[{]|^"[^"]*"=>|[=:>][\s"'\\]*(PT?)?\d"""
# These match the text that HasDigit in time_columns.cc accepts, and the numbers up to 0.
DIGIT_PATTERN = r"""^\s*([^,}]{0,39}|["' ]*(Mon|Tue|Wed|Thu|Fri|Sat|Sun)[A-Za-z]*, ([A-Za-z]+ +)?)\d"""
NONPOSITIVE_PATTERN = r"^\s*(-\d*\.?\d*|0*\.?0*)([eE][-+]?\d+)?\s*$"


class Sample(NamedTuple):
    rows: pa.Array
    text: pa.Array
    weight: int = 0  # It is the number of rows that each value represents in the share of future times.


def is_list(data_type: pa.DataType) -> bool:
    return isinstance(data_type, (pa.ListType, pa.LargeListType, pa.FixedSizeListType))


def is_binary(data_type: pa.DataType) -> bool:
    return str(data_type) in ("binary", "large_binary", "binary_view")


def may_have_fields(data_type: pa.DataType) -> bool:
    """Returns whether a value of this type can be a map, a struct or JSON text, or can contain one."""
    data_type = getattr(data_type, "storage_type", data_type)
    if pa.types.is_map(data_type):
        return is_text(data_type.key_type) or may_have_fields(data_type.item_type)
    if is_list(data_type) or pa.types.is_dictionary(data_type):
        return may_have_fields(data_type.value_type)
    return is_text(data_type) or is_binary(data_type) or bool(pa.types.is_struct(data_type))


def may_be_time(data_type: pa.DataType) -> bool:
    checks = (pa.types.is_integer, pa.types.is_float32, pa.types.is_float64, pa.types.is_decimal)
    checks_of_times = (pa.types.is_timestamp, pa.types.is_date, pa.types.is_duration)
    return is_text(data_type) or any(check(data_type) for check in checks + checks_of_times)


def find_filled_rows(array: pa.Array) -> pa.Array:
    """Returns a mask that is false for each spelling of a missing time."""
    if is_text(array.type):
        return pc.match_substring_regex(array.cast(pa.string()), r"^.{0,40}(\d|[Ii]nfinity)").fill_null(False)
    return pc.invert(pc.is_null(array, nan_is_null=True))


def convert_to_float64(array: pa.Array) -> pa.Array:
    numbers = array.cast(pa.int64()) if pa.types.is_temporal(array.type) else array
    return numbers.cast(pa.float64(), safe=False)


def find_time_rows(array: pa.Array, min_seconds: float = 1e9) -> pa.Array:
    """Returns a mask of the values that ParseApproximateTime in time_columns.cc accepts.

    A number or a timestamp must also be at least `min_seconds` of Unix time, if that is above the default.
    """
    if is_text(array.type):
        pattern = r"^\s*(\d{4}-..-..|[1-9](\d{9}(\d{3}){0,3}(\.\d*)?|(\.\d*)?[eE]\+?(0?9|1[258]))\s*$)"
        return pc.match_substring_regex(array, pattern)
    if (pa.types.is_timestamp(array.type) and min_seconds == 1e9) or pa.types.is_date(array.type):
        return pc.is_valid(array)
    numbers = convert_to_float64(array)
    return functools.reduce(
        pc.or_,
        (
            pc.and_(pc.greater_equal(numbers, min_seconds * unit), pc.less(numbers, 1e10 * unit))
            for unit in (1, 1e3, 1e6, 1e9)
        ),
    )


def format_values(array: pa.Array) -> pa.Array:
    if pa.types.is_timestamp(array.type):
        array = array.cast(pa.timestamp(array.type.unit))  # Without a zone, no time zone database is needed.
    return (array.cast(pa.int64()) if pa.types.is_duration(array.type) else array).cast(pa.string())


def find_first_row(array: pa.Array, mask: pa.Array, predicate: Callable[[pa.Array], pa.Array]) -> pa.Array:
    """Returns at most one index. Most columns need only the search of a prefix."""
    for row_count in (SEARCHED_PREFIX_ROW_COUNT, len(array)):
        rows = pc.indices_nonzero(pc.and_(mask[:row_count], predicate(array[:row_count])))
        if len(rows) > 0:
            break
    return rows[:1]


def has_field_syntax(array: pa.Array) -> bool:
    """This search of all text at once is much faster than a regular expression per value."""
    text = bytes(array.buffers()[2] or b"")
    return any(character in text for character in b"{[=:>")


def compute_strata(array: pa.Array) -> pa.Array:
    """Returns a stratum per value of an `array` without future times, or null if the value is not counted."""
    if is_text(array.type):
        is_counted = pc.and_not(
            pc.match_substring_regex(array, DIGIT_PATTERN),
            pc.match_substring_regex(array, NONPOSITIVE_PATTERN),
        )
        return pc.if_else(is_counted, 0, None)
    if pa.types.is_timestamp(array.type) or pa.types.is_date(array.type):
        return pc.if_else(pc.is_valid(array), 0, None)
    # The range of times in each unit is one decimal order of magnitude, from 1e9 on.
    numbers = convert_to_float64(array)
    is_counted = pc.and_(pc.greater(numbers, 0), pc.is_finite(numbers))
    exponents = pc.floor(pc.log10(pc.min_element_wise(pc.max_element_wise(numbers, 1e8), 1e19)))
    return pc.if_else(is_counted, exponents, None)


def sample_strata(array: pa.Array, mask: pa.Array) -> Iterator[Sample]:
    strata = pc.if_else(mask, compute_strata(array), None)
    for stratum in pc.unique(strata).drop_null():
        rows = pc.indices_nonzero(pc.equal(strata, stratum))
        yield Sample(rows[:1], format_values(array.take(rows[:1])), weight=len(rows))


def sample_scalars(array: pa.Array, mask: pa.Array, lacks_expire_time: bool) -> Iterator[Sample]:
    if not pc.any(mask).as_py():
        return
    find_future_rows = functools.partial(find_time_rows, min_seconds=time.time())
    if lacks_expire_time and len(find_first_row(array, mask, find_future_rows)) > 0:
        rows = pc.indices_nonzero(pc.and_(mask, pc.is_valid(array)))
        yield Sample(rows, format_values(array.take(rows)), weight=1)
        return
    if lacks_expire_time:
        yield from sample_strata(array, mask)
    for rows in (find_first_row(array, mask, find_filled_rows), find_first_row(array, mask, find_time_rows)):
        yield Sample(rows, format_values(array.take(rows)))
    if lacks_expire_time and is_text(array.type) and has_field_syntax(array):
        rows = pc.indices_nonzero(pc.and_(mask, pc.match_substring_regex(array, FIELD_PATTERN)))
        yield Sample(rows, array.take(rows))


def sample_entries(keys: pa.Array, items: pa.Array, mask: pa.Array, template: str) -> Iterator[pa.Array]:
    """Replaces the two %s of `template` with each key and its first value, and its first from 1 on."""
    keys, items = get_searchable_array(keys), get_searchable_array(items)
    if is_text(keys.type) and pa.types.is_struct(items.type):
        for child in items.flatten():
            yield from sample_entries(keys, child, mask, template)
    elif is_text(keys.type) and may_be_time(items.type):
        mask = pc.and_(pc.and_(mask, pc.is_valid(keys)), find_filled_rows(items))
        keys, items = keys.filter(mask), items.filter(mask)
        prefix, separator, suffix = template.split("%s")
        values = format_values(items)
        is_large = pc.match_substring_regex(values, r"^\s*[^\s0-]")
        for key_array, value_array in ((keys, values), (keys.filter(is_large), values.filter(is_large))):
            unique_keys = pc.unique(key_array)
            text = value_array.take(pc.index_in(unique_keys, key_array))
            yield pc.binary_join_element_wise(prefix, unique_keys, separator, text, suffix, "")


def list_nested_values(array: pa.Array, mask: pa.Array) -> Iterator[pa.Array]:
    """Samples the fields within the lists and maps that `mask` selects, as the text {"KEY": VALUE}."""
    array = get_searchable_array(array)
    if pa.types.is_map(array.type):
        entries = pa.ListArray.from_arrays(array.offsets, array.values)
        mask = mask.take(pc.list_parent_indices(entries))
        keys, items = map(get_searchable_array, entries.flatten().flatten())
        yield from list_nested_values(items, mask)
        yield from sample_entries(keys, items, mask, '{"%s": %s}')
    elif is_list(array.type):
        mask = mask.take(pc.list_parent_indices(array))
        elements = get_searchable_array(array.flatten())
        yield from list_nested_values(elements, mask)
        if is_list(elements.type) and is_text(elements.type.value_type):
            is_pair = pc.and_(mask, pc.equal(pc.list_value_length(elements), 2))
            texts = get_searchable_array(elements.flatten())
            texts = texts.filter(is_pair.take(pc.list_parent_indices(elements)))
            yield from sample_entries(texts[::2], texts[1::2], pc.is_valid(texts[::2]), '[["%s", %s]]')
    elif pa.types.is_struct(array.type):
        # polars and BigQuery write a map as a list of such structs.
        children = dict(zip((field.name.lower() for field in array.type), array.flatten(), strict=True))
        if "value" in children and (keys := children.get("key", children.get("name"))) is not None:
            yield from sample_entries(keys, children["value"], mask, '{"key": "%s", "value": %s}')
        for field, child in zip(array.type, array.flatten(), strict=True):
            for text in list_nested_values(child, mask):
                yield pc.binary_join_element_wise('{"', field.name, '": ', text, "}", "")
    elif may_be_time(array.type):
        for sample in sample_scalars(array, mask, lacks_expire_time=True):
            yield sample.text


def get_searchable_array(array: pa.Array) -> pa.Array:
    array = get_plain_array(array)
    if is_binary(array.type):  # It may be text. A cast would refuse invalid UTF-8.
        return array.cast(pa.binary()).view(pa.string())
    return array.cast(pa.string()) if is_text(array.type) else array


def coalesce_arrays(arrays: Iterable[pa.Array], min_bytes: int) -> Iterator[pa.Array]:
    """Concatenates consecutive `arrays` until they have `min_bytes`."""
    pending: list[pa.Array] = []
    byte_count = 0
    for array in map(get_searchable_array, arrays):
        pending.append(array)
        byte_count += array.get_total_buffer_size()
        if byte_count >= min_bytes:
            yield pa.concat_arrays(pending)
            pending, byte_count = [], 0
    if pending:
        yield pa.concat_arrays(pending)


def encode_samples(name: str, array: pa.Array, has_time: pa.Array) -> Frame:
    """Returns `name`, the row indices and weights as uint64, `has_time` as uint8, and a pair for the text."""
    has_no_time = pc.invert(has_time)
    samples: list[Sample] = []
    if may_be_time(array.type):
        samples += sample_scalars(array, has_time, lacks_expire_time=False)
        samples += sample_scalars(array, has_no_time, lacks_expire_time=True)
    elif len(rows_without_time := pc.indices_nonzero(has_no_time)) > 0:
        for text in list_nested_values(array, has_no_time):
            # The brackets keep an element from counting as a value of the column itself.
            elements = pc.binary_join_element_wise("[", text, "]", "")
            samples.append(Sample(pa.repeat(rows_without_time[0], len(text)), elements))
    # The importer gets a frame's column names with its first sample, so there is always one.
    samples.append(Sample(pa.array([0], pa.uint64()), pa.array([""])))
    rows = pa.concat_arrays([sample.rows for sample in samples])
    weights = [pa.repeat(pa.scalar(sample.weight, pa.uint64()), len(sample.rows)) for sample in samples]
    return [
        name.encode(),
        get_values_buffer(rows),
        get_values_buffer(pa.concat_arrays(weights)),
        get_values_buffer(has_time.take(rows).cast(pa.uint8())),
        *encode_text(pa.concat_arrays([sample.text for sample in samples])),
    ]
