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


@pytest.mark.parametrize("dtype", ["Float32", "Float64", "float64[pyarrow]", "object"])
def test_frame_of_nullable_components(dtype):
    pandas, _ = map(pytest.importorskip, ("pandas", "pyarrow"))
    frame = pandas.DataFrame(VECTORS).astype(dtype)
    assert build_blobs(vectors=frame) == build_blobs()
    assert build_blobs(vectors=frame.astype({0: "Int64"})) == build_blobs()
    frame.iloc[1, 0] = None
    with pytest.raises(InvalidError, match=r"item_vectors\[1, 0\] is missing"):
        build_blobs(vectors=frame)


@pytest.mark.parametrize("value", ["2.5", True, 1j, TIME])
def test_frame_with_a_component_that_is_no_number_is_refused(value):
    frame = pytest.importorskip("pandas").DataFrame({"x": [1.0, 2.0], "y": [value, value]}, dtype=object)
    with pytest.raises(InvalidError, match="item_vectors"):
        build_blobs(vectors=frame)


def test_categorical_times_need_a_zone():
    pandas = pytest.importorskip("pandas")
    for create in (
        pandas.Categorical,
        pandas.CategoricalIndex,
        lambda times: pandas.Series(times, dtype="category"),
    ):
        assert build_blobs(expire_times=create([None, TIME])) == build_blobs(expire_times=[NEVER, TIME_MS])
        with pytest.raises(InvalidError, match=r"expire_times\[1\] is .*, which has no time zone"):
            build_blobs(expire_times=create([None, TIME.replace(tzinfo=None)]))


@pytest.mark.parametrize("dtype", ["timestamp[ms][pyarrow]", "Sparse[datetime64[ns]]"])
def test_extension_array_of_times_needs_a_zone(dtype):
    pandas, _ = map(pytest.importorskip, ("pandas", "pyarrow"))
    times = pandas.Series([None, datetime(2030, 1, 1)], dtype="datetime64[ns]").astype(dtype).array
    with pytest.raises(InvalidError, match=r"expire_times\[1\] is .*, which has no time zone"):
        build_blobs(expire_times=times)


@pytest.mark.parametrize("dtype_name", ["float32", "bfloat16"])
def test_torch_parameters(dtype_name):
    torch = pytest.importorskip("torch")
    parameter = torch.nn.Parameter(torch.tensor(VECTORS, dtype=getattr(torch, dtype_name)))
    assert build_blobs(torch.tensor(IDS), parameter) == build_blobs()
    assert build_blobs(list(torch.tensor(IDS)), list(parameter)) == build_blobs()


def create_dictionary_column(values):
    """Returns what pyarrow reads from a categorical Parquet column. Each chunk has its own dictionary."""
    pyarrow = pytest.importorskip("pyarrow")
    array = pyarrow.array(values)
    return pyarrow.chunked_array([array[:0].dictionary_encode(), array.dictionary_encode()])


@pytest.fixture(params=["column", "table"])
def encode_dictionary(request):
    if request.param == "column":
        return create_dictionary_column
    return lambda values: pytest.importorskip("pyarrow").table({"a": create_dictionary_column(values)})


@pytest.mark.parametrize("convert_id", [int, str])
def test_null_in_a_dictionary_is_no_other_id(encode_dictionary, convert_id):
    assert build_blobs(encode_dictionary(list(map(convert_id, IDS)))) == build_blobs()
    with pytest.raises(InvalidError, match=r"user_ids\[1\] is missing"):
        IdFormat().convert_ids(encode_dictionary([convert_id(101), None]), "user_ids")


@pytest.mark.parametrize("time", [TIME, TIME_MS])
def test_null_in_a_dictionary_is_no_other_expire_time(encode_dictionary, time):
    blobs = build_blobs(expire_times=encode_dictionary([None, time]))
    assert blobs == build_blobs(expire_times=[NEVER, TIME_MS])


@pytest.mark.filterwarnings("ignore:invalid value encountered in cast")
def test_null_in_a_dictionary_is_no_other_component():
    column = create_dictionary_column([1, None])
    table = pytest.importorskip("pyarrow").table({"x": column, "y": column})
    pandas = pytest.importorskip("pandas")
    frame = pandas.DataFrame({"x": pandas.Categorical([1, None]), "y": [1, 2]})
    for vectors in ([column, column], table, frame):
        with pytest.raises(InvalidError, match=r"nan is not finite|has missing values"):
            build_blobs(vectors=vectors)


