"""Decodes Parquet files for parquet_table.cc, which embeds this script and validates the rows.

The arguments are ID_COLUMN VECTOR_COLUMN EXPIRE_COLUMN LABEL_COLUMN CHUNK_ROW_COUNT ID_FLAG
ROW_NUMBER_DIGIT_COUNT EXPIRE_NAME_PATTERN, and then the names of the ignored columns.
ID_FLAG is the flag that selects an index, or is empty if no index may replace ID_COLUMN. Standard input has
the paths, each followed by NUL. A failure is one line on standard error.

Standard output is a sequence of frames. A frame is the sizes of 15 buffers as uint64, and then the
buffers: the path; the index of the first row and the FrameKind, as uint64; and two buffers
each for the names of the unread columns, the IDs, the expire times, the vectors, and the labels or filters.
The first of such a pair has each value's size in bytes as int32, and the second has the concatenated values.
A null has size 0. All but the vectors are always text, so that every format shares their parsers.
The last three buffers are those of expire_fields.py.
"""

import collections
import concurrent.futures
import contextlib
import dataclasses
import enum
import itertools
import os
import queue
import re
import struct
import sys
from collections.abc import Iterable, Iterator

import pyarrow as pa
import pyarrow.compute as pc
from encode_columns import (
    Frame,
    encode_ids,
    encode_labels,
    encode_text,
    encode_times,
    encode_vectors,
    get_plain_array,
    is_spark_vector,
    is_text,
)
from expire_fields import encode_filled_fields, select_leaves

# Each decoding thread runs at most this far ahead of the output.
QUEUE_SIZE = 32
QUEUE_BYTES = 32 << 20
# A frame has fewer rows than requested if their stored columns are larger than this.
MAX_BATCH_BYTES = 12 << 20
MEASURED_ROW_COUNT = 256
# The stored size understates repeated map keys, so each value of an unread column counts as this many bytes.
UNREAD_VALUE_BYTES = 64
# Decoding copies a dictionary several times, so this limits those of the concurrent sections.
MAX_DICTIONARY_BYTES = 64 << 20
MAX_THREAD_COUNT = 8
INT96_TYPE = pa.timestamp("ms", "UTC")  # Spark writes INT96 in UTC.
# pyarrow 14 cannot verify page checksums.
CHECKSUM_OPTIONS = {"page_checksum_verification": True} if pa.cpp_version_info.major >= 15 else {}
PANDAS_INDEX_COLUMN = "__index_level_0__"
# pandas, Dask and their users give these names to an index that has no meaning.
ROW_NUMBER_PATTERN = re.compile(
    r"__index_level_\d+__|__null_dask_index__|unnamed: \d+|level_\d+|index|idx|"
    r"row_?(n[or]|num|number|index|idx)?|",
    re.I,
)

# A section is the path of a file, the lazily decoded frames of one row group, and its dictionaries' bytes.
Section = tuple[str, Iterator[Frame], int]


class FrameKind(enum.IntEnum):
    """Kinds 2 to 4 have no rows. They carry the names that the error message offers instead."""

    FLOAT_VECTORS = 0
    TEXT_VECTORS = 1
    MISSING_ID = 2
    MISSING_VECTOR = 3
    NAMED_VECTORS = 4


@dataclasses.dataclass(frozen=True)
class Columns:
    id: str
    vector: str
    expire_time: str | None
    labels: str | None
    unread: tuple[str, ...] = ()
    is_id_inferred: bool = False

    def list_read_names(self) -> list[str]:
        return [self.id, self.vector, *filter(None, [self.expire_time, self.labels])]


@dataclasses.dataclass(frozen=True)
class Settings:
    chunk_row_count: int
    id_flag: str
    row_number_digit_count: int
    expire_name_pattern: re.Pattern[str]
    ignored_columns: list[str]


def check_index_has_ids(name: str, index: pa.Array, settings: Settings) -> None:
    """Filtered or shuffled row numbers look like IDs, so only a name, a type or a size can rule them out."""
    if (
        ROW_NUMBER_PATTERN.fullmatch(name)
        and pa.types.is_integer(index.type)
        and len(str(index[0].as_py())) <= settings.row_number_digit_count
    ):
        raise ValueError(
            "no column has the IDs, and the pandas index may only number the rows; "
            f"add a column \"id\", or pass {settings.id_flag} '{name}' to use the index"
        )


def match_name(name: str, names: list[str]) -> str:
    """Returns the only column that has `name` in any case, since some databases write upper case."""
    matches = [other for other in names if other.lower() == name.lower()]
    return matches[0] if len(matches) == 1 else name


