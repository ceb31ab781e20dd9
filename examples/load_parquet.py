"""Loads items from Parquet files with the columns `id`, `vector` and optionally `expire_time`.

Needs pyarrow: pip install 'snapknn[parquet]'. A file may be larger than memory.
"""

import argparse

import pyarrow.parquet

import snapknn


def load_items(client: snapknn.Client, path: str) -> int:
    """Returns the position of the last write. `expire_time` is a timestamp column, where null means never."""
    position = 0
    for batch in pyarrow.parquet.ParquetFile(path).iter_batches(batch_size=100_000):
        has_expire_times = "expire_time" in batch.schema.names
        position = client.upsert_items(
            batch["id"].to_numpy(),
            batch["vector"].to_numpy(zero_copy_only=False),
            batch["expire_time"].to_numpy(zero_copy_only=False) if has_expire_times else None,
        )
    return position


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("endpoint", metavar="HOST:PORT")
    parser.add_argument("files", nargs="+", metavar="FILE")
    arguments = parser.parse_args()
    with snapknn.Client(arguments.endpoint) as client:
        record = client.wait_until_visible(max(load_items(client, path) for path in arguments.files))
    print(f"Snapshot {record.snapshot} has {record.item_count} items.")


if __name__ == "__main__":
    main()