def test_null_scalar_is_missing():
    scalars = list(pytest.importorskip("pyarrow").array([TIME_MS, None]))
    assert build_blobs(expire_times=scalars) == build_blobs(expire_times=[TIME_MS, NEVER])
    with pytest.raises(InvalidError, match=r"item_ids\[1\] is missing"):
        build_blobs(ids=scalars)


@pytest.mark.filterwarnings("ignore:The PyTorch API of MaskedTensors")
def test_masked_tensor_is_refused():
    torch = pytest.importorskip("torch")
    with pytest.raises(InvalidError, match="item_vectors has masked values"):
        build_blobs(vectors=torch.masked.masked_tensor(torch.ones(2, 2), torch.eye(2) > 0))


@pytest.mark.parametrize("is_frame", [False, True])
def test_null_row_of_a_polars_array_is_missing(is_frame):
    """After a join, the memory of the null row holds zeros."""
    polars = pytest.importorskip("polars")
    column = polars.Series(VECTORS[:1], dtype=polars.Array(polars.Float32, 2))
    frame = polars.DataFrame({"id": IDS}).join(
        polars.DataFrame({"id": IDS[:1], "vector": column}), "id", "left"
    )
    with pytest.raises(InvalidError, match=r"item_vectors\[1\] is missing"):
        build_blobs(vectors=frame.sort("id").select("vector") if is_frame else frame.sort("id")["vector"])


def test_column_of_times_without_a_zone_is_refused(create_column):
    column = create_column([None, TIME.replace(tzinfo=None)])
    table = (
        column.to_frame()
        if hasattr(column, "to_frame")
        else pytest.importorskip("pyarrow").table({"a": column})
    )
    for expire_times in (column, table):
        with pytest.raises(InvalidError, match=r"expire_times\[1\] is .*, which has no time zone"):
            build_blobs(expire_times=expire_times)


def test_inexact_expire_times_are_refused():
    pandas, polars, pyarrow = map(pytest.importorskip, ("pandas", "polars", "pyarrow"))
    rounded_times, dates = np.full(2, TIME_MS, np.float32), [TIME.date()] * 2
    naive_times = pandas.Series([TIME.replace(tzinfo=None)] * 2).array
    columns = [
        create(values)
        for create in (pandas.Series, polars.Series, pyarrow.array)
        for values in (rounded_times, dates)
    ]
    for expire_times in (*columns, naive_times, pandas.Series([None, TIME_MS], dtype="Float32")):
        with pytest.raises(InvalidError):
            build_blobs(expire_times=expire_times)
    assert build_blobs(expire_times=naive_times.tz_localize("UTC")) == build_blobs(expire_times=TIME_MS)


def test_pyarrow_scalars_keep_their_values():
    pyarrow = pytest.importorskip("pyarrow")
    texts = pyarrow.array(["1", "2", "1234"])
    assert build_blobs(list(texts[:2]), list(pyarrow.array(VECTORS))) == build_blobs(ids=[1, 2])
    assert build_blobs(texts[2], VECTORS[:1]) == build_blobs([1234], VECTORS[:1])
    with pytest.raises(InvalidError, match="item_ids"):
        build_blobs(ids=pyarrow.scalar(b"12"))


@pytest.mark.parametrize("ids", [bytearray(b"12"), memoryview(b"12"), [bytearray(b"1"), bytearray(b"2")]])
def test_bytes_do_not_become_ids(ids):
    with pytest.raises(InvalidError, match="of bytes"):
        build_blobs(ids=ids)


def test_polars_ids_of_128_bits():
    """polars.read_csv infers this type for an ID of 2**63 or more."""
    polars = pytest.importorskip("polars")
    assert build_blobs(ids=polars.Series([1, 2**63], dtype=polars.Int128)) == build_blobs(ids=[1, 2**63])
    for value in (2**64, None):
        with pytest.raises(InvalidError, match=r"item_ids\[1\]"):
            build_blobs(ids=polars.Series([1, value], dtype=polars.Int128))


def test_set_of_ids_has_the_same_order_in_every_process():
    assert IdFormat().convert_ids(set(map(str, range(100))), "ids").tolist() == list(range(100))
