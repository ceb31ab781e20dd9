"""Finds bytes in all files of a cluster, its logs and its metadata included."""

import contextlib
import os
from collections.abc import Collection
from pathlib import Path

from numpy.typing import ArrayLike

from tests.support.client import wait_until
from tests.support.cluster import Cluster
from tests.support.write import pack_vectors


def count_files_with_bytes(directory: Path, pattern: bytes) -> int:
    file_count = 0
    for path in [Path(parent, name) for parent, _, names in os.walk(directory) for name in names]:
        with contextlib.suppress(FileNotFoundError):
            file_count += pattern in path.read_bytes()
    return file_count


def count_files_with_vector(directory: Path, vector: ArrayLike) -> int:
    return count_files_with_bytes(directory, pack_vectors(vector))


def wait_until_erased(cluster: Cluster, vectors: Collection[ArrayLike]) -> None:
    wait_until(
        lambda: not any(count_files_with_vector(cluster.directory, vector) for vector in vectors),
        "no file holds the vectors",
    )