def select_columns(requested: Columns, names: list[str], index_name: str | None) -> Columns:
    """Matches `requested` with a file's columns. The pandas index holds the IDs if no other column can."""
    requested = Columns(
        match_name(requested.id, names),
        match_name(requested.vector, names),
        requested.expire_time and match_name(requested.expire_time, names),
        requested.labels and match_name(requested.labels, names),
    )
    expire_time = requested.expire_time if requested.expire_time in names else None
    labels = requested.labels if requested.labels in names else None
    columns = Columns(requested.id, requested.vector, expire_time, labels)
    if index_name is not None and set(names) - {requested.vector, expire_time, labels} == {index_name}:
        columns = Columns(
            index_name, requested.vector, expire_time, labels, is_id_inferred=index_name != requested.id
        )
    for name in columns.list_read_names():
        if names.count(name) > 1:
            raise ValueError(f'the Parquet file has the column "{name}" twice; rename one of them')
    return dataclasses.replace(
        columns, unread=tuple(name for name in names if name not in columns.list_read_names())
    )


def list_leaf_columns(
    fields: Iterable[pa.Field], read_names: set[str], parent: tuple[str, ...] = ()
) -> Iterator[tuple[tuple[str, ...], pa.DataType]]:
    """Replaces each struct with its fields, unless the lower-case `read_names` select it as a whole."""
    for field in fields:
        path = (*parent, field.name)
        if pa.types.is_struct(field.type) and ".".join(path).lower() not in read_names:
            yield from list_leaf_columns(field.type, read_names, path)
        else:
            yield path, field.type


def extract_map_times(name: str, array: pa.Array, expire_column: str) -> pa.Array | None:
    """Returns the values of the key of the map `name` that `expire_column` selects, if a row has that key."""
    keys = {f"{name}.{key}": key for key in pc.unique(array.keys).to_pylist()}
    if (key := keys.get(match_name(expire_column, list(keys)))) is None:
        return None
    return pc.map_lookup(array, pa.scalar(key, array.type.key_type), "last")


def get_column(batch: pa.RecordBatch, path: tuple[str, ...]) -> pa.Array:
    return pc.struct_field(batch[path[0]], list(path[1:])) if len(path) > 1 else batch[path[0]]


def encode_frame_start(path: str, first_row: int, kind: FrameKind, names: Iterable[str]) -> Frame:
    return [
        os.fsencode(path),
        struct.pack("<QQ", first_row, kind),
        *encode_text(pa.array(names, pa.string())),
    ]


def encode_error_frame(path: str, kind: FrameKind, names: Iterable[str]) -> Frame:
    return [*encode_frame_start(path, 0, kind, names), *[b""] * 11]


def encode_frame(
    path: str, first_row: int, columns: Columns, arrays: dict[str, pa.Array], fields: Frame
) -> Frame:
    arrays = {name: get_plain_array(array) for name, array in arrays.items()}
    ids, vectors = arrays[columns.id], arrays[columns.vector]
    if pa.types.is_struct(vectors.type) and not is_spark_vector(vectors.type):
        return encode_error_frame(path, FrameKind.NAMED_VECTORS, [field.name for field in vectors.type])
    encoded_ids = encode_ids(ids, columns.id)
    kind = FrameKind.TEXT_VECTORS if is_text(vectors.type) else FrameKind.FLOAT_VECTORS
    return [
        *encode_frame_start(path, first_row, kind, columns.unread),
        *encoded_ids,
        *(
            encode_times(arrays[columns.expire_time], columns.expire_time)
            if columns.expire_time
            else [b"", b""]
        ),
        *encode_vectors(vectors, columns.vector, first_row),
        *(encode_labels(arrays[columns.labels], columns.labels) if columns.labels else [b"", b""]),
        *fields,
    ]


def remove_arrow_schema(metadata: "pa.parquet.FileMetaData") -> object:
    """Makes pyarrow read fixed-size lists as plain lists, since it cannot decode a null fixed-size list."""
    from pyarrow.parquet import read_metadata

    footer = pa.BufferOutputStream()
    metadata.write_metadata_file(footer)
    # FileMetaData is immutable. A key of the same length keeps the serialized footer valid.
    return read_metadata(pa.BufferReader(bytes(footer.getvalue()).replace(b"ARROW:schema", b"ARROW:unused")))


