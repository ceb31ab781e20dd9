"""The restore of a replay into a cluster on Unix time."""

import numpy as np
import pytest

import snapknn
from tests.support.client import call_with_retries
from tests.support.stalled_tool import stall_tool
from tests.tools.rows import get_error_output, run_command

ITEM_COUNT, REPLAY_TIME_MS = 400, 1_600_000_000_000


@pytest.mark.parametrize("is_time_source_known", [True, False])
def test_restore_of_a_replay_fails_after_a_snapshot_on_unix_time(
    start_cluster, tmp_path, is_time_source_known
):
    """ADVANCE leaves the time source unknown, as it is in a backup of release 0.2.0."""
    source, target = (start_cluster(node_count=1, dimension=2) for _ in range(2))
    with snapknn.Client(source.endpoints) as client:
        client.upsert_items(range(ITEM_COUNT), np.ones((ITEM_COUNT, 2)), REPLAY_TIME_MS + 1)
        if is_time_source_known:
            client.take_snapshot(REPLAY_TIME_MS)
        else:
            call_with_retries(
                lambda: source.connect().execute("KNN.ADMIN", "ADVANCE", "TIME", REPLAY_TIME_MS)
            )
    run_command(source, "backup", "--directory", tmp_path / "backup")
    progress_file = tmp_path / "progress"
    flags = ["--directory", tmp_path / "backup", "--progress-file", progress_file]
    with stall_tool(target, ["restore", *flags], "KNN.WRITE") as continue_tool:
        with snapknn.Client(target.endpoints) as client:
            client.take_snapshot()
        assert "has advanced the cutoff time" in continue_tool().stderr
    assert "400 of its items have expired" in get_error_output(target, "restore", *flags)
    assert "Resuming" in run_command(target, "restore", *flags, "--allow-other-settings").stdout


def test_restore_refuses_a_future_replay_for_a_schedule(start_cluster, tmp_path):
    source = start_cluster(node_count=1)
    with snapknn.Client(source.endpoints) as client:
        client.take_snapshot(client.take_snapshot().cutoff_time_ms + 30 * 86_400_000)
    run_command(source, "backup", "--directory", tmp_path)
    target = start_cluster(node_count=1, snapshot_interval_ms=1000)
    assert "future cutoff time" in get_error_output(target, "restore", "--directory", tmp_path)
