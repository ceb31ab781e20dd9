"""`restore` continues above the numbers of the backup, however far KNN.ADMIN ADVANCE has taken them."""

import pytest
import redis

import snapknn
from tests.support.client import call_with_retries
from tests.tools.rows import run_command


@pytest.mark.parametrize("counter", ["POSITION", "SNAPSHOT"])
def test_backup_after_the_largest_advance_is_restored(start_cluster, tmp_path, counter):
    source, target = (start_cluster(node_count=1, dimension=1) for _ in range(2))
    connection = source.connect()
    with pytest.raises(redis.ResponseError, match="exceeds the limit") as refusal:
        call_with_retries(lambda: connection.execute("KNN.ADMIN", "ADVANCE", counter, 2**53))
    limit = int(str(refusal.value).split()[-1])
    assert 2**52 <= limit < 2**53
    value = max(2**52, limit - 60_000_000)  # The limit follows the cluster's clock, which has an error.
    call_with_retries(lambda: connection.execute("KNN.ADMIN", "ADVANCE", counter, value))
    with snapknn.Client(source.endpoints) as client:
        client.upsert_items([1], [[1.0]])
    run_command(source, "backup", "--directory", tmp_path)
    run_command(target, "restore", "--directory", tmp_path)
    record = call_with_retries(target.connect().take_snapshot)
    assert record["item_count"] == 1
    assert value < record["cutoff_position" if counter == "POSITION" else "snapshot"] < 2**53
