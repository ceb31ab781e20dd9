"""Input that `snapknn import` misreads."""

import numpy as np

from tests.known_issues.expected_failure import check_promise, expect_failure
from tests.tools.rows import run_command, save_array


@expect_failure("only its name marks a column as expire times if no row has one", is_deterministic=True)
def test_expire_times_under_an_unrecognized_name_are_refused(start_cluster, tmp_path):
    cluster = start_cluster(node_count=1)
    vector = " ".join(["1"] * cluster.dimension)
    (path := tmp_path / "items.csv").write_text(f"id,vector,end_ts\n1,{vector},4000000000000\n")
    result = run_command(cluster, "import", "--items", path, "--dry-run", check=False)
    assert "end_ts" in result.stderr
    check_promise(result.returncode != 0, result.stderr)


@expect_failure("an unsorted list from several globs counts as an explicit order", is_deterministic=True)
def test_several_globs_with_unrelated_names_are_not_paired(start_cluster, tmp_path):
    cluster = start_cluster(node_count=1)
    # A shell expands `o*.npy n*.npy` and `?.npy` to these lists.
    vector_paths = [tmp_path / f"{name}.npy" for name in ("old", "other", "new")]
    id_paths = [tmp_path / f"{name}.npy" for name in "abc"]
    for index, (vector_path, id_path) in enumerate(zip(vector_paths, id_paths, strict=True)):
        save_array(vector_path, np.ones((1, cluster.dimension), np.float32))
        save_array(id_path, [index])
    arguments = ["--items", *vector_paths, "--item-ids", *id_paths, "--dry-run"]
    result = run_command(cluster, "import", *arguments, check=False)
    check_promise(result.returncode != 0, result.stdout)


@expect_failure("text is searched only for the syntaxes that docs/import.md lists", is_deterministic=True)
def test_expire_times_in_text_of_another_syntax_are_refused(start_cluster, tmp_path):
    cluster = start_cluster(node_count=1)
    vector = " ".join(["1"] * cluster.dimension)
    (path := tmp_path / "items.csv").write_text(f"id,vector,meta\n1,{vector},<ttl>60</ttl>\n")
    result = run_command(cluster, "import", "--items", path, "--dry-run", check=False)
    assert "meta" in result.stderr
    check_promise(result.returncode != 0, result.stderr)
