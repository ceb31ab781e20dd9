"""Applies the same writes to a cluster and to the oracle, and compares their snapshots."""

import itertools
import uuid
from functools import partial

from tests.support.client import MAX_LOOKUP_USER_COUNT, Client, Lookup, Record, call_with_retries
from tests.support.cluster import Cluster
from tests.support.oracle import Oracle
from tests.support.write import Write

_MAX_REPLY_ENTRY_COUNT = 500_000  # 16 bytes each: half of the reply limit.


class CheckedCluster:
    """Requires a cluster with snapshot interval 0 and no other writer. Requests rotate through the nodes."""

    def __init__(self, cluster: Cluster) -> None:
        self.cluster = cluster
        self.oracle = Oracle(cluster.dimension, cluster.k, cluster.metric, cluster.window_ms)
        self._clients = itertools.cycle([cluster.connect(index) for index in range(cluster.node_count)])
        self._last_position = 0

    def get_client(self) -> Client:
        return next(self._clients)

    def send_write(self, write: Write) -> int:
        token = uuid.uuid4().hex
        position = call_with_retries(lambda: self.get_client().send_write(write, token))
        assert position > self._last_position
        self._last_position = position
        self.oracle.apply_write(write)
        return position

    def check_snapshot(self, time_ms: int | None = None) -> Record:
        """Takes a snapshot, compares its record and every list with the oracle, and returns the record."""
        record = self._find_ready_client().take_snapshot(time_ms, timeout_ms=0)
        assert record["cutoff_position"] >= self._last_position
        assert time_ms in (None, record["cutoff_time_ms"])
        expected_fields = self.oracle.take_snapshot(record["cutoff_time_ms"])
        assert {name: record[name] for name in expected_fields} == expected_fields
        self.check_lists()
        return record

    def check_lists(self, snapshot: int | None = None) -> None:
        """Compares every user ever written with the oracle, in `snapshot` or else by a default lookup."""
        expected_snapshot = self.oracle.snapshot if snapshot is None else snapshot
        user_ids = self.oracle.list_user_ids(with_deleted=True)
        expected_lists = self.oracle.compute_lists((expected_snapshot, user_id) for user_id in user_ids)
        batch_size = min(MAX_LOOKUP_USER_COUNT, _MAX_REPLY_ENTRY_COUNT // self.cluster.k)
        for start in range(0, len(user_ids), batch_size):
            batch = user_ids[start : start + batch_size]
            lookup = call_with_retries(partial(self._get_lists, batch, snapshot))
            assert lookup.snapshot == expected_snapshot
            for user_id, actual in zip(batch, lookup.entries, strict=True):
                expected = expected_lists[expected_snapshot, user_id]
                assert actual == expected, (
                    f"user {user_id} in snapshot {expected_snapshot}: {actual} != {expected}"
                )

    def _get_lists(self, user_ids: list[int], snapshot: int | None) -> Lookup:
        return self.get_client().get_lists(user_ids, snapshot=snapshot)

    def _find_ready_client(self) -> Client:
        """KNN.SNAPSHOT cannot be retried without changing the numbering, so it needs a node that answers."""

        def probe_next_client() -> Client:
            client = self.get_client()
            client.get_record()
            return client

        return call_with_retries(probe_next_client)
