"""journal/fixes/import/expired-row-stops-expiry.md describes this issue."""

import time

import snapknn
from tests.known_issues.expected_failure import check_promise, expect_failure
from tests.tools.rows import format_json_lines, generate_vectors, run_command


@expect_failure("a past expire time before the first cutoff is taken for a replay", is_deterministic=True)
def test_first_import_omits_an_expired_item(start_cluster, tmp_path):
    cluster = start_cluster(node_count=1)
    now_ms, vectors = int(time.time() * 1000), generate_vectors(1)
    items_path, users_path = tmp_path / "items.jsonl", tmp_path / "users.jsonl"
    items_path.write_bytes(
        format_json_lines([1], vectors, expire_time_ms=now_ms - 60_000)
        + format_json_lines([2], vectors, expire_time_ms=now_ms + 86_400_000)
    )
    users_path.write_bytes(format_json_lines([7], vectors))
    run_command(cluster, "import", "--items", items_path, "--users", users_path, "--wait")
    with snapknn.Client(cluster.endpoints, lookup_timeout=30) as client:
        item_ids = client.get_neighbors(7).item_ids.tolist()
    assert 2 in item_ids
    check_promise(item_ids == [2], f"the list is {item_ids}")
