"""Finds out on which clock a cluster without a schedule starts the window of a new item."""

import time

from tests.support.client import Record, call_with_retries, parse_record
from tests.support.cluster import Cluster
from tests.support.write import Write

# The values of a record's time_source.
UNIX_TIME, REPLAY_TIME, UNKNOWN_TIME = range(3)
# A window may start 500 ms, plus the delay of a heartbeat, before its write was sent.
WINDOW_TOLERANCE_MS = 1000
NEW_ITEM_ID = 404


def publish_new_item(cluster: Cluster) -> tuple[Record, int]:
    """Writes an item without EXPIREAT, and returns the record of KEEPTIME and the item's expire time."""
    client = cluster.connect()
    write = Write(item_ids=[NEW_ITEM_ID], item_vectors=[[1] * cluster.dimension])
    call_with_retries(lambda: client.send_write(write))
    record = parse_record(client.execute("KNN.SNAPSHOT", "KEEPTIME"))
    return record, parse_record(client.execute("KNN.ITEM", NEW_ITEM_ID))["expire_time_ms"]


def check_window_starts_now(cluster: Cluster) -> Record:
    """Publishes a new item, checks that its window starts on Unix time, and returns the record."""
    send_time_ms = time.time() * 1000
    record, expire_time_ms = publish_new_item(cluster)
    assert send_time_ms - WINDOW_TOLERANCE_MS <= expire_time_ms - cluster.window_ms <= time.time() * 1000
    assert expire_time_ms - cluster.window_ms == record["window_start_ms"]
    return record
