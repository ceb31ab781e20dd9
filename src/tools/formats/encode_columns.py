"""Encodes Arrow arrays of IDs, expire times, vectors and labels as the buffer pairs of read_parquet.py.

A column of an unsupported type raises ValueError, whose message names the remedy.
"""

import json
import struct

import pyarrow as pa
import pyarrow.compute as pc

Frame = list[bytes | pa.Buffer]


def is_text(data_type: pa.DataType) -> bool:
    return str(data_type) in ("string", "large_string", "string_view", "null")


def get_plain_array(array: pa.Array) -> pa.Array:
    """Removes a dictionary encoding, a tensor or JSON extension type, and BigQuery's list struct."""
    if pa.types.is_dictionary(array.type):
        return array.dictionary_decode()
    if isinstance(array, pa.ExtensionArray) and (
        pa.types.is_nested(array.storage.type) or is_text(array.storage.type)
    ):
        return array.storage
    if pa.types.is_struct(array.type) and [field.name for field in array.type] == ["list"]:
        return array.flatten()[0]
    return array


def get_values_buffer(array: pa.Array) -> bytes | pa.Buffer:
    """Returns the memory of a fixed-width array without nulls."""
    width = array.type.bit_width // 8
    return array.buffers()[1].slice(array.offset * width, len(array) * width) if len(array) > 0 else b""


def encode_text(array: pa.Array) -> Frame:
    if len(array) == 0:
        return [b"", b""]
    text = array.cast(pa.string()).fill_null("")
    _, offset_buffer, values = text.buffers()
    start, end = (
        struct.unpack_from("<i", offset_buffer, 4 * (text.offset + row))[0] for row in (0, len(text))
    )
    return [
        get_values_buffer(pc.binary_length(text)),
        values.slice(start, end - start) if end > start else b"",
    ]


def encode_ids(array: pa.Array, name: str) -> Frame:
    if pa.types.is_decimal(array.type):
        # At a scale above 0, Arrow prints 7 as 7.00, and 0 as 0.00 or 0E-10.
        array = pc.replace_substring_regex(array.cast(pa.string()), r"^(0)E-\d+$|\.0+$", r"\1")
    if not (pa.types.is_integer(array.type) or is_text(array.type)):
        remedy = "map UUIDs and other keys to integers, or pass another --id-column"
        if pa.types.is_floating(array.type):
            remedy = "a floating-point ID may be rounded, so write the column as integers without nulls"
        raise ValueError(f'column "{name}" has type {array.type}, but IDs must be integers; {remedy}')
    return encode_text(array)


def encode_times(array: pa.Array, name: str) -> Frame:
    if pa.types.is_timestamp(array.type):
        # Arrow stores a zoned timestamp in UTC, so formatting it needs no time zone database.
        # DuckDB writes its infinite timestamp as the largest int64.
        is_infinite = pc.equal(array.cast(pa.int64()), 2**63 - 1)
        text = pc.if_else(is_infinite, None, array).cast(pa.timestamp("ms"), safe=False).cast(pa.string())
        text = pc.binary_join_element_wise(text, "Z" if array.type.tz else "", "")
        return encode_text(pc.if_else(is_infinite, "infinity", text))
    is_number = (
        pa.types.is_integer(array.type) or pa.types.is_float64(array.type) or pa.types.is_decimal(array.type)
    )
    if not (is_number or is_text(array.type)):
        raise ValueError(
            f'column "{name}" has type {array.type}; '
            "write expire times as timestamps with a time zone, or as int64 Unix milliseconds"
        )
    if pa.types.is_float64(array.type):
        # Arrow prints 1.9e+12, which would look like rounded text.
        is_in_range = pc.and_(pc.greater_equal(array, 0.0), pc.less(array, 2.0**63))
        integers = pc.if_else(is_in_range, array, 0.0).cast(pa.int64(), safe=False)
        array = pc.if_else(is_in_range, integers.cast(pa.string()), array.cast(pa.string()))
    return encode_text(array)


