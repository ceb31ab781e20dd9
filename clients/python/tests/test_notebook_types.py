"""Columns and tensors give the same blobs as NumPy arrays. `make test-clients` installs their libraries."""

from datetime import UTC, datetime

import numpy as np
import pytest

from snapknn import NEVER, InvalidError
from snapknn.ids import IdFormat
from snapknn.writes import SectionFactory

IDS = [1, 2**53 + 1]
VECTORS = [[1.0, 2.5], [-3.0, 2.0**100]]
TIME, TIME_MS = datetime(2030, 1, 1, 0, 0, 0, 123_456, UTC), 1_893_456_000_123


def build_blobs(ids=IDS, vectors=VECTORS, expire_times=None):
    section = SectionFactory(2, "l2", IdFormat()).create_upsert("ITEMS", ids, vectors, expire_times)
    return [bytes(blob) for blob in section.build_arguments() if isinstance(blob, memoryview)]


@pytest.fixture(params=[("pandas", "Series"), ("polars", "Series"), ("pyarrow", "array")], ids=str)
def create_column(request):
    module_name, function_name = request.param
    return getattr(pytest.importorskip(module_name), function_name)


@pytest.mark.parametrize("time", [TIME, TIME_MS])
def test_missing_expire_time_means_never(create_column, time):
    blobs = build_blobs(create_column(IDS), create_column(VECTORS), create_column([None, time]))
    assert blobs == build_blobs(expire_times=np.array([NEVER, TIME_MS]))


def test_missing_id_or_vector_is_named(create_column):
    with pytest.raises(InvalidError, match=r"item_ids\[1\] is missing"):
        build_blobs(ids=create_column([1, None]))
    with pytest.raises(InvalidError, match=r"item_vectors\[1\] is missing"):
        build_blobs(vectors=create_column([VECTORS[0], None]))


def test_pandas_extension_dtypes():
    pandas = pytest.importorskip("pandas")
    ids, times = pandas.Series(IDS, dtype="UInt64"), pandas.Series([None, 2**63 - 1], dtype="Int64")
    assert build_blobs(ids, expire_times=times) == build_blobs(expire_times=np.array([NEVER, 2**63 - 1]))
    local_times = pandas.Series([TIME, TIME]).dt.tz_convert("Asia/Tokyo")
    assert build_blobs(pandas.Index(IDS), expire_times=local_times) == build_blobs(expire_times=TIME_MS)


@pytest.mark.parametrize("dtype_name", ["float32", "bfloat16"])
def test_torch_parameters(dtype_name):
    torch = pytest.importorskip("torch")
    parameter = torch.nn.Parameter(torch.tensor(VECTORS, dtype=getattr(torch, dtype_name)))
    assert build_blobs(torch.tensor(IDS), parameter) == build_blobs()
    assert build_blobs(list(torch.tensor(IDS)), list(parameter)) == build_blobs()
