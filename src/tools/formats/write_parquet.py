"""Writes a Parquet file to standard output for parquet_writer.cc, which embeds this script.

Each argument describes a column as NAME:TYPE. Standard input has, for each row group, the row count as
uint64 and then each column's packed values.
"""

import sys

import pyarrow as pa
import pyarrow.parquet


def main() -> None:
    schema = pa.schema(tuple(argument.split(":")) for argument in sys.argv[1:])
    read_input = sys.stdin.buffer.read
    with pyarrow.parquet.ParquetWriter(sys.stdout.buffer, schema) as writer:
        while header := read_input(8):
            row_count = int.from_bytes(header, "little")
            arrays = [
                pa.Array.from_buffers(
                    data_type,
                    row_count,
                    [None, pa.py_buffer(read_input(row_count * data_type.bit_width // 8))],
                )
                for data_type in schema.types
            ]
            writer.write_table(pa.Table.from_arrays(arrays, schema=schema))
    sys.stdout.buffer.flush()


if __name__ == "__main__":
    main()