def format_json(array: pa.Array, name: str) -> pa.Array:
    """Returns the JSON text of each value of an array of strings, or of lists and structs of them."""
    array = get_plain_array(array)
    if is_text(array.type):
        array = array.cast(pa.string())
        if pc.any(pc.match_substring_regex(array, r'["\\\x00-\x1f]')).as_py():
            return pa.array(map(json.dumps, array.to_pylist()), pa.string())
        text = pc.binary_join_element_wise('"', array, '"', "")
    elif pa.types.is_struct(array.type):
        values = [format_json(field, name) for field in array.flatten()]
        if [field.name for field in array.type] in (["element"], ["item"]):  # BigQuery wraps list elements.
            return values[0]
        members = [
            pc.binary_join_element_wise(json.dumps(field.name), value, ":")
            for field, value in zip(array.type, values, strict=True)
        ]
        text = pc.binary_join_element_wise("{", pc.binary_join_element_wise(*members, ","), "}", "")
    elif hasattr(array.type, "value_type") and not pa.types.is_map(array.type):
        ends = pc.cumulative_sum(pc.list_value_length(array).fill_null(0).cast(pa.int32()))
        offsets = pa.concat_arrays([pa.array([0], pa.int32()), ends])
        lists = pa.ListArray.from_arrays(offsets, format_json(array.flatten(), name))
        text = pc.binary_join_element_wise("[", pc.binary_join(lists, ","), "]", "")
    elif array.null_count == len(array):  # A writer may infer any element type for empty lists.
        text = pa.nulls(len(array), pa.string())
    else:
        raise ValueError(
            f'column "{name}" has values of type {array.type}; write labels as lists of strings, '
            "and filters as structs or as JSON text"
        )
    return pc.if_else(array.is_valid(), text, "null")


def encode_labels(array: pa.Array, name: str) -> Frame:
    return encode_text(array if is_text(array.type) else format_json(array, name))


def is_spark_vector(data_type: pa.DataType) -> bool:
    names = {field.name for field in data_type} if pa.types.is_struct(data_type) else set()
    return names == {"type", "size", "indices", "values"}


def convert_spark_vectors(array: pa.StructArray, name: str, first_row: int) -> pa.Array:
    """Returns the lists of Spark's vector struct, whose `type` is 0 if it is sparse and 1 if it is dense."""
    fields = dict(zip((field.name for field in array.type), array.flatten(), strict=True))
    if pc.min(fields["type"]).as_py() != 0:
        return fields["values"]
    vectors = []
    for row, vector in enumerate(array.to_pylist(), first_row):
        if vector is None or vector["type"] != 0:
            vectors.append(vector and vector["values"])
            continue
        size, indices, values = vector["size"] or 0, vector["indices"] or [], vector["values"] or []
        entries = dict(zip(indices, values, strict=False))
        if not (0 < size <= 1024 and len(indices) == len(values) == len(entries.keys() & range(size))):
            raise ValueError(
                f'row {row}, column "{name}": '
                "a sparse vector needs a size of at most 1024, and one distinct index below it per value"
            )
        vectors.append([entries.get(index, 0.0) for index in range(size)])
    return pa.array(vectors, pa.list_(pa.float64()))


def encode_vectors(array: pa.Array, name: str, first_row: int) -> Frame:
    if is_text(array.type):
        return encode_text(array)
    if is_spark_vector(array.type):
        array = convert_spark_vectors(array, name, first_row)
    value_type = getattr(array.type, "value_type", pa.binary())
    has_element_structs = pa.types.is_struct(value_type) and value_type.num_fields == 1
    if has_element_structs:  # BigQuery wraps each value in a struct whose field is named "element" or "item".
        value_type = value_type[0].type
    if not any(
        is_type(value_type)
        for is_type in (pa.types.is_floating, pa.types.is_integer, pa.types.is_decimal, pa.types.is_null)
    ):
        raise ValueError(
            f'column "{name}" has type {array.type}; '
            "write vectors as lists of numbers, or pass another --vector-column"
        )
    values = array.flatten().flatten()[0] if has_element_structs else array.flatten()
    if pa.types.is_decimal(value_type):
        values = values.cast(pa.string()).cast(pa.float64())  # The direct cast is not correctly rounded.
    values = values.cast(pa.float32(), safe=False)
    sizes = pc.multiply(pc.list_value_length(array).fill_null(0), 4).cast(pa.int32())
    return [
        get_values_buffer(sizes),
        get_values_buffer(values.fill_null(float("nan")) if values.null_count else values),
    ]
