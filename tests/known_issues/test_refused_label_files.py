"""`import` refuses labels and filters in forms that pandas and Spark write by default."""

import csv

import pytest

from tests.known_issues.expected_failure import check_promise, expect_failure
from tests.tools.rows import format_json_lines, generate_vectors, run_command

# The output of DataFrame.to_csv for a struct column that was read from Parquet.
NUMPY_FILTER_TEXT = "{'any_of': array([array(['lang:de'], dtype=object)], dtype=object), 'none_of': None}"


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster(node_count=1, dimension=2)


def check_import(cluster, *flags):
    result = run_command(cluster, "import", *flags, check=False)
    check_promise(result.returncode == 0, result.stderr)


@expect_failure("the parser of filters rejects the text of NumPy arrays", is_deterministic=True)
def test_filter_with_numpy_arrays(cluster, tmp_path):
    path = tmp_path / "users.csv"
    with path.open("w", newline="") as file:
        csv.writer(file).writerows([["id", "vector", "filter"], [7, "[1.0, 2.0]", NUMPY_FILTER_TEXT]])
    check_import(cluster, "--users", path, "--filter-column", "filter")


@expect_failure("every part must have the column, but Spark omits null fields", is_deterministic=True)
def test_json_part_without_a_filter(cluster, tmp_path):
    vectors = generate_vectors(1, dimension=2)
    (tmp_path / "part-0.json").write_bytes(format_json_lines([1], vectors, filter={"none_of": ["lang:de"]}))
    (tmp_path / "part-1.json").write_bytes(format_json_lines([2], vectors))
    check_import(cluster, "--users", tmp_path, "--filter-column", "filter")


@expect_failure("--labels-column does not read the names of partitions", is_deterministic=True)
def test_labels_in_a_partition_column(cluster, tmp_path):
    partition_directory = tmp_path / "tags=%5B%22de%22%5D"  # The value is ["de"].
    partition_directory.mkdir()
    (partition_directory / "part-0.json").write_bytes(
        format_json_lines([1], generate_vectors(1, dimension=2))
    )
    check_import(cluster, "--items", tmp_path, "--labels-column", "tags")
