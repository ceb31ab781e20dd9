"""The columns of data frames give the same JSON as lists. `make test-clients` installs their libraries."""

import json

import numpy as np
import pytest

from snapknn import InvalidError
from snapknn.labels import convert_filters, convert_labels

pandas = pytest.importorskip("pandas")
polars = pytest.importorskip("polars")
pyarrow = pytest.importorskip("pyarrow")

IDS = np.arange(3)
LABELS = [["de", "é"], None, []]
FILTERS = [{"any_of": [["de"]]}, None, {"none_of": ["é"]}]
CONVERSIONS = {
    "pandas": pandas.Series,
    "pandas_frame": lambda rows: pandas.DataFrame({"column": rows}),
    "pandas_from_parquet": lambda rows: pyarrow.array(rows).to_pandas(),
    "pandas_with_nan": lambda rows: pandas.Series(rows).dropna().reindex(range(3)),
    "polars": lambda rows: polars.from_arrow(pyarrow.array(rows)),
    "pyarrow": pyarrow.array,
    "pyarrow_table": lambda rows: pyarrow.table({"column": rows}),
    "pyarrow_scalars": lambda rows: list(pyarrow.array(rows)),
    "iterator": iter,
}


@pytest.mark.parametrize("convert", CONVERSIONS.values(), ids=CONVERSIONS)
def test_columns(convert):
    labels = convert_labels(convert(LABELS), IDS, "labels").build_array(slice(None))
    filters = convert_filters(convert(FILTERS), IDS, "filters").build_array(slice(None))
    assert json.loads(bytes(labels)) == [row or [] for row in LABELS]
    assert json.loads(bytes(filters)) == [row or {} for row in FILTERS]


def test_a_frame_of_several_columns_is_refused():
    with pytest.raises(InvalidError, match="several columns"):
        convert_labels(pandas.DataFrame(dict.fromkeys("abc", LABELS)), IDS, "labels")