def split_parquet_file(path: str, requested: Columns, settings: Settings) -> Iterator[Section]:
    from pyarrow.parquet import ParquetFile

    def open_file(metadata: object = None) -> ParquetFile:
        # The default unit, nanoseconds, would silently overflow after the year 2262.
        return ParquetFile(
            pa.OSFile(os.fsencode(path)),
            metadata=metadata,
            buffer_size=1 << 20,
            pre_buffer=False,
            coerce_int96_timestamp_unit="ms",
            **CHECKSUM_OPTIONS,
        )

    file = open_file()
    read_names = {name.lower() for name in requested.list_read_names()}
    leaves = list(list_leaf_columns(file.schema_arrow, read_names))
    column_paths = [column_path for column_path, _ in leaves]
    metadata, names = file.metadata, [".".join(column_path) for column_path in column_paths]
    types = {".".join(column_path): data_type for column_path, data_type in leaves}
    int96_paths = [column.path for column in file.schema if column.physical_type == "INT96"]
    casts = dict.fromkeys(int96_paths, INT96_TYPE)
    # Older versions of pyarrow read JSON as binary.
    casts |= {column.path: pa.string() for column in file.schema if column.logical_type.type == "JSON"}
    # pandas stores an index as a column, except that it describes a RangeIndex in the metadata.
    index_levels = (file.schema_arrow.pandas_metadata or {}).get("index_columns", [])
    index_name = index_levels[0] if len(index_levels) == 1 else None
    index_range = None
    if isinstance(level := index_name, dict):
        index_name = str(level["name"] or PANDAS_INDEX_COLUMN)
        index_range = range(level["start"], level["stop"], level["step"])
        # Each file of a partitioned or filtered table keeps the range of the whole table.
        if index_name in names or len(index_range) != metadata.num_rows:
            index_name = index_range = None
    range_names = [index_name] if index_name and index_range is not None else []
    columns = select_columns(requested, names + range_names, index_name if settings.id_flag else None)
    for name, kind in ((columns.id, FrameKind.MISSING_ID), (columns.vector, FrameKind.MISSING_VECTOR)):
        if name not in names + range_names:
            yield path, iter([encode_error_frame(path, kind, names + range_names)]), 0
            return
    columns = dataclasses.replace(columns, unread=tuple(name for name in columns.unread if name in names))
    # The keys of a map are not in the schema, and one of them may hold the expire times.
    expire_name = "" if columns.expire_time else requested.expire_time or ""
    map_names = [
        name
        for name in columns.unread
        if pa.types.is_map(types[name]) and expire_name.lower().startswith(f"{name.lower()}.")
    ]
    stored_names = [name for name in columns.list_read_names() if name in names] + map_names
    unread_leaves = select_leaves(
        file.schema_arrow, columns.list_read_names() + settings.ignored_columns, settings.expire_name_pattern
    )
    plain_metadata = remove_arrow_schema(metadata) if unread_leaves else metadata
    paths_by_name = dict(zip(names, column_paths, strict=True))
    leaf_paths = [f"{column.path}." for column in file.schema]

    def list_leaf_indices(*parent_names: str) -> list[int]:
        prefixes = tuple(f"{name}." for name in parent_names)
        return [index for index, leaf_path in enumerate(leaf_paths) if leaf_path.startswith(prefixes)]

    stored_indices = list_leaf_indices(*stored_names)
    dictionary_indices = list_leaf_indices(
        *(name for name in stored_names if "dictionary<" in str(types[name]))
    )

    def read_batches(group_index: int, row_count: int) -> Iterator[pa.RecordBatch]:
        yield from open_file(metadata).iter_batches(row_count, [group_index], stored_names, use_threads=False)

    def estimate_row_bytes(group_index: int) -> int:
        """The stored size understates dictionary-encoded text, so the first rows are also measured."""
        group = metadata.row_group(group_index)
        chunks = [group.column(index) for index in stored_indices]
        row_bytes: int = sum(chunk.total_uncompressed_size for chunk in chunks) // max(group.num_rows, 1)
        if any(chunk.physical_type == "BYTE_ARRAY" for chunk in chunks):
            for batch in itertools.islice(read_batches(group_index, MEASURED_ROW_COUNT), 1):
                row_bytes = max(
                    row_bytes,
                    sum(get_plain_array(array).get_total_buffer_size() for array in batch.columns)
                    // len(batch),
                )
        value_count: int = sum(group.column(index).num_values for index in unread_leaves)
        return max(row_bytes + UNREAD_VALUE_BYTES * value_count // max(int(group.num_rows), 1), 1)

    def extract_column(batch: pa.RecordBatch, name: str) -> pa.Array:
        array = get_column(batch, paths_by_name[name])
        return get_plain_array(array).cast(casts[name]) if name in casts else array

    def read_leaf(reader: ParquetFile, group_index: int, index: int, row_count: int) -> Iterator[pa.Array]:
        try:
            for batch in reader.reader.iter_batches(row_count, [group_index], [index], use_threads=False):
                yield batch.column(0)
        except (pa.ArrowException, OSError) as error:
            name = unread_leaves[index].name
            raise ValueError(
                f'column "{name}": {error}; pass --ignore-column "{name}" if it has no expire times'
            ) from error

    def decode_row_group(group_index: int, first_row: int) -> Iterator[Frame]:
        row_count = min(settings.chunk_row_count, MAX_BATCH_BYTES // estimate_row_bytes(group_index) + 1)
        reader = open_file(plain_metadata) if unread_leaves else None
        leaf_readers = [read_leaf(reader, group_index, index, row_count) for index in unread_leaves]
        for batch, *leaf_arrays in zip(read_batches(group_index, row_count), *leaf_readers, strict=True):
            arrays = {name: extract_column(batch, name) for name in stored_names}
            if index_name and index_range is not None:
                arrays[index_name] = pa.array(index_range[first_row : first_row + len(batch)], pa.int64())
            if columns.is_id_inferred and first_row == 0:
                check_index_has_ids(columns.id, get_plain_array(arrays[columns.id]), settings)
            batch_columns = columns
            for name in map_names:
                if (times := extract_map_times(name, arrays[name], expire_name)) is not None:
                    has_int96 = any(other.startswith(f"{name}.") for other in int96_paths)
                    arrays[expire_name] = times.cast(INT96_TYPE) if has_int96 else times
                    batch_columns = dataclasses.replace(columns, expire_time=expire_name)
            unread_arrays = zip(unread_leaves.values(), leaf_arrays, strict=True)
            fields = encode_filled_fields(
                unread_arrays, settings.expire_name_pattern, batch_columns.expire_time
            )
            yield encode_frame(path, first_row, batch_columns, arrays, fields)
            first_row += len(batch)

    first_row = 0
    for group_index in range(metadata.num_row_groups):
        group = metadata.row_group(group_index)
        dictionary_bytes = sum(group.column(index).total_uncompressed_size for index in dictionary_indices)
        yield path, decode_row_group(group_index, first_row), dictionary_bytes
        first_row += group.num_rows


@contextlib.contextmanager
def exit_on_error(path: str) -> Iterator[None]:
    try:
        yield
    except Exception as error:
        message = " ".join(
            "".join(character if character.isprintable() else " " for character in str(error)).split()
        )
        print(f"{path}: {message or type(error).__name__}", file=sys.stderr, flush=True)
        os._exit(1)  # A normal exit would wait for the decoding threads, which may be blocked.


def write_sections(sections: Iterable[Section]) -> None:
    """Decodes several sections at once, and writes their frames in order."""

    def fill_queue(frames: Iterator[Frame], output: "queue.Queue[Frame | None]") -> None:
        try:
            for frame in frames:
                output.maxsize = min(QUEUE_SIZE, QUEUE_BYTES // sum(map(len, frame)) or 1)
                output.put(frame)
        finally:
            output.put(None)

    def write_oldest_section() -> None:
        path, output, result = running.popleft()
        with exit_on_error(path):
            while frame := output.get():
                sys.stdout.buffer.writelines([struct.pack("<15Q", *map(len, frame)), *frame])
                sys.stdout.buffer.flush()
            result.result()
        dictionary_sizes.popleft()

    thread_count = min(len(os.sched_getaffinity(0)), MAX_THREAD_COUNT)
    executor = concurrent.futures.ThreadPoolExecutor(thread_count)
    running: collections.deque[tuple[str, queue.Queue[Frame | None], concurrent.futures.Future[None]]]
    running = collections.deque()
    dictionary_sizes: collections.deque[int] = collections.deque()
    for path, frames, dictionary_bytes in sections:
        dictionary_sizes.append(dictionary_bytes)
        while running and (len(running) >= thread_count or sum(dictionary_sizes) > MAX_DICTIONARY_BYTES):
            write_oldest_section()
        output: queue.Queue[Frame | None] = queue.Queue(QUEUE_SIZE)
        running.append((path, output, executor.submit(fill_queue, frames, output)))
    while running:
        write_oldest_section()


class PandasBlocker:
    """pyarrow would import pandas if it is installed, which takes longer than reading most files."""

    def find_spec(self, name: str, path: object, target: object = None) -> None:
        if name == "pandas":
            raise ModuleNotFoundError(name)


def main() -> None:
    sys.meta_path.insert(0, PandasBlocker())
    id_column, vector_column, expire_column, label_column = sys.argv[1:5]
    row_count, id_flag, digit_count, pattern, *ignored = sys.argv[5:]
    settings = Settings(int(row_count), id_flag, int(digit_count), re.compile(pattern), ignored)
    requested = Columns(id_column, vector_column, expire_column or None, label_column or None)

    def list_sections() -> Iterator[Section]:
        for path in map(os.fsdecode, sys.stdin.buffer.read().split(b"\0")[:-1]):
            with exit_on_error(path):
                yield from split_parquet_file(path, requested, settings)

    write_sections(list_sections())
    os._exit(0)  # Arrow's own threads may still hold Python objects, which is unsafe during a normal exit.


if __name__ == "__main__":
    main()
