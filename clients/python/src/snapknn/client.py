"""The client of one cluster."""

import concurrent.futures
import functools
import json
import os
import secrets
import threading
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Any, Self, SupportsIndex

import numpy as np
from numpy.typing import ArrayLike

from snapknn import arrays, results, writes
from snapknn.connections import Argument, ConnectionPool
from snapknn.dispatcher import Dispatcher
from snapknn.errors import InvalidError, SnapknnError
from snapknn.results import NeighborBatch, Neighbors, SnapshotRecord, StoredItem
from snapknn.routing import split_endpoint

Id = SupportsIndex | str
ProgressCallback = Callable[[int], object]

_BATCH_BYTES = 4 << 20
_CONCURRENT_BATCH_COUNT = 4
_MAX_REQUEST_BYTES = 64 << 20
# With k = 256 and scores, the reply for this many users is still below the limit of 16 MiB.
_LOOKUP_USER_COUNT = 4000


class Client:
    """Thread-safe. Every method retries and fails over, and no retry applies a write twice.

    Args:
        endpoints: HOST:PORT of one or more nodes, as a sequence or separated by commas.
        password: By default $SNAPKNN_PASSWORD.
        use_tls: Verifies the nodes against the system's certificate authorities.
        tls_ca_file: Verifies the nodes against this certificate authority. Implies `use_tls`.
        use_routing: Discovers all nodes, and sends each lookup to a node that holds the user. Pass False
            if only `endpoints` are reachable, as behind a load balancer.
        lookup_timeout: Seconds after which a lookup is sent to another node.
        request_timeout: The same for any other request.
        retry_timeout: Seconds after which a failed request is no longer retried.
        min_snapshot: The oldest snapshot that lookups may return, such as another client's `min_snapshot`.

    Raises:
        UnavailableError: None of `endpoints` answers.
    """

    def __init__(
        self,
        endpoints: str | Sequence[str],
        *,
        password: str | None = None,
        use_tls: bool = False,
        tls_ca_file: str | os.PathLike[str] | None = None,
        use_routing: bool = True,
        lookup_timeout: float = 2.0,
        request_timeout: float = 30.0,
        retry_timeout: float = 120.0,
        min_snapshot: int | None = None,
    ) -> None:
        if isinstance(endpoints, str):
            endpoints = endpoints.split(",")
        self.endpoints = tuple(str(endpoint).strip() for endpoint in endpoints)
        for endpoint in self.endpoints or [""]:
            split_endpoint(endpoint)
        if tls_ca_file is not None and not Path(tls_ca_file).is_file():
            raise InvalidError(f"tls_ca_file is {os.fspath(tls_ca_file)!r}, which is not a file")
        self._lookup_timeout = lookup_timeout
        self._request_timeout = request_timeout
        self._retry_timeout = retry_timeout
        self._min_snapshot = min_snapshot
        self._min_snapshot_lock = threading.Lock()
        self._pool = ConnectionPool(
            password or os.environ.get("SNAPKNN_PASSWORD"),
            use_tls or tls_ca_file is not None,
            None if tls_ca_file is None else os.fspath(tls_ca_file),
        )
        self._dispatcher = Dispatcher(self._pool, self.endpoints, use_routing, lookup_timeout)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        self._pool.close_connections()

    @property
    def min_snapshot(self) -> int | None:
        """The newest snapshot that this client has seen. Its lookups never return an older one."""
        return self._min_snapshot

    # Writes. Each returns a position once all of its rows are durable.

    def upsert_items(
        self,
        item_ids: ArrayLike,
        item_vectors: ArrayLike,
        expire_times: ArrayLike | None = None,
        *,
        on_progress: ProgressCallback | None = None,
    ) -> int:
        """Inserts or replaces any number of items.

        All rows are validated before the first is sent. They are sent in batches of 4 MiB, and a snapshot may
        contain only some of the batches. `on_progress` receives the row count of each durable batch.
        `expire_times` are Unix milliseconds, NEVER or datetime64: one for each item, or one for all.
        """
        section = writes.create_upsert("item", item_ids, item_vectors, self._space, expire_times)
        return self._send_batches(section, on_progress)

    def upsert_users(
        self, user_ids: ArrayLike, user_vectors: ArrayLike, *, on_progress: ProgressCallback | None = None
    ) -> int:
        """Inserts or replaces any number of users, in batches like upsert_items."""
        return self._send_batches(
            writes.create_upsert("user", user_ids, user_vectors, self._space), on_progress
        )

    def expire_items(self, item_ids: ArrayLike) -> int:
        """Removes any number of items. Ignores unknown IDs."""
        return self._send_batches(writes.create_removal("EXPIRE", item_ids, "item_ids"))

    def delete_users(self, user_ids: ArrayLike) -> int:
        """Removes any number of users. Ignores unknown IDs."""
        return self._send_batches(writes.create_removal("DELUSERS", user_ids, "user_ids"))

    def write_atomically(
        self,
        *,
        item_ids: ArrayLike = (),
        item_vectors: ArrayLike = (),
        expire_times: ArrayLike | None = None,
        expired_item_ids: ArrayLike = (),
        user_ids: ArrayLike = (),
        user_vectors: ArrayLike = (),
        deleted_user_ids: ArrayLike = (),
        token: str | None = None,
    ) -> int:
        """Sends up to 64 MiB as one request, which a snapshot contains entirely or not at all.

        Calls with the same `token` within 10 minutes are applied once, even from different processes.
        """
        sections = [
            writes.create_upsert("item", item_ids, item_vectors, self._space, expire_times),
            writes.create_removal("EXPIRE", expired_item_ids, "expired_item_ids"),
            writes.create_upsert("user", user_ids, user_vectors, self._space),
            writes.create_removal("DELUSERS", deleted_user_ids, "deleted_user_ids"),
        ]
        arguments = [argument for section in sections for argument in section.build_arguments()]
        byte_count = sum(len(argument) for argument in arguments if isinstance(argument, memoryview))
        if byte_count > _MAX_REQUEST_BYTES:
            raise InvalidError(f"the request has {byte_count} bytes; the limit is {_MAX_REQUEST_BYTES}")
        return self._send_write(arguments, token)

    # Snapshots.

    def wait_until_visible(self, position: int, timeout: float = 3600.0) -> SnapshotRecord:
        """Returns a snapshot that contains `position`, after which this client's lookups reflect that write.

        Takes the snapshot if the cluster's snapshot interval is 0.
        """
        record = self.get_snapshot_record()
        if record.cutoff_position >= position:
            return record
        if self.get_status()["snapshot_interval_ms"] == 0:
            self.take_snapshot(timeout=timeout)
        # Each attempt ends with TRYAGAIN before its connection times out.
        wait_ms = max(int(min(timeout, self._request_timeout / 2) * 1000), 1)
        command: list[Argument] = ["KNN.INFO", "POSITION", int(position), "TIMEOUT", wait_ms]
        return self._parse_record(self._dispatcher.run_command(command, self._request_timeout, timeout))

    def take_snapshot(self, cutoff_time_ms: int | None = None, timeout: float = 3600.0) -> SnapshotRecord:
        """Takes a cutoff now and waits for its publication. A retry may publish more than one snapshot."""
        command: list[Argument] = ["KNN.SNAPSHOT", "TIMEOUT", max(int(timeout * 1000), 1)]
        if cutoff_time_ms is not None:
            command += ["TIME", int(cutoff_time_ms)]
        return self._parse_record(
            self._dispatcher.run_command(command, timeout + self._request_timeout, timeout)
        )

    def get_snapshot_record(self, snapshot: int | None = None) -> SnapshotRecord:
        """Returns the record of `snapshot`, or by default of the newest one."""
        selector: list[Argument] = [] if snapshot is None else ["SNAPSHOT", int(snapshot)]
        return self._parse_record(self._run_command("KNN.INFO", *selector))

    # Lookups.

    def get_neighbors(
        self,
        user_id: Id,
        *,
        count: int | None = None,
        with_scores: bool = False,
        snapshot: int | None = None,
        require_newest: bool = False,
    ) -> Neighbors:
        """Returns the user's best `count` items (default k).

        By default the snapshot is at least `min_snapshot`, which needs no coordinator. `require_newest` makes
        it at least as new as any that any client has seen. `snapshot` reads exactly that one.
        """
        user_ids = [arrays.convert_id(user_id, "user_id")]
        reply = self._send_lookup(user_ids, count, with_scores, snapshot, require_newest)
        return results.parse_neighbors(reply)

    def get_neighbor_batch(
        self,
        user_ids: ArrayLike,
        *,
        count: int | None = None,
        with_scores: bool = False,
        snapshot: int | None = None,
        require_newest: bool = False,
    ) -> NeighborBatch:
        """Like get_neighbors, for any number of users in one snapshot.

        Raises GoneError if that snapshot is no longer retained before the last user is read.
        """
        ids = arrays.convert_ids(user_ids, "user_ids")
        if len(ids) == 0:
            record = self.get_snapshot_record(snapshot)
            blobs = [b""] * (3 if with_scores else 2)
            return results.parse_neighbor_batch([[record.snapshot, blobs, record.cutoff_time_ms]], ids)
        replies = []
        for start in range(0, len(ids), _LOOKUP_USER_COUNT):
            chunk = ids[start : start + _LOOKUP_USER_COUNT].tolist()
            replies.append(self._send_lookup(chunk, count, with_scores, snapshot, require_newest))
            snapshot = replies[0][0]
        return results.parse_neighbor_batch(replies, ids)

    # Inspection. It may be ahead of the newest snapshot, and behind the newest write.

    def get_item(self, item_id: Id) -> StoredItem | None:
        reply = self._run_command("KNN.ITEM", arrays.convert_id(item_id, "item_id"))
        if reply is None:
            return None
        record = results.parse_record(reply)
        time_ms = record["expire_time_ms"]
        return StoredItem(np.frombuffer(record["vector"], "<f4"), None if time_ms is None else int(time_ms))

    def get_user_vector(self, user_id: Id) -> arrays.Vectors | None:
        reply = self._run_command("KNN.USER", arrays.convert_id(user_id, "user_id"))
        return None if reply is None else np.frombuffer(results.parse_record(reply)["vector"], "<f4")

    def get_status(self) -> dict[str, Any]:
        """Returns what `snapknn status --json` prints."""
        status: dict[str, Any] = json.loads(self._run_command("KNN.STATUS"))
        return status

    @functools.cached_property
    def _space(self) -> writes.Space:
        status = self.get_status()
        return writes.Space(status["dimension"], status["metric"])

    def _run_command(self, *command: Argument) -> Any:
        return self._dispatcher.run_command(command, self._request_timeout, self._retry_timeout)

    def _send_write(self, arguments: list[Argument], token: str | None = None) -> int:
        token = secrets.token_hex(16) if token is None else token
        return int(self._run_command("KNN.WRITE", "REQUEST", token, *arguments))

    def _send_batches(self, section: writes.Section, on_progress: ProgressCallback | None = None) -> int:
        def send_batch(rows: slice) -> int:
            return self._send_write(section.build_arguments(rows))

        batches = section.split_rows(_BATCH_BYTES)
        position = 0
        executor = concurrent.futures.ThreadPoolExecutor(_CONCURRENT_BATCH_COUNT)
        try:
            positions = executor.map(send_batch, batches) if len(batches) > 1 else map(send_batch, batches)
            for rows, batch_position in zip(batches, positions, strict=True):
                position = max(position, batch_position)
                if on_progress is not None:
                    on_progress(len(section.ids[rows]))
        except SnapknnError as error:
            if len(batches) > 1:
                error.add_note("Other batches of this call may be applied. Repeating the call is safe.")
            raise
        finally:
            executor.shutdown(cancel_futures=True)
        return position

    def _send_lookup(
        self,
        user_ids: list[int],
        count: int | None,
        with_scores: bool,
        snapshot: int | None,
        require_newest: bool,
    ) -> list[Any]:
        command: list[Argument] = ["KNN.GET"]
        if snapshot is not None:
            command += ["SNAPSHOT", int(snapshot)]
        elif self._min_snapshot is not None and not require_newest:
            command += ["MINSNAPSHOT", self._min_snapshot]
        if count is not None:
            command += ["COUNT", int(count)]
        if with_scores:
            command.append("WITHSCORES")
        command += ["FORMAT", "PACKED", "WITHCUTOFF", "USERS", user_ids]
        reply: list[Any] = self._dispatcher.run_command(
            command, self._lookup_timeout, self._retry_timeout, user_ids[0]
        )
        self._observe_snapshot(reply[0])
        return reply

    def _parse_record(self, reply: list[Any]) -> SnapshotRecord:
        record = results.parse_snapshot_record(reply)
        self._observe_snapshot(record.snapshot)
        return record

    def _observe_snapshot(self, snapshot: int) -> None:
        with self._min_snapshot_lock:
            self._min_snapshot = max(self._min_snapshot or 0, snapshot)
