"""Applies the same writes to a cluster and to the oracle, and compares their snapshots."""

import itertools
import uuid
from collections.abc import Callable, Iterable

from tests.support.client import MAX_LOOKUP_USER_COUNT, Client, Lookup, Record, Result, call_with_retries
from tests.support.cluster import Cluster
from tests.support.oracle import Oracle
from tests.support.search import Search
from tests.support.write import Write

_MAX_REPLY_ENTRY_COUNT = 500_000  # 16 bytes each: half of the reply limit.


class CheckedCluster:
    """Requires a cluster with snapshot interval 0 and no other writer. Requests rotate through the nodes."""

    def __init__(self, cluster: Cluster) -> None:
        self.cluster = cluster
        self.oracle = Oracle(
            cluster.dimension, cluster.k, cluster.metric, cluster.window_ms, cluster.exclusion_limit
        )
        self._last_position = 0
        self.select_nodes(range(cluster.node_count))

    def select_nodes(self, node_indices: Iterable[int]) -> None:
        """Sends the later requests only to these nodes."""
        self._clients = itertools.cycle([self.cluster.connect(index) for index in node_indices])

    def get_client(self) -> Client:
        return next(self._clients)

    def call_any_node(self, method: Callable[..., Result], *arguments: object, **options: object) -> Result:
        """Calls a method of Client, and repeats the call on the next node after a retryable error."""
        return call_with_retries(lambda: method(self.get_client(), *arguments, **options))

    def send_write(self, write: Write) -> int:
        position = self.call_any_node(Client.send_write, write, uuid.uuid4().hex)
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
            lookup = self.call_any_node(Client.get_lists, batch, snapshot=snapshot)
            assert lookup.snapshot == expected_snapshot
            for user_id, actual in zip(batch, lookup.entries, strict=True):
                expected = expected_lists[expected_snapshot, user_id]
                assert actual == expected, (
                    f"user {user_id} in snapshot {expected_snapshot}: {actual} != {expected}"
                )

    def check_searches(self, searches: list[Search]) -> None:
        """Compares the reply to each search with the oracle's newest snapshot."""
        snapshot = self.oracle.snapshot
        for search, expected in zip(searches, self.oracle.search_items(snapshot, searches), strict=True):
            assert self.call_any_node(Client.search_items, search) == Lookup(snapshot, [expected]), search

    def check_changes(self, snapshot: int) -> list[int]:
        """Compares the changed users of all shards with the oracle, and returns their IDs."""
        shards = range(self.call_any_node(Client.get_status)["shard_count"])
        replies = (self.call_any_node(Client.get_changed_users, snapshot, shard) for shard in shards)
        user_ids = sorted(itertools.chain.from_iterable(replies))
        assert user_ids == self.oracle.compute_changed_users([snapshot])[snapshot], f"snapshot {snapshot}"
        return user_ids

    def _find_ready_client(self) -> Client:
        """KNN.SNAPSHOT cannot be retried without changing the numbering, so it needs a node that answers."""

        def probe_next_client() -> Client:
            client = self.get_client()
            client.get_record()
            return client

        return call_with_retries(probe_next_client)
