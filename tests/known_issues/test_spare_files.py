"""The spare files of a node whose file system stays full."""

from tests.known_issues.expected_failure import check_promise, expect_failure
from tests.regression.test_disk_reserve import start_node_on_full_disk
from tests.support.write import Write


@expect_failure("each snapshot uses up spare files", is_deterministic=False)
def test_removals_with_snapshots_succeed_while_the_disk_stays_full(tmp_path):
    with start_node_on_full_disk(tmp_path, 100_000) as (_, connection):
        for item_id in range(600):
            commands = [
                Write(expired_item_ids=[item_id]).build_command(),
                ["KNN.SNAPSHOT", "TIMEOUT", 20_000],
            ]
            for reply in connection.execute_pipeline(commands):
                check_promise(not isinstance(reply, Exception), f"removal {item_id} got {reply}")
