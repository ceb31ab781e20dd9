"""Input that `snapknn import` misreads."""

from tests.known_issues.expected_failure import check_promise, expect_failure
from tests.tools.rows import run_command


@expect_failure("only its name marks a column as expire times if no row has one", is_deterministic=True)
def test_expire_times_under_an_unrecognized_name_are_refused(start_cluster, tmp_path):
    cluster = start_cluster(node_count=1)
    vector = " ".join(["1"] * cluster.dimension)
    (path := tmp_path / "items.csv").write_text(f"id,vector,end_ts\n1,{vector},4000000000000\n")
    result = run_command(cluster, "import", "--items", path, "--dry-run", check=False)
    assert "end_ts" in result.stderr
    check_promise(result.returncode != 0, result.stderr)
